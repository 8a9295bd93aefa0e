# reports-6: new credentials or a new JWT secret stop the editors who are behind

**Found by** a model tester, on real processes of 0.3.0. After the restart, editors without the history permission who had missed an entry stopped with `history_forbidden`. They kept their unsaved text.

**Cause.** Resume tokens are signed with `resume-secret` of the credentials, which `lattice credentials` generates anew, or without credentials with the JWT secret. A gateway knows one key.

**Test.** `OpenAndResumeTest.resumesAfterRotationOfSecret`, which is expected to fail.

**Open.** Copying the old `resume-secret` into the new directory keeps the key. Two fixes were considered, and neither was built. Accepting a token that cannot be verified would reveal deleted text to users without the history permission. A key in the coordinators would survive every rotation, also one after a leak, so it needs a rotation procedure of its own.
