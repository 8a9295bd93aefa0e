# intact-replica-copies-owner: An owner that had lost a document made the intact replicas erase it

**Found by** a model reviewer, from reading. It was the last step of [operator-1](operator-1.md), whose fix removed the only known way for an owner to lose a document unnoticed.

**Cause.** A replica reported any record whose `seq` did not follow its head as its own corruption, and copied the owner.

**Fix.** Only a gap is corruption. A `seq` that the replica already has stops that document there, with its history and the later records, and `admin verify` lists it.

**Test.** `DocumentApplierTest.keepsHistoryAndStopsDocumentWhenOwnerReusesSeq`. It was not run on real processes.

## A related lead that shows no loss

A damaged replica drops its unapplied entries when it copies the shard, so an entry that the third replica lacks has one copy until it is sent again. If the owner fails just then, the shard waits for it:
`StorageTest.shardWaitsForLastCopyOfEntryThatRepairHasDiscarded`. A loss needs a second damaged disk and `force-recover`, so nothing was changed.
