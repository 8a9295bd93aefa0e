# When a thread was written

## Problem

The rules of [version-access](version-access.md) knew a thread's origin and its comments' times, and needed the versions in which it was started, shared and replied to. A share keeps the comments' times, and an import keeps the file's, which Word writes in local time.

## Storage

| Option | Verdict, by reading |
|---|---|
| Give a shared thread a new origin | No. It would forget its deleted text, and not return with it |
| Append fields to `StoredThread` | No. A replica of 0.5.0 decodes and encodes the thread, and would drop them. Behind level 6, an upgraded cluster would lose threads until its level is raised |
| **Tagged values among the change IDs** | Chosen. An ID has 60 bits and a varint 63, and 0.5.0 keeps the list. It costs up to 27 bytes per thread, and 3 of the 1,000 remembered changes |

A thread of 0.5.0 has no such values. Its replies count by their times. Its share is unknown, so only its authors keep it. A reply that a 0.5.0 owner adds to a newer thread is not counted.

## Visibility

A reply shows the whole thread. Showing only the later comments would give a reply without its question, and a thread without the comment that identifies it.
A token's `historyFrom` is usually the current version, so a reply in that version counts as later, even if it preceded the token. `iat` cannot decide that: a renewed token would hide the thread again.

## Restores

Recording whether a thread's author could read its origin would not help a commenter without the history permission, whose comment was concurrent with a deletion. Two rules need no such record:

- A version before the quote's first deletion cannot contain a guess that was made after it, so its restore may be compared.
- The restore of the version just before a deletion has the deleted part of the range at the recorded indexes. This reads no quote.

**Open.** The restore of an earlier version, by a user who may not read the quote, needs the range in that version, which the anchor does not keep. See `AnchorTrackerTest.returnsWithARestoreOfAnEarlierVersionAfterAHiddenChangeOfItsQuote`.
