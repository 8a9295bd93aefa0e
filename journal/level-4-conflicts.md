# The same conflicts at feature level 4

## Problem

In 12 of 16,000 simulator seeds, a new owner listed other conflicts than one detector that had read the whole log. All 12 started below level 5, as a third of the seeds do. Two cases that release 0.4.0 marked were also unmarked at level 4.

The detector's result depends on each entry's declaration, and on disputes of deleted text. Level 4 kept neither: a checked original was erased, and only open conflicts were stored. So the result depended on when a worker was loaded.
The simulator hid most of that, because at level 4 it required only an overlapping mark for each expected one.

## Options

[The worker's entry](conflict-worker.md) had concluded that the formats of 0.4.0 cannot hold this, because its replicas encode each record again. That was wrong. They also store values which no reader visits.

| Carrier | Verdict |
|---|---|
| Fields appended to an edit | A replica of 0.4.0 drops them, so the replicas would differ |
| Pending checks that are never completed | The completion of the last one deletes it |
| `Restoration`, which stores any key | An owner of 0.4.0 takes the document for unusable while the record is unapplied |
| `ContentPart` | Its bytes postpone the next snapshot |
| **The name of version 2^62 + `seq`** | Chosen for a provenance. It is ordered by `seq`, changes no head, and lists end at the head |
| **A mark whose ID was removed before** | Chosen for the checkpoint. It is replaced in place, and sets `hasHadConflicts`, as a checkpoint must |

Marking every doubtful edit instead would have needed no format, but a loaded worker cannot tell which entries have lost an original.

## Design

Both levels now give the detector the same input, and differ only in how that is encoded. The owner's separate rules for level 4 are deleted: when a check is due, what a rebase keeps, and how long a worker lives.

- A provenance precedes its entry, and has that entry's checksum, because a failover can keep the first record alone.
- An entry that needs a check still carries originals, and each open conflict is still stored as a mark. An owner of 0.4.0 continues from those.
- The checkpoint precedes the marks, and lists their fingerprints before and after. Any other mark is therefore from 0.4.0, and is added. A listed mark that is removed was dismissed there.
- A mark that 0.4.0 has ended by a deletion is added in the last version that had its text, so a cut before the upgrade and a paste after it keep the mark.

A repair is now possible at level 4. Before, its declaration would have selected a record kind that 0.4.0 does not know.

**Cost.** At level 4, one more record and key for each concurrent edit, and one scan for each read of stored declarations at any level.

## Result

The simulator now requires equal IDs and ranges at every level. The two deleted tests are back, and two others no longer expect less at level 4.

## The clients' rules

At feature levels 3 and 4, an edit has no declaration. The owner needs a late one as its author saw it, so the client reports an **original**: a copy of its whole queue of pending
edits, before a remote entry transforms it. An edit is *covered* once it is in an original. The client holds at most one original, and does this before it applies each entry:

1. If it holds an original that is late, it reports it. An original is **late** if the first edit that it newly covered was made over 2 s ago, or before the last `OPENED`. 
2. If the entry is remote, it holds no original, and a pending edit is not covered, it takes an original, and reports it at once if it is late. It takes none while 8 pending edits carry originals, or 64 if the entry is within 32 characters of an edit that is not covered.
3. If the entry acknowledges the last edit of the original that it holds, it drops that original.

Nothing is composed into a covered edit. To **report** an original, the client attaches it to its last pending edit if that was never sent, and otherwise to a new, empty edit, which counts as covered.
It then travels with every transmission of that edit, is stored with it, and is logged with it exactly once. An empty edit is acknowledged like any other, and is not the user's to get back after `REJECTED`.

- **Encoding.** The `delta` of `SUBMIT` holds the delta, then `originalsBytes` of concatenated originals, and then `declarationBytes` of a declaration. A size is 0 if `SUBMIT` ends before it. The joined bytes decide whether the edit is an
  upload, and `totalBytes` counts them all. Level 5 accepts originals too.
- **One original** is `baseSeq: varint` (the last entry applied when it was taken), `firstClientSeq: varint`, `edits: list`, each `continuation: bool` and `outline: bytes`, and `clientId: string`, which names another client of the same user, or is empty. An **outline** is an encoded
  delta whose inserts have neither text nor attributes, and whose `length` counts UTF-16 code units. Adjacent inserts may stay separate. The owner takes the text from the log.
- **Limit.** An edit carries at most 4 MiB of originals. A client omits the format changes of one over 2 MiB, whose wordings then lack them. It drops one that would still exceed the limit, and those whose edits it renumbers or loses to a rejection.
- **Edits recovered from storage** resume under their own `clientId`, count as late, and keep the originals that they carried. A recovery adds no edit under that ID: it attaches to its last one, and names the ID in the original. If that edit was logged already, an empty edit of a new client carries the original.
- **Provisional originals.** From level 4, each transmission of an edit may add a zero byte and then the originals that its later pending edits carry, up to 16 KiB, so that no freeze comes between an edit and its original.
- **Verification.** The owner ignores an original that has no edits, or that does not fit the client's logged entries. If neither the connection's resume token nor the history permission covers `baseSeq`, its user gets no wording with deleted text.

## What no format can fix

An owner of 0.4.0 erases the originals that it has checked, and follows only open conflicts of an upgraded owner. While it is the owner, text that was cut under the upgraded one is pasted unmarked. The next upgraded owner marks it, within 4,096 entries.
