# Legal holds, audit records and conditional writes

None of the rejected options was built.

## Holds

A hold must refuse a deletion that races with it, and outlive copies and restores.

| Option | Result |
|---|---|
| A table in the coordinators, like revocations | The owner's check would not be atomic with its append, and the table holds about 100,000 rows |
| A flag in the document's head | Atomic and copied with it. But a restore to an earlier time sees only later heads and records, and could not tell a lifted hold from none |
| **The latest change in the head, with a revision** | The higher revision wins, whether it comes from the store, an unapplied record, a later base copy or a later segment |

A request that changes nothing is logged too, with its key. Otherwise a delayed second attempt of a lift would end a hold that was placed in between.

## Audit records

Replicating a record for each open would put a commit on every reconnection, and keep users' IDs beyond an erasure. Gateways write them to their output instead, at the one point through which all routes pass, so a new route is covered without code of its own.
The ordinary log queue discards `INFO` when it is 80% full, and follows the log level, so the records have their own. It never blocks an event loop, and says how many it dropped.

## If-Match

A gateway that read the version first would race with other writers, so the owner compares it as it appends, after deduplication: a repeated edit then gets its `seq`, not 412. Routes that do not enforce the header refuse it.
An export has no `ETag`, because a DOCX also depends on the comments that its user may read.
