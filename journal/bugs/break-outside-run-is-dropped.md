# an import dropped a line break outside a run

A model tester found it on `3758fb5e` (reports-2-3). Only a run's reader knew `w:br`.

**Fix.** A break, tab, symbol or text outside a run is read as a run without properties.

**Test.** `reports-2-3` in the `regressions` suite, which was an expected failure before the fix.
