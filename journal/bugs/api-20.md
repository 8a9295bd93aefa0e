# api-20: a redline credited Bob's word to Alice

A model tester found it on `672cf1ba`, with real processes. Bob deleted Alice's `not` in one clause, and later inserted `not` in another.

**Cause.** An insert of four characters that equalled one of the user's deletions counted as a paste. The log of a real cut and paste is the same, so "credited to the user who made it" and "a paste keeps its authors" cannot both hold.

**Fix.** Below 12 characters the inserter is credited, who did put the text there. `docs/lawyers/history.md` states this. An undo at the same position keeps the authors at any length. The tester's random histories flag the shorter moves (4 reports in 400 documents), and nothing in 700 documents without them.

**Test.** `RedlineAuthorsTest.creditsShortInsertToInserterAlthoughEqualTextWasDeletedElsewhere`, which fails without the fix. It adds no work.
