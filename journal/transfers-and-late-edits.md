# One mechanism for late edits, and why transfers keep several

## Late edits

A stream's late edit was rebased by `LateEditRebaser`. A request's was refused by the sequencer, rebased by a loop in `EditRequest` with its own limit on rounds, and submitted again. Both now go through the rebaser.
A copy of a request waits behind the rebase like any edit of its client, so the search for a concurrent restore no longer has to recognize its own copy. One difference remains, in admission: a stream's edit can be refused, because its client resends.

My first version gave "too costly" a refusal of its own. The simulation's check of rare paths failed, which showed that this changed a released metric label.

## Small edits

An edit was small up to 256 bytes for timing, 1 KiB in the recent entries, 4 KiB in the queue and 16 KiB for rebases. `Limits.MAX_SMALL_EDIT_BYTES` replaces all four. It is 1 KiB, because the recent entries do not count
the memory of small ones. An edit of 1 to 4 KiB now counts against its user's share while it waits, and a late one of 1 to 16 KiB is rebased even in an overloaded document. The 128 KiB of `TaskClass` is a size of documents, not of edits, and also decides on compression.

## Transfers in parts

| Protocol | A part is identified by | Held in | After an interruption |
|---|---|---|---|
| `SUBMIT_PART` | Upload ID and offset | The gateway's memory, reserved at the first part | Continues on the same gateway |
| `SNAPSHOT` | Its order | The client | Continues on any gateway, with a token |
| `EDITS_PART` | First `seq` and offset | The client | Continues on any gateway, for a single entry |
| `StagePart` | Content hash and index | The replicated log | Repeated; parts may arrive in any order |
| `ContentPart` | Its order | The gateway, as chunks | Starts over |

The two downloads already share `Download` and `PartialDownload`. What all five have in common is a `copyRange` and an append, about five lines each; the rest is the last two columns. One protocol would change released bytes, and
the old ones would have to stay for released clients and stored logs, so there would be six. I merged only two sizes that were each defined twice: that of a part between nodes, and that from which a content is split.
