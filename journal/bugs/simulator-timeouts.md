# simulator-timeouts: a few seeds missed a timeout of the simulator after their faults had ended

**Found by** the simulator, in about 1 of 20,000 schedules. The timeouts are unchanged, and each cause has its own file.

| Seeds | Waited for | Cause |
|---|---|---|
| 20305902, 20363630 | The repair of the cluster, 60 s | [catch-up-trails-applied-index](catch-up-trails-applied-index.md) |
| 20286381, 9508455 | Every replica of a document, 60 s | [apply-backlog-of-small-batches](apply-backlog-of-small-batches.md) |
| 41012493 | The repair of the cluster, 60 s | [catch-up-page-limit-of-small-batches](catch-up-page-limit-of-small-batches.md) |
| 20338910 | Every editor's move to its cell, 65 s | [redirect-limit-outlasts-return](redirect-limit-outlasts-return.md) |
| 30281658 | The same | [redirect-doubles-return-delay](redirect-doubles-return-delay.md) |
| 30276119, 20316286 | Conflict checks, 2 s | [checks-queue-behind-waiting-check](checks-queue-behind-waiting-check.md) |

Each passed after its fix. Seed 41012493 was the only failure of 40,000 new seeds after the other fixes, and a later search found [one that is open](owner-change-delays-checks.md). A change to the product changes what a seed does, so scripted tests show the causes, and `SeedSearchTest` has none of the seeds in the table.
