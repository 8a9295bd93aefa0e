# handover-ends-freeze-wait: a freeze sealed a collision after its owner's stop

A model tester found it with real processes, in three of three trials. The new owner does not know of the concurrent edits for which the old one would have waited.

**Open.** No fix was tried, and it has no test yet.
