# resume-token-keeps-rotated-key: an editor stopped after two rotations of keys

A model tester found it with real processes. It stayed connected through `rotate-resume-key`, and got `history_forbidden` after a later change of the JWT secret.

**Cause.** Only an open renews the resume token.

**Open.** No fix was tried.
