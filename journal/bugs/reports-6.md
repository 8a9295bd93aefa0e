# reports-6: new credentials or a new JWT secret stop the editors who are behind

**Found by** a model tester, on real processes of 0.3.0. After the restart, editors without the history permission who had missed an entry stopped with `history_forbidden`. They kept their unsaved text.

**Cause.** Resume tokens are signed with `resume-secret` of the credentials, which `lattice credentials` generates anew, or without credentials with the JWT secret. A gateway knows one key.

**Fix.** From level 4, the coordinators hold a random key, which the sequencers relay to the gateways. A token has a signature of each key, either of which suffices, and every resume renews both.
A gateway that has not received the key yet answers `unavailable`. New credentials no longer end leaked keys, so `admin rotate-resume-key` does that.

**Rejected.** Accepting a token that cannot be verified would reveal deleted text. Storing the gateways' earlier keys in the coordinators would cover tokens from below level 4 too, but without credentials that key is the JWT secret.

**Test.** `OpenAndResumeTest.resumesAfterEachKeyIsRotatedInTurn`, and `SecretRotationTest` on real processes.

**Cost.** A token has 40 bytes instead of 24, and a resume computes four HMACs instead of one.
