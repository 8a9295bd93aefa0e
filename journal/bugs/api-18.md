# api-18: a clause that was revised and moved was not recognized as moved

A model tester found it in 0.3.0. The other user's deletion of that clause was void, or the contract had two contradictory copies, without a mark.

**Cause.** The insert had to contain the changed text verbatim.

**Fix.** The alignment of [api-2](api-2.md) allows revised words within a copy. If an end of the copy was revised, its range is uncertain, and it gets no wordings.

**Test.** `DeletedWordPropertyTest`, whose moves are all revised, and `OriginalCheckerTest.offersNoWordingThatRepeatsMovedText`.
