# clients-12: another user's token gave `forbidden` instead of `user_changed`

A model tester found it in release 0.3.0. At a resume it could also give `history_forbidden`.

**Cause.** The SDK compared users only in `OPENED`, which these refusals precede.

**Fix.** After either refusal it also compares the `sub` of the token that it sent.

**Test.** "reports another user's token" in `web/client/test/cluster/cluster.test.ts`.
