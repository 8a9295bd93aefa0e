# a new gateway never recognized the current version of a 0.5.0 owner

**Found by** a model tester on real processes (check-answers-4). An editor without the history permission got 403 for a draft on the current version, and a deletion whose `If-None-Match` matched was performed.

**Cause.** `VersionAccess.wasCurrent` took the missing head in such an owner's page of entries for "not current".

**Fix.** It then reads the current content, as 0.5.0 did.

**Test.** `PreviousOwnerTest`.
