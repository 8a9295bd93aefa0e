# catch-up-hardly-gains: On slow links and disks, a new replica of a busy shard took 28 s to catch up

**Found by** the simulator, with links and disks of up to 32 ms and pages of 512 bytes. Three drains in a row then missed its 60 s for a repair. Nothing was lost.

**Cause.** `EntryFetch` requested a page only after the previous one was synced, so it fetched little faster than the owner appended.

**Fix.** The request overlaps the sync. That changes the seed's later faults, so its passing shows nothing.

**Test.** `ReplicaLagTest.catchUpGainsOnBusyOwnerDespiteSlowLinkAndDisk`.

**Cost.** A transfer holds two unsynced pages instead of one.

**Open.** A catch-up still fetches one page per round trip. In seeds 9503670 and 9508455 of `eddf732b`, with pages of 512 bytes, the owner appends faster, and the lag grows. Pages have 1 MiB in production. Pipelined requests were not tried.
