# salvage-needs-more-space: a damaged sequencer did not start with the documented free space

**Found by** a model tester. The fix of [damaged-stores-discarded](damaged-stores-discarded.md) caused it.

**Cause.** The start also copied the journal, of 112 MiB beside a store of 82 MiB. Each failed start left its partial copy, which used up any space that was added.

**Fix.** The journal is kept through hard links. The new store is written in key order and with the last level's compression.

**Test.** `SequencerDiskTest.salvageNeedsNoMoreSpaceThanTheStoreTakes`. In the tester's script, a store of 78 MiB needed 63 MiB.
