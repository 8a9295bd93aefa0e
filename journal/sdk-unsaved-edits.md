# Unsaved edits across reloads, exactly once

## Problem

Pending edits must survive a crash and apply once, with any number of tabs. A tab can die between sending an edit and storing
it, so the stored state may be older than what the server has.

## Options

I reasoned about these and built only the last. None was timed.

| Option | Why not |
|---|---|
| Store each edit before sending it | Adds a durable IndexedDB commit to every keystroke's latency, and a stalled store stops saving |
| The reopened tab continues under the stored client ID | It would reuse a `clientSeq` that the dead tab had sent but not stored, and the server would drop the new edit as a duplicate. It also covers only one dead tab |
| **Send at once and store in the background. Each abandoned record is drained on its own connection and never makes a new edit** | Chosen |

A record is one consistent state: client ID, base `seq`, and the pending edits with their `clientSeq`. Any older state is safe to
recover, because the stream acknowledges what the server already has. A Web Lock keeps a live tab's record from being recovered.

## The schedule that breaks it

1. Unsent edit 1 is stored as `A`. More typing composes it into `ABB`, and the tab sends that, and then edit 2.
2. The tab dies before storing again. A gateway delays both edits.
3. Recovery commits `A` as edit 1. The delayed `ABB` is a duplicate, and edit 2 applies at indexes that assume `BB`.

My first plan was to hold a composed edit until it is stored, but then a stalled store stops saving again. Only edit 2 does
harm, so the sender holds an edit while its unacknowledged predecessor differs from the stored revision. The acknowledgement
releases it even if the store never answers. With that rule removed, the test for this schedule in `persistence.test.ts` saves
`A01C23` instead of `A0123`.

## Revised: who recovers, and when

A review as a user found that "the next open" can be days later, after the text was retyped, while a second tab says Saved.

| Option | Verdict |
|---|---|
| Each tab announces its record on a `BroadcastChannel`, and the others wait on its Web Lock | Not built. It misses tabs of the previous release and custom stores, and needs a new `EditStore` method |
| **Every open document calls `claimAbandonedRecords` once a second** | Chosen. One key-range read per second, not timed. A hidden tab may poll only once a minute |

Recovery is never silent now: the document reports the text of the entries that it added. Edits that a stopped document offered for
copying are stored as a rejection, so they cannot arrive a second time. Calls to the store get a 3 s watchdog and stay pending, because a
blocked IndexedDB open can still succeed, and the status depends only on records that were really claimed.

## Revised: a copied profile

A copy has the record and not the lock, so it saves revision `A` of edit 1 while the original goes on to `AB`. The original then took the
entry as its acknowledgement, stopped with `diverged`, and lost `B`. The rule above, which trusted the stored revision, does not hold for a copy.

| Option | Verdict |
|---|---|
| Never compose into a stored edit | An offline hour becomes thousands of entries, past the limit of 1,000 pending edits |
| Store a fingerprint of each revision | Tells older from newer, but grows with each keystroke and changes the format |
| **Compare the entry with the pending edit** | Chosen |

The live original is always the newest revision, so it queues the difference as a new edit. That is safe only if nothing was sent behind a
composed edit, which now is the rule and replaces the stored revision number; it costs one round trip after a composed edit. A recovery has no content, and cannot
tell which revision is newer. It accepts an entry that contains its edit, and otherwise returns the edit to the user as `partly_saved`. That can
be a false alarm, when the original corrected a typo after the copy was made.
