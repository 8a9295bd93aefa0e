# Refused edits are sent again once, by whoever holds them

## Problem

The owner closes a client ID when it refuses a suggester's edit. An open document sent its pending edits again as suggestions. A recovery did not: it took
`forbidden` for a bad token, and tried every second, without end, while the status said `saved` (sdk-1, sdk-6, sdk-11). A seeded oracle, `recovery-schedules.test.ts`,
failed for 16 of its first 40 seeds on the SDK of 0.5.0.

Both now use one `Resubmitter`, which `Session` calls. That raised four questions.

## Exactly once

A tab can resubmit, and close before it has written its record. Its record then still has the closed ID.

| Option | Verdict |
|---|---|
| Return the edits to the user | Safe, but a suggester would retype an offline hour |
| Write the record before sending | A stalled store would stop saving, and a copied profile has its own record |
| Compare the text with the log | Misses an edit in flight, and cannot tell two equal edits apart |
| **Derive the new ID from the closed one: `root.1`, `root.2`** | Chosen. The owner's deduplication decides, and a recovery need not write its record |

Every holder sends all of its refused edits as `clientSeq` 1 of that ID. One that finds this entry in the log drops its edits if the entry has their text, and
otherwise returns them as `partly_saved`. Edits that are returned lead to a random ID, because the next edit under it is unrelated to them.

A tab of 0.5.0 resubmitted under a random ID. For its records alone, the edits are compared with the first suggestion of the user's other clients. A match is returned
as `partly_saved`, and not dropped, because it may be chance. A comparison of the text alone [matched unrelated sentences](bugs/record-falsely-partly-saved.md).

## Content

A conversion reads the content, and a record has none. A second snapshot may be older or newer than the recovery's stream. `RecoveredContent` instead copies the open
document's content at the first refusal, and applies the entries that only the recovery has received. Other recoveries copy nothing.

## Declarations

The old outlines cannot be reused. A deletion that becomes a suggested one shifts every later index, and the owner takes the saved edits of the closed ID for another
client's. Rewriting the outlines would need every entry between their screens. So the edit is declared on the current version, and each pending edit collects what
remote deletions remove from under it (`LostChanges`), which its record also stores.

The first attempt named all of that in `lostRemovals` and `lostFormats`, as an undo does. It marked only one of the three cases of sdk-7, the moved clause: an address
disputes deleted text, which shows only if that text returns. An insert beside a deletion, and a lost withdrawal, now add a `markedRanges` element. That is
more conservative than the owner's own rule, has no wordings, and outlasts a rejection of the suggestion. No such leftover showed in 400 seeds of the schedules that reject everything.

## What a suggestion cannot express

`trackEdit` silently omits a decision, and a format that another user has suggested. That suits a user who sees the result. `convertToSuggestion` returns those parts as a
rejection, and omits the deletion that belongs to an omitted decision. Returning all edits instead would cost a long text for one format.

## Composition

A format's mark on an unsent insert composes to an insert that no suggester may make. Allowing it on the owner would not help against 0.5.0, and removing the mark would change
the local copy behind its editor. So these two edits stay separate, and each such format takes one of the 1,000 pending edits.
The guess that this was the only case was wrong: in 10 of 40,000 random sequences, a cell's insert and a deletion composed to a move of text into a new cell. They stay separate too, and 150,000 sequences then had no refusal.

## A role that cannot edit

Returning the edits, as an open document does, would undo [connectors-4](bugs/connectors-4.md): a read-only link would discard them. They stay in the store, but the copy
is no longer `saved`. The editor already displayed their text.
