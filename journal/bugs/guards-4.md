# guards-4: three legal requests stopped every sequencer, also after a restart

A model tester found it in 0.3.0. A clause with a word of 1,000,000 letters was cut, 3,000,000 similar letters were pasted, and a concurrent edit changed the clause. The check was in the log, so each new owner ran it and stopped.

**Cause.** The search for a move called `String.contains`, which is quadratic on repetitive text and has no safepoint. The meter counted it as linear. In general, the meter counted components, and no memory.

**Fix.** One `CostMeter` per task charges time and memory to its job, and notices cancellation. Past about 10 s, or past what one job may hold, the check marks the whole document. `DocumentText` charges every read, and `DeltaCosts` every composition and version. `TextSearch` is linear, and moves are found by hashed tokens ([api-2](api-2.md)). A check that 0.3.0 logged needs no migration, because only owners run checks.

The same kind showed in four more workloads of the test: wordings that repeat a long link for each run, millions of inserted words, and 4 MiB of edits in one original each ended in `OutOfMemoryError`. Thousands of originals in one edit each produced their own marks.

**Test.** `CheckCostTest` runs nine workloads in JVMs with a heap of 160 MiB, and bounds the allocation by the charge. Eight fail without the fixes; this one had not ended after 60 s. `TextSearchTest` and `CostMeterTest` cover the parts.

**Also learned.** Reading one character of a loaded version decodes its whole run of up to 2 KiB, so `DocumentText` now keeps a window.

**Cost.** Larger checks than before mark the whole document. With the budget of a 1 GiB heap, a paste over a contract of 2,400,000 characters still gets its exact mark.

**Not charged in advance.** One decoded entry, and the growth of an edit by one transformation, are charged after the step. The limits of an edit bound both. A base load is priced like a load of the latest version.
