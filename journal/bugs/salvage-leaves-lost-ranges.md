# salvage-leaves-lost-ranges: a sequencer stayed slow after a salvage

**Found by** a model tester, on real processes. After one bit flipped in a table file's footer, the repaired sequencer took 17 CPU seconds where its peers took 2, and its next salvage took 171 s.

**Cause.** The salvage does not know the shard count, so it recorded the position keys of all 65,536 possible shards as lost. Only those of existing shards were ever replaced, and every read searches the list.

**Fix.** Each start deletes the lost keys beyond the last shard. The tester's script then measured 6 CPU seconds against 4, and a second salvage of 3.8 s (one run).

**Test.** `DamagedReplicasTest.startDropsLostKeysOfShardsThatDoNotExist`.

**Not changed.** A salvage that cannot read the list of lost ranges keeps no value, because it could take lost keys for absent ones. The old store stays in `damaged-<time>`.
