# Erased text stayed in a bucket with versioning

**Found** by a reviewer of outside assumptions, on 0.5.0 (assumptions-3). `head` also gained 43,200 versions a day.

**Cause.** A `DELETE` without a version ID only adds a marker.

**Fix.** Once a response shows that the bucket has versions, each pass deletes all versions of the expired keys, including those that 0.5.0 left, and the old ones of `head`. Markers go last, so a locked version does not become current again.

**Test.** `S3ResponseTest`, `ArchiveScheduleTest` and `ArchiveFaultTest.lockedVersionsAreReportedAndRetriedWhileArchivingContinues`. No real versioned server was used.
