# undo-reverts-equal-change: an undo reverts another user's equal line join or format, unmarked

**Found by** a model tester, on real processes, in 7 of 968 pairs of edits. Two users delete the same newline, or strike the same words, at once. One undoes, and the other's saved change is gone too.

**Cause, by reading.** The later edit transforms to nothing. [undo-reverts-shared-deletion](undo-reverts-shared-deletion.md) records shared deletions of words only.

**Open, with no attempt at a fix and no test.**
