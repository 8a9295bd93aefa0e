# checks-queue-behind-waiting-check: conflict checks ended late after one of them had waited for typing to end

**Found by** the simulator, in seed 30276119: 1 of 16 checks was pending at its deadline. No mark was lost.

**Cause.** A check of a fused word repeats until 3 s after the last key there, and the document's later checks wait behind it. The idle `CheckPacer` had saved only eight pauses, so the rest of that queue took up to 100 ms each.

**Fix.** The pacer saves the pauses of those 3 s, which are 30. Its rate in an overload is unchanged, because it is then never idle.

**Test.** `CheckPacerTest.skipsOnePausePerIdleIntervalUpToALimit`, whose expected limit rose from 8 to 30. The seed passes. Seed 20316286 has the same trace on `2c95e6a2`, and passes there with this change alone. It was not run on real processes.

**Cost.** At the start of an overload, a node runs 22 more checks without a pause. That was not measured.

**Not chosen.** Running later checks meanwhile. A document stores one number through which all are complete.
