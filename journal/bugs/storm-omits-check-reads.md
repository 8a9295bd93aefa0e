# `reconnect-storm` did not count the snapshot reads of conflict checks

**Found by** a review of 0.5.0 (JX2). The report said that a storm read no snapshot, but nothing reported or limited those of checks.

**Cause.** They had moved to a counter of their own, and a workload could only require that a counter does not rise.

**Fix.** A workload has `counterLimits`. The storm prints that counter, and fails above 20, one for each document with several typists.

**Test.** `bench reconnect-storm`. `ReconnectStormTest` requires that the sum of both counters does not rise.
