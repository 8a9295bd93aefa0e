# A suggester's line breaks in a long paragraph blocked the event loop

A model tester found it in 0.5.0 (limits-7): with a paragraph of 15,600,000 characters, other documents' p99 was up to 3.1 s.

**Cause.** `CellSeparator` read to the end of the paragraph for each line break.

**Fix.** Each node of the rope knows whether it has a newline, so the search takes O(log n). The tester's case now has a p99 of 42 ms, against 39 ms for letters.

**Tests.** `EditGrowthTest.aSuggestedLineBreakReadsNoParagraph`, `DocumentTest` and `BufferedDocumentTest`.
