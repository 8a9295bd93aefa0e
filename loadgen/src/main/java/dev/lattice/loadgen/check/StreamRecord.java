package dev.lattice.loadgen.check;

import dev.lattice.protocol.codec.ByteReader;

/** What a client applied after one snapshot, across any number of reconnects. */
public final class StreamRecord {
    private final long snapshotSeq;
    private long lastSeq;
    private long digest;
    private boolean hasOnlyAuthors;

    public StreamRecord(long snapshotSeq) {
        this.snapshotSeq = snapshotSeq;
        this.lastSeq = snapshotSeq;
    }

    /** Numbers the entry by counting instead of trusting the client, so a gap or a duplicate changes the digest. */
    public void addEntry(ByteReader encodedEntry) {
        digest += Digests.digestEntry(++lastSeq, encodedEntry);
    }

    /** For the SDK, whose API shows an entry's number and author, but not its logged bytes. A gap or a duplicate changes the digest. */
    public void addAuthor(long seq, String user) {
        advanceTo(seq);
        digest += Digests.digestAuthor(seq, user);
    }

    /** Records that the SDK claims to have every entry through {@code seq}. */
    public void advanceTo(long seq) {
        hasOnlyAuthors = true;
        lastSeq = Math.max(lastSeq, seq);
    }

    boolean hasOnlyAuthors() {
        return hasOnlyAuthors;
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
