# Bounding the work of comments and masks

## Problem

One user's lists delayed a comment by 18 to 29 s (limits-9), a search for quotes held the owner's threads for minutes (access-10), and masked resumes blocked the gateways' event loops for seconds (limits-4).

## Comments

| Cause | Change | Work, counted in tests |
|---|---|---|
| One queue for all users | Users take turns, and changes alternate with reads. A cancelled request is dropped | Of 600 queued lists, under 50 precede another user's request |
| Each task decoded every thread | A worker keeps them, within the spare capacity of the node's budget | A change and a move check among 2,000 threads of 3 kB allocate under 0.9 MB, against 48 MB |
| Each entry visited every anchor | A segment tree shifts those that it does not touch | Under 10 units an entry, with 100 or 10,000 threads |
| `String.indexOf` for each quote | One Aho-Corasick pass | Inserted characters plus the quotes' characters |
| A replay had no end | Turns of 1,000,000 units, each with a checkpoint. A new thread's anchor catches up on its own | A thread on version 1 delays no other user's |
| Move checks belonged to no user | Each turn is a job of the edit's author | |

A turn has its own job, which no caller can cancel: otherwise a user who disconnects in the middle of a replay would discard it for everyone.

On a local cluster that shared 4 busy cores, once each, the median new thread took 8.6 ms among 500 threads and 31.7 ms among 4,000 with 0.5.0, and 12.5 and 10.3 ms now.

Answering all waiting lists with one encoding was rejected by reading. It would reserve 8 MiB for each of 300 users at once, and most would be refused.

**Open.** An entry with sources follows them through the log on its own, for up to 100,000 entries. That is now charged and split into turns, so it delays only the comments of that document, but its cost is still entries times age. Only an editor can declare sources. `costGrowsWithTheSumOfSourcesAndTheirAge` is expected to fail.

## Masks

A reader's first 4 KiB are masked on the event loop, and the rest on two threads per gateway, one for each user. The mask's memory is charged as it grows, which is also where a reader that has left stops it.
Sharing one mask among readers was not built: each has its own position and issue time.

The tester's script ran once for each release, on a busy machine. During one viewer's 200 masked resumes, other documents' edits waited up to 5,061 ms with 0.5.0, and 106 ms now. The gateways used 20 s of CPU in both, and the viewer's share admitted 38 and 36 of its resumes.
