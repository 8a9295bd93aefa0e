# partial-snapshot-seq-0: an `OPEN` made a gateway load one snapshot repeatedly

A model tester suspected it from the code, and a gateway test confirmed it. It needs a resume token for `seq` 0, which a user with the history permission can get. No shipped client sends it.

**Cause.** The open waited for version 0, but a request for that number returns the current version, so every load was followed by another until the opening timeout.

**Fix.** Such a partial download is ignored.

**Test.** `TransferPartsTest.partialSnapshotWithSeq0IsIgnored`, which fails without the fix.
