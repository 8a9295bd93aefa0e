# resume-token-keeps-rotated-key: an editor stopped after two rotations of keys

A model tester found it with real processes. It stayed connected through `rotate-resume-key`, and got `history_forbidden` after a later change of the JWT secret.

**Cause.** Only an open renews the resume token.

A token from below feature level 4 had the same defect: it had only the signature of the credentials.

**Fix.** A gateway that receives a new cluster key sends `RESUME_TOKEN` on every open connection. `raise-level` takes `resume-secret` as the cluster's first key, and either key verifies either signature.

**Tests.** `OpenAndResumeTest`, whose two new cases fail without the fix, `RaiseLevelCommandTest`, `TokenChangeTest` and the SDK's `token-changes.test.ts`. On real processes, an SDK of 0.3.0 that was offline through the upgrade and new credentials saved its edit,
and so did a client that was connected during `rotate-resume-key`. `SecretRotationTest` asserted the refusal of that client, and now asserts it for one that is offline.

**Rejected.** Moving every client would also renew the tokens of 0.3.0's clients, but is a reconnect storm. Serving a client without a valid token, with the deleted characters masked, would still reveal the authors and times of past edits.

**Limit.** A token whose keys have all been replaced cannot be told from a forged one, which must not read deleted text. That is the purpose of the procedure after a leak. It also happens with new credentials below level 4,
and with a new JWT secret in a cluster without credentials, for a client that has not connected since level 3 or is of 0.3.0. The test is `OpenAndResumeTest.refusesTokenWhoseKeysHaveAllBeenReplaced`.

**Cost.** Two HMACs and one message of 43 bytes per connection and key change.
