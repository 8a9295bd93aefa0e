# revoke-fails-during-upgrade: `admin revoke` failed while an owner ran 0.4.0

**Found by** `scripts/test-upgrade.sh c90fd4fc`, which a second reader asked for when the suite moved to 0.5.0. No release had it.

**Cause.** The command waits for [every owner's confirmation](../revocations-at-owners.md), and 0.4.0 closes the link on that request.

**Fix.** At feature level 4, the only one that 0.4.0 can share, the command does not wait for the owners, as in 0.5.0.

**Test.** That script. CI runs it only from 0.5.0.
