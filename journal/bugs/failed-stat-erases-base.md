# One failed `stat` made the archiver delete an intact base copy

**Found** by a reviewer of outside assumptions, on 0.5.0 (assumptions-2), with an injected EIO. Nothing was logged.

**Cause.** `Files.isDirectory` returns false after an error, so the listing omitted a manifest, and `Expiry` took its files for leftovers.

**Fix.** The listing fails instead, and an omission [can no longer cause a deletion](../archive-faults.md#expiry).

**Test.** `ObjectStoreTest.entryThatCannotBeExaminedFailsTheListing`, and `ArchiveScheduleTest`, whose listings omit keys.
