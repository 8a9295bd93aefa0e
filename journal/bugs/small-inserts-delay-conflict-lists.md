# small-inserts-delay-conflict-lists: one user's small inserts delayed other users' conflict lists by up to 39 s

**Found by** a model tester on real processes, as a recurrence of [guards-10](guards-10.md). In 12 documents on one owner, a user deleted 400 long marks, and then inserted 200 characters 3,000 times. Another user's list of another document took 39.3, 26.5 and 3.2 s at a load average of about 100. It took 0.16 s without the marks, and 0.28 s in release 0.3.0.

**Cause,** from reading the code. Each insert was searched 17 times for [each deleted long mark](long-marks-mark-unrelated-paste.md). `MarkTable.findCostlyUser` charged entries under 256 bytes to no user, and `FairQueue` does not limit such work.

**Partial fix.** Since `d914fa8a`, a filter excludes most of those searches. The list took 1.9 s and 3.7 s in two runs on a loaded machine.

**Fix.** A round is charged to the user whose entries have the most bytes in all, from 256, instead of by its largest entry. The slowest list then took 0.04 s instead of 0.4 s, in one run each at load averages of about 30 and 65.

**Test.** `FairShareTest.followsMarksThroughManySmallEditsWithinTheirUsersShare` fails without the fix.
