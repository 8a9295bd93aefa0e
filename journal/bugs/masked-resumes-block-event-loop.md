# one viewer's masked resumes delayed other documents' keystrokes by seconds

**Found by** a model tester (limits-4).

**Cause.** Each reader scanned and masked whole pages on the event loop.

**Fix.** `MaskedPages` does that on other threads, within its user's share. See [comment-turns](../comment-turns.md).

**Test.** `MaskedResumeTest`.
