# a price list of 3,000 rows was refused by an undocumented memory limit

A model tester found it on `3758fb5e` (word-16). The reader holds a whole table as one tree, in which each cell had its own copy of about 17 elements of properties: over 128 MiB for 24,000 cells.

**Fix.** Equal properties within one table or paragraph are one element, and the IDs of Word's editing sessions are not read. Such a list now needs under 40 MB. Streaming the rows was not built, since sharing also covers a body that is wrapped in a content control.

**Not fixed.** A comparison still reserves 48 bytes for each character of both drafts, so a gateway's share limits a returned draft to fewer characters than an import.

**Test.** `ConversionCostTest.priceListFitsTheShareOfASmallGateway`, and `word-16` in the `regressions` suite, which was an expected failure before the fix.
