# record-5: the history showed an author's ID instead of the name

**Found by** a model tester, on real processes of 0.3.0. A gateway was killed between a creation's append and its answer, and `/authors` stayed empty. Editors lost their names when sequencers were killed just after their first edit.

**Cause.** The gateway sent the name in a separate request, and ignored its failure.

**Test.** `AuthorNameTest.ownerHasNameOnceEditIsSaved`.

**Open.**
