# the audit recorded a saved deletion, freeze or lifted hold as `unavailable`

**Found by** a model tester on real processes (access-7), who disconnected before the commit.

**Cause.** The record had the code of the answer, although a 5xx leaves a write's outcome open.

**Fix.** A transmitted write outlasts its caller by 0.5 s, so its record usually has the owner's answer. Any other is recorded as `outcome_unknown`, with its code as the parameter `error`.

**Test.** `AuditRecordTest.writeWhoseAnswerIsLostHasUnknownOutcome`, over every write, and `savedWriteWhoseCallerHasLeftIsRecordedAsSuccess`.
