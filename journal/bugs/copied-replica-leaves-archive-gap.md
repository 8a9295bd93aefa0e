# A replaced disk turned an archiver's pause of 30 s into a permanent gap

**Found** by a tester of the archive, on 0.5.0 (archive-6).

**Cause.** The archiver asked only the owner, and a copied replica retains no entries from before its copy.

**Fix.** `LogPoller` asks the other replicas before it accepts a gap, in a separate poll so that a silent one delays no other shard. It uses the requests of `admin verify`, and rejects entries from before the cursor's recovery epoch. A gap remains if no replica that answers has the entries.

**Test.** `ArchiveScheduleTest`, whose odd seeds replace owners and allow no gap.
