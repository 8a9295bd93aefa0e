# restore-marks-unrelated-number: a restore marked an unrelated number

A model tester found it with real processes, in three of three trials. The restored version preceded a conflict, and the freeze was then refused.

**Cause,** by reading. `RestoredText.fromMark` does not check that the conflict existed in the restored version.

**Open.** No fix was tried, and it has no test yet.
