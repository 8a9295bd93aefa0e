# api-8: the same symbol inserted by two users was no conflict

A model tester found it in 0.3.0: `5%%`, `--5` and `$$5` were frozen, and so were `non-not valid` and `五百三百`.

**Cause.** Inserts were a conflict only by a list of cases, which looked at words alone.

**Fix.** `InsertComparison` reverses the default. Inserts of both sides between the same two tokens are a conflict, unless every sentence of the merged text is one that a side wrote. An insert that repeats the other always is. [Two unfinished sentences](two-sentences-marked.md) after a finished one are not, because two typists on slow links produce those.

**Test.** Rows of `OriginalCheckerTest.comparesByWord`.

**Rejected.** Accepting any inserts that end in a full stop: `Acme Inc. Ltd.` would pass.
