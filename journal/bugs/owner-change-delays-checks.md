# owner-change-delays-checks: a backlog of conflict checks ends late if its shard moves meanwhile

**Found by** the simulator, in seed 50527793, with links and disks of up to 32 ms: 1 of 14 checks was pending at its deadline. It was the only such failure in 85,000 schedules, on four builds after [the related fix](checks-queue-behind-waiting-check.md).

**Cause.** The paced checks took about 130 ms of the permitted 164 ms each. Two new epochs then stopped them for 550 ms, and two checks whose completion was not logged ran again. The pauses that the pacer saved meanwhile made up for less than that.

**Fix.** The pacer is gone: [one worker](../conflict-worker.md) checks a backlog in batches of 4,096 entries.

**Tried before.** A higher limit of saved pauses does not help, because the pacer was idle only for that time. Shorter pauses would weaken its protection in an overload, and were not tried.

**No test.** Its seed in `SeedSearchTest` has since got another schedule, and passes without a fix.
