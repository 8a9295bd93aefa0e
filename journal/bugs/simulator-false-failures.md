# simulator-false-failures: four seeds failed although the product was right

A model traced each on `4c95bb32`. All four pass on that product code with the corrected simulator.

| Seed | Cause | Change |
|---|---|---|
| 268520, "has no mark" | The oracle replayed marks without the logged `ReadAccess` and `EditBase` records. The owner reopened the mark at entry 238 and ended it at 315; the oracle missed that paste, and took one at 331 | The oracle reads those records too. No exemption was added, and the fingerprint is the same |
| 50518, no progress in 20 s | A conversion to cells restarted the only gateway 10 s after the faults had ended, and its stop took the permitted 10 s | That restart waits until the users have recovered. They must recover again after it, within the same 20 s |
| 3509, one of 20 conflict checks late | Checks took about 140 ms of the permitted 164 ms each, but a planned handover interrupted them | Each owner change during the wait adds 500 ms. That is less strict in those runs; the limit of 2 s without progress is unchanged |
| 9175965, no repair in 60 s | Every shard was healthy, but one still moved into its cell. Its two copies took 12 and 20 s, in small chunks over slow links | The repair keeps its 60 s. Moves into cells also get the time in which copies received data, up to 60 s. That is less strict for them |

**Wrong guess.** Seed 268520 was first explained as a chance match that only the oracle followed.

**Both looser limits are gone.** `ClusterRun` again allows nothing for an owner change, and 60 s for the repair together with the moves into cells. Seeds 3509 and 9175965 already passed those limits, after unrelated changes.
One of 20,000 others, 9500151, then failed as 3509 had. An idle `CheckPacer` then saved up to eight pauses ([now 30](checks-queue-behind-waiting-check.md)), so a new owner makes up for its handover, while the rate in an overload stays the same (`CheckPacerTest`). 30,000 seeds pass, and none needed the longer time for moves.
