# revocation-precedes-its-copy: a revocation was confirmed up to 10 s before a sequencer had it on disk

**Found by** a model, as the rest of [coordinators-lose-revocation](coordinators-lose-revocation.md). On real processes, every node was killed directly after 50 revocations, and the coordinators restarted from earlier directories. Only 1 of the 50 tokens was refused.

**Cause.** The copy was in the store, whose durable write is a flush. A sequencer therefore wrote it at most every 10 s, and no answer waited for it.

**Fix.** Each bucket is a checksummed file in `replicas/revocations`, which is replaced at once and off the event loop. A sequencer answers only after that write, and with an error if it fails; the gateway then [asks another](full-disk-refuses-revocations.md).
`admin revoke` still writes to the coordinators first, and then has one sequencer confirm its copy. The same run now refuses 50 of 50 tokens, also if the command makes the last revocation.

**Tests.** `RevocationRelayTest.restoresRevocationsThatDirectlyPrecedePowerLoss`, which was an expected failure, `answersOnlyAfterLocalCopyIsDurable` and `fullDiskDelaysOnlyConfirmationOfRevocation`, which fail if the answer does not wait, and `FileBlobStoreTest`. `RevocationTest` requires that the command fails without a sequencer.

**Cost.** Two fsyncs per revocation on every sequencer, fewer in a burst, and no flush of the store. The command needs a sequencer, and waits up to 15 s for each silent one; the revocation is in effect before that.

**Not chosen.** A flush per revocation: ten of them cause a compaction of the store. RocksDB's WAL for these writes alone: [it was removed](../store-without-wal.md) for its failures after a power loss.
