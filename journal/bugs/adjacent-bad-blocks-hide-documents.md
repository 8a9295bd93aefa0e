# adjacent-bad-blocks-hide-documents: after more than eight adjacent bad blocks, a backup omitted readable documents

**Found by** a model tester, in one run on real processes, with 15 runs of 12 damaged documents on every replica. The cluster served 105 of 300 documents, and the backup held 42. It named the omitted ranges and exited with 1.

**Cause.** The limit in [salvage-skips-readable-documents](salvage-skips-readable-documents.md). Past it, `DamageLocator` bisects for any readable key, and can end after a later damaged run. A salvage uses the same search.

**First fix.** The limit is 64 blocks, which is 1 MiB. The same script now backs up 105 documents. With one run of 200 damaged documents, the backup took 4 s.

**Test.** `DamageLocatorTest.skipsNoReadableKeyAfterAdjacentBadBlocks`, whose runs of 12 and 64 fail without it.

**Fix.** After 64 blocks, the search returns the start of the next bad one, where every caller continues (`skipsNoReadableKeyAfterOverSixtyFourAdjacentBadBlocks`).
One search without a limit was not tried: each block costs about 150 reads, and a backup gives up on a sequencer that is silent for 15 s.
