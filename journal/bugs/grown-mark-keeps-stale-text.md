# grown-mark-keeps-stale-text: an edit stopped a document's conflict checks permanently

The simulator found it in about 1 of 300 seeds; no release had it. Every round of the conflict worker failed with `StringIndexOutOfBoundsException`.

**Cause.** A mark that grows reads its text at the end of the round, if it is open. One that was replaced or retracted in the same round ended with its new range and its old text.

**Fix.** `Mark.tryEndAsReverted` discards that text.

**Test.** `GrownMarkTest`.
