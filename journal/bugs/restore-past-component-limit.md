# restore-past-component-limit: a very large restore reverted concurrent edits

**Found by** a model, while fixing [api-14](api-14.md). A restore that needed over 200,000 components deleted and inserted unchanged text too, so a concurrent deletion or format in it was reverted.

**Cause.** `RestoringEdit` fell back to a replacement of the whole text, to fit one edit.

**Test.** `HistoryTest.restorePastComponentLimitIsRefusedOrRetainsUnchangedText`.

**Fix.** Such a restore fails with `edit_too_large`. The replacement remains only to recognize restores that earlier releases logged.

**Cost.** The user restores in steps. If the inverse of a single entry exceeds the limit, the earlier version can only be read and pasted.
