# Detecting conflicts, and telling both users

This was the design of release 0.2.0. It missed conflicts, invented wordings and did not keep up, and [conflict-checks](conflict-checks.md) replaced it.

## The problem

Copies converged on text that nobody wrote, with no notice: `300500`, `2105`, `24 months` twice, a phrase glued to the next heading, a sentence doubled by an
undo after a restore. The editor's detector remembered one replacement for 3 s, on one screen. It could not see an offline edit, a recovery or an undo.

Two facts decide the design. Only the client whose edit is logged later knows that two edits were concurrent: it transforms its edit before it sends it, so the
server and the other user see an ordinary edit, and a deletion of already deleted text reaches them as nothing. And a conflict is spread over keystrokes: no
single pair of edits in `10` to `15` and `20` shows it.

## Detection

| Option | Why not, or why |
|---|---|
| Compare each pair in `transformPair` | Sees two backspaces, then two inserts at one index, which is ordinary typing. Has no text for the wordings |
| Detect on the server | It never sees an offline client's rebase, and it would be on the keystroke path |
| Three-way diff from a stored base | A diff guesses who wrote what, and a recovery has no content |
| **Segments with inserter and deleters, for the lines that this client changes** | Chosen. Each wording is a filter over them. The rest of the document is gaps, so most remote edits only change a length. They fit in the stored record, so a recovery runs the same code |

Undo steps are too many to hold segments. A step keeps one range of another user's text, and enters it into the segments when it is applied. The editor's render
buffer, which also rebases, reuses that. Where a step's text is already back, the step drops it; where two undos cross, the later client deletes its copy.

## Telling the other user

| Option | Why not, or why |
|---|---|
| Infer it from the entry | A rebased insert equals one that was typed there on purpose |
| A field in presence | Lost if the other user is away, which is the usual case for an offline edit |
| A `conflict:<id>` attribute in the text | Durable and transformed for free, but it raises the document's schema version, which closes older clients, and it enters exports and the freeze hash |
| **A record beside the log, with `(seq, range)` transformed on read** | Chosen. A flag in the document's head means that clients of documents without conflicts send no request |

These alternatives were rejected by reasoning, not built.

## Wrong guesses

- "The other side's wording is the base with their changes." With `10`, the first user never sees the second's deletion, and showed `2010` as their wording. Own
  deletions that were saved before the other's first insert are now left out of that wording.
- "One space joins two changes." `Fee: ` typed before `Pay 300500` joined the conflict across a whole word. The join now counts the changes' own edge characters.
  The same test showed that a passage can divide while someone types, and that the harmless half then resolved the whole conflict.
- Two different choices at once deleted both wordings with no notice, because the client that had not detected the conflict still attributed the text.
- A rule "one deletes in a word that the other extends" would fire when a typist at the same index corrects a letter typed before this client read the line.
  It applies to digits only.

## Cost

CPU per entry in the SDK, with a recorded stream of 300 typists, undo and presence on, and the detector's two entry points stubbed for "off". One machine with a load
average above 100 on 32 cores, second of two runs each, so only the proportions mean much. No run reported a conflict.

| Pending edits | Remote entry, off | On | Local edit, off | On |
|---|---|---|---|---|
| One run of 300 keys in 50,000 characters | 2.0 µs | 4.5 µs | 0.17 ms | 0.39 ms |
| 200 separate inserts in 1,000,000 characters (1,663 segments) | 11 µs | 140 µs | 1.8 ms | 3.2 ms |

An entry in a line that this client has changed costs several passes over all segments, which explains the second row. Splitting the list at its gaps would remove that.
With 1,000 undo steps, an entry costs 26 µs without the detector, or 4% of a core at 1,500 entries/s.
