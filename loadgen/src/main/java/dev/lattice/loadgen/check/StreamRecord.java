package dev.lattice.loadgen.check;

import dev.lattice.protocol.codec.ByteReader;

/** What a client applied after one snapshot, across any number of reconnects. */
public final class StreamRecord {
    private final long snapshotSeq;
    private long lastSeq;
    private long digest;

    public StreamRecord(long snapshotSeq) {
        this.snapshotSeq = snapshotSeq;
        this.lastSeq = snapshotSeq;
    }

    /** Numbers the entry by counting instead of trusting the client, so a gap or a duplicate changes the digest. */
    public void addEntry(ByteReader encodedEntry) {
        digest += Digests.digestEntry(++lastSeq, encodedEntry);
    }

    public long getSnapshotSeq() {
        return snapshotSeq;
    }

    public long getLastSeq() {
        return lastSeq;
    }

    long getDigest() {
        return digest;
    }
}
