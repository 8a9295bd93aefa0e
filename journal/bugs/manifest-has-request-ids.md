# manifest-has-request-ids: 0.3.0 could not restore a level 3 backup that had a revocation

**Found by** a model tester, on real processes. It was a regression of [stale-revocation](stale-revocation.md).

**Cause.** The manifest serialized the new `requestIds` of a revocation, and 0.3.0 refuses unknown properties.

**Fix.** The manifest omits them. They identify retries, which do not outlive a restore.

**Test.** `BackupManifestTest.revocationHasOnlyThePropertiesThatEarlierReleasesRead` lists the allowed properties, so it also fails for a later one.
