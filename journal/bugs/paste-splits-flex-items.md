# paste-splits-flex-items: a paste puts spaces into a number or a word

**Found by** a model tester, on real processes.

A regression of `9e169b9f`, which separated cells that had fused. Items of an `inline-flex` without a gap give `$1, 250.50`, and a floated first digit `3 0 days`.

**Open.** No fix was tried.
