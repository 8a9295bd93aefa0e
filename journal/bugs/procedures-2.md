# procedures-2: a repeated restore erased acknowledged edits

**Found by** a model tester, on real processes of 0.3.0. The sequencers crashed during a restore whose first documents had been edited. The repeated
command put up to 6 of 8 of them back to `seq=1`, in the same generation.

**Cause.** The owner cannot derive a head from an unapplied `Restoration`, so it treated the document as half restored and accepted its parts again,
although the last part, and edits after it, were in the log.

**Fix.** `DocumentLog` notes a last part that it appends or inherits. Until that part is applied, the owner answers further parts with a retryable
error. Afterwards it recognizes the document by its nonce, and skips it.

**Not chosen:** letting a first part delete the document's values. Logs of 0.3.0 can repeat a last part after a lost response, and that part would
then have replaced the whole document.

**Test.** `RestorationTest.newOwnerDoesNotRepeatRestorationThatEditFollows` and `ownerDoesNotRepeatLastPartThatItHasNotApplied`.

**Cost.** A repeated restore waits for the owner's next apply at such a document. Not measured.
