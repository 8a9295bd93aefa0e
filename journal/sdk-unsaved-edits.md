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
