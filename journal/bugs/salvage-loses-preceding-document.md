# salvage-loses-preceding-document: a salvage made the intact document before a bad block unreadable

**Found by** a model tester, on real processes, with the same bad block on every replica. That document was served before the salvage, and answered 500 after it.

**Cause.** The lost range started directly after the last value that the scan had read, which is inside that value's document.

**Fix.** The salvage first repeats the scan up to the end of that document, as `PartitionReader` does. If that avoids the bad block, the range starts after the document.
The new test also showed that the range could end just inside the following document, so it now ends at that document's start if that is readable.

**Test.** `TombstoneSalvageTest` requires that every document that was readable stays so, and fails without the fix. The tester's script, with one bad block, now keeps 47 of 47 documents, against 46. With 17 bad blocks, of which 15 are adjacent, it keeps 28 of 28, against 12; there two of the three sequencers had salvaged.
