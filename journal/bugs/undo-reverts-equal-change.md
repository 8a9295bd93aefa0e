# undo-reverts-equal-change: an undo reverts another user's equal line join or format, unmarked

**Found by** a model tester, on real processes, in 7 of 968 pairs of edits. Two users delete the same newline, or strike the same words, at once. One undoes, and the other's saved change is gone too.

**Cause, by reading.** The later edit transforms to nothing. [undo-reverts-shared-deletion](undo-reverts-shared-deletion.md) records shared deletions of words only.

**Fixed for joins** by declarations: the undo's newline has a source, which the other user's edit declares that it deleted. **Fixed for formats:** an edit that gives an attribute another value than a concurrent format on its screen is marked. One that is logged only after the undo is [marked too](rejection-erases-saved-format.md).

**Test.** "A join that another user has made too", and "the undo of a format that another user has set too", in `web/client/test/cluster/simulated/undo.test.ts`.
