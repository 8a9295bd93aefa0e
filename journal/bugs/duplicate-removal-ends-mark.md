# duplicate-removal-ends-mark: a deleted line returned unmarked next to an undo

**Found by** a model with a random driver, on real processes. One user pasted a revision of two lines that omitted the second. Another, offline, deleted the first and undid that, and cut and pasted the second in place.

**Cause.** The SDK deleted its copy of the first line as a duplicate. The passage then read as that user's wording, so the owner took the deletion for a resolution.

**Fix.** If the pending insert continues after the duplicate with a word that the other user's entry deleted, the SDK marks that continuation.

**Test.** "a line that a revision omits stays marked" in the SDK's `reverted-marks.test.ts`, on real processes, which fails without the fix.
