# a file of 6 kB held a conversion thread for minutes, also after its client had left

A model tester found it on `3758fb5e` (word-11). `Element` was a record, whose hash walks its subtree, and one run's 100,000 properties were hashed for each of 150,000 tabs. That loop never called the meter.

**Fix.** An element computes its hash and size once. That also ends the same cost for a table's properties and its cells. A run's properties are copied once for each distinct symbol, instead of for each symbol. The loops that map runs and references check for a caller that has left.

**Test.** `ConversionCostTest.importGrowsWithItsFile`, whose first two cases had not ended after 40 s on `3758fb5e`. The tester's script passes.
