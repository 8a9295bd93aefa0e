# catch-up-hardly-gains: On slow links and disks, a new replica of a busy shard took 28 s to catch up

**Found by** the simulator, with links and disks of up to 32 ms and pages of 512 bytes. Three drains in a row then missed its 60 s for a repair. Nothing was lost.

**Cause.** `EntryFetch` requested a page only after the previous one was synced, so it fetched little faster than the owner appended.

**Fix.** The request overlaps the sync. That changes the seed's later faults, so its passing shows nothing.

**Test.** `ReplicaLagTest.catchUpGainsOnBusyOwnerDespiteSlowLinkAndDisk`.

**Cost.** A transfer holds two unsynced pages instead of one.

**Second cause.** A catch-up still fetched one page per round trip. In seeds 9503670 and 9508455, with pages of 512 bytes, the owner appended faster, and the lag grew.

**Second fix.** The receiver doubles the page, up to eight times, whenever the source has committed over half a page since the previous one. With pages of 1 MiB, that needs a shard that appends 0.5 MiB per round trip, so it was not run on real processes.
`ReplicaLagTest.catchUpGainsOnOwnerThatAppendsSeveralPagesPerRoundTrip` shows it. Both seeds pass, as do 30,000 from 9500000 on, of which those two had failed among the first 12,000.
