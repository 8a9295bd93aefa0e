# Comments

## The problem

A comment must be as durable as an edit, follow its text through cuts and undos, and cost a keystroke nothing. A private one must leave no trace for the other side: not in the text, `seq`, an ID, a quota or a message.

## Where a range lives

| Option | Verdict |
|---|---|
| An attribute on the text | No. Every client gets every entry, so the other side would get the range. A commenter would also have to edit |
| A dispute in the conflict detector, which already has identities | No. Its worker then runs on every entry of a commented document, its checkpoint and its quotas are shared by all sides, and it forgets deleted text past 1,000 runs |
| Ranges that the event loop moves with each entry | No. That is work per thread and keystroke on the path that the room waits for |
| **A range in one version, and a replay when somebody asks** | Chosen. A range is a function of the thread's origin and the log, so it is the same on every owner and independent of other threads |

The replay needs no identity for each character. A deleted character is named by the entry that deleted it and its index there. An anchor records those that it loses at its ends, at most 128 runs, and a declared source is followed from its address to the same name.
Text that returns strictly inside a range needs no record. Lost runs are never consumed: after a cut, a paste and two undos, the second undo names the original again.

The rule of conflict marks, that an insert joins the range whose text it replaces, was the first plan. It spreads every comment over the whole text of a "select all and paste". An anchor therefore takes a replacement only of its own text.

Restores and HTTP edits declare no sources, so an empty range looks for the start of its original text in their inserts. That would let a user confirm a guess of deleted text, so it needs the same proof as an undeclared move does for conflicts. For the same reason no answer quotes the original text.

## Privacy

- Sides have separate key ranges, quotas and checkpoints, and a request reads only the shared one and its own. IDs are hashes of the request's key, and revisions count per thread. Sharing a thread gives it a new ID and revision 1.
- The author's name is stored in the comment. An `AuthorName` record would have shown in `/authors`.
- A flag like that of conflicts ("list them, this document has had some") would reveal a private thread. Listing at every open would make documents without comments pay. The head has a flag that only the owner reads; it then tells gateways which sides have threads, and they tell only those sides.

## Live changes

A notice alone would make 300 clients list 500 threads for each reply. The stream carries the changed thread instead, up to 64 KiB. Writes use HTTP, which already has retries, keys and limits, so the stream's client messages are unchanged.

## History from one version

`historyFrom` reuses the placeholders of a token's issue time, with a `seq` as the bound. The record of interrupted access in resume tokens still follows the times: had such a token counted as covering everything, a later token without it would have inherited the versions in between.
The claim also limits `history` and an admin, since a limit that another claim silently overrides would leak. A redline still credits restored text to its first writer, whose ID may be from before the limit; the text itself is in the readable versions.

## Word files

An import is two records, the creation and then all threads. One record would need the threads in every path of a large, staged creation. If the second fails, the answer is a 503, and the repeated request adds them once.

A file cannot say that a comment is private, so an export writes that into the author's name, where a lawyer sees it before sending the file and an import finds it again. Markers are written only in lines with text, because an export skips some empty ones, and Word refuses a range that leaves its story.

A returned draft's comments are matched against the version that its suggestions produced, in a second comparison. The first one maps to the version that was sent, which lacks the inserted text that many comments are about.

## Measurements

One cluster and the generator shared 4 cores of a busy machine. After one warm-up run, `lattice bench hot-room --warmup 15s --duration 30s` alternated without and with `bench/write-comments.mjs`, with one seed per pair.
That script writes 500 threads, a quarter of them private, from the start of the run, and then about two replies and one list a second. The generator's clients do not track ranges.

| | Plain | With comments |
|---|---|---|
| p99, in ms | 28.5, 35.5, 37.8, 36.6 | 24.3, 39.5, 32.2, 32.8 |
| Server CPU per keystroke, in µs | 665, 695, 713, 723 | 663, 825, 770, 779 |
| Median of a new thread, a reply and a list, in ms | | 36 to 48, 32 to 34, 13 to 16 |

An earlier series, with other work on those cores, was inconclusive: 34, 69 and 69 ms plain, against 45, 223 and 433 ms. In the last two the generator itself lagged.

A write reads all threads of its sides, so its cost grows with their number: about 9 ms at 500 and 29 ms at 5,000, in an idle document.

## Wrong guesses

A deleted thread first kept only the IDs of its first and last change, since no other could apply again. The first simulated schedule repeated a reply after its thread was deleted, and got `not_found`, which promises that nothing changed. A deleted thread now keeps them all.
