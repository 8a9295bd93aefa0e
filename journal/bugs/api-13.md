# api-13: choosing a wording deleted a clause that the other user had only moved

A model tester found it in 0.3.0. One user changed the first word of a line, and another moved a clause in front of it. The first user's wording lacked that clause.

**Cause.** Moves were searched only out of a passage, and no wording was checked against them.

**Fix.** `Move.Finder.revertsHalfOfMove` withholds a wording that lacks text which the other side moved in, or has text which it moved out, unless its own side removed that text too.

**Test.** `DeletedWordPropertyTest.offersNoWordingThatRemovesOrDoublesAWordThatBothKept` applies every offered wording, and fails without the fix.

**Cost.** Such a conflict has one wording instead of two.
