# simulator-reads-damage-marker: the simulator failed while it waited for a repair

**Found by** the simulator, in seeds 50507674 and 50523953: "A bad block has kept records of the document from being applied". The product did not throw it.

**Cause.** `FailureModel` polls a damaged host's store, to learn when the next loss is permitted. It took a store without a wrong checksum for readable, but the replica had replaced the damaged head by a damage marker.

**Fix.** A document with that marker counts as not yet repaired. Schedules that did not fail this way are unchanged.

**Test.** `StoredReplicasTest`. Both seeds pass.

**Wrong guess.** The [salvage of tombstones](salvage-loses-tombstone.md), which the simulator does not run.
