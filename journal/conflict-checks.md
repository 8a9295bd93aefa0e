# Comparing real versions, on the owner

## The problem

Release 0.2.0 [detected conflicts in the SDK](conflict-detection.md), by tracking who inserted and deleted each character near its user's typing. A review of the released SDK found four kinds of fault:

- **Missed.** A user typed `250000`, went offline and made it `275000`, while another made it `300000`. The result was `275000300000` with no notice, in 8 tries of 8. HTTP edits and the Java client were never checked.
- **Invented.** Wordings were filters over tracked characters, not versions. `260,000` to `360,000` and to `270,000` offered `30,000`, and the button saved it.
- **Slow.** The tracking grew for as long as people shared a clause: 17 to 50 ms per keystroke within 30 s, for twelve clients ([sdk-entry-cost](sdk-entry-cost.md)).
- **Unbounded.** Clients wrote the wordings, so one editor could store 4,500 conflicts of 500 kB, which broke backups.

One mechanism served two needs. People who watch each other need attention drawn to a word. A change made without seeing the other needs wordings, and three real versions exist for it.

## How the original travels

These were rejected by reasoning, not built.

| Option | Why not, or why |
|---|---|
| An HTTP report after the edits are saved | A freeze or a closed tab fits between the two. The Java client has no HTTP |
| A message of its own, before the edits | It needs an acknowledgement, a resend timer, an upload path and a state "waiting for its edits" on the owner |
| Submit the original, and let the owner rebase it | Works for one edit. Pipelined and half-logged batches have no common base |
| A field on the batch's first edit | That edit was usually sent before anyone knew that it was late, and the owner drops a resend as a duplicate |
| **Bytes appended to an edit that was never sent, or to a new empty one** | Chosen. Resends, uploads, deduplication, storage and failover are the edit's. It is in the edit's log record, so neither commits alone |

Pending edits are untransformed until a remote entry arrives, so "keep originals from the first keystroke" is one copy of the queue at that moment. A copy per batch would end composition in an overloaded room, where every
keystroke is a batch, so a client holds one original at a time. Transformation never changes inserted text, so an original has only lengths: a paste of 10 MB is not uploaded twice.

The cost is an empty entry for each client whose sent edits turn out late. A freeze can precede that entry by one round trip.

## The comparison

The deltas say what each side changed, so no text is diffed. Changes are widened to words, and joined while no unchanged word lies between them. The characters on both sides of such a passage survive in
every version, which makes its range exact everywhere, and each wording a slice.

## Marks

| Option | Why not, or why |
|---|---|
| The resolving client deletes the mark | 0.2.0. An offline resolution left a stale notice, an undo hid the conflict, and a retyping over HTTP ended nothing |
| Follow marks on the event loop | Exact at each commit, but it decodes every entry there |
| **A worker off the loop follows each mark's own text** | Chosen. Ending and reopening are functions of the log, so a resolution is only an edit. It pushes differences, so no client sends a request |

## Wrong guesses

- "Theirs is the version before the batch's first entry." A batch's first edit can be logged an hour before its last. Theirs is now taken for each passage, just before the batch reaches it.
- "The other side's changes alone are a real version." Not once the batch's entries interleave with them. The property test found that at seed 2,049, in a moved clause.
- "A slice of a real version is something that somebody wrote." A review on a running cluster showed otherwise: with three authors, theirs was the first two's merge (`370`), and on a slow link both slices were half-typed numbers (`505,00`). Such wordings are now dropped, and the mark stays.
- "A passage that reads as theirs is no conflict." If they deleted a clause and undid that, it reads as the base, and the batch's deletion of `not` is lost.
- "Deleting the passage ends the conflict." A cut and paste did too, and the freeze went through. A mark now follows its text into a later insert.
- Reopening when the passage reads as it last did: backspacing through `3275,000` and typing `3` would reopen it. Deletions no longer update the marked text.
- `diff3` calls adjacent changes a conflict. That marked a new clause before a deleted one.
- A test without content cannot tell whether two near changes share a word, so it only skips those over 256 characters apart. What keeps a failover cheap is that its checks share one loaded base.

## Cost

`bench hot-room` (300 Java typists), 15 s, three alternating runs on one 32-core machine, server CPU per keystroke: 1,588, 1,621 and 1,763 µs before, and 1,599, 1,624 and 1,782 µs after.

One run each of 20 s on a busy machine, so only the proportions mean much:

| The room | Sequencer cores | Gateway cores | Save p99 |
|---|---|---|---|
| Without marks | 0.71 | 0.90 | 19.7 ms |
| With about 45 new marks a second, up to the quota of 400 | 0.82 | 0.89 | 21.9 ms |

Killing or pausing that room's owner caused no check at all, because the failover took under 2 s. `bench closing-call` with a killed owner, on an overloaded machine, had 40 checks, and every original passed verification.
