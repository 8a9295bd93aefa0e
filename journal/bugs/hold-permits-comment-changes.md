# a legal hold permitted sharing and resolving a thread

**Found by** a model tester on real processes (features-10).

**Cause.** The hold refused only changes that erase text.

**Fix.** It refuses everything but new threads and replies. An import under a hold resolves no existing thread.

**Test.** `RepeatedRequestTest.holdKeepsExistingThread`, over every write, and `returnedDraftResolvesNoThreadUnderHold`.
