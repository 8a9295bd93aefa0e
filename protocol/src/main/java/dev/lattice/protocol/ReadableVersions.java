package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;

/**
 * The versions of a document that a user has shown it may read: all from {@code firstSeq} on, and those that it had before the last
 * interruption of its access.
 *
 * @param earlierFirstSeq the first of those earlier versions, or 0 if there is none. Only feature level 5 can encode another value
 * @param earlierLastSeq the last of them
 */
public record ReadableVersions(long firstSeq, long earlierFirstSeq, long earlierLastSeq) {
    public static final ReadableVersions ALL = startAt(1);
    public static final ReadableVersions NONE = startAt(Long.MAX_VALUE);

    public static ReadableVersions startAt(long firstSeq) {
        return new ReadableVersions(firstSeq, 0, 0);
    }

    public static ReadableVersions readFrom(ByteReader reader) {
        long value = reader.readInt64();
        return value >= 0 ? startAt(value) : new ReadableVersions(-value, reader.readVarint(), reader.readVarint());
    }

    public ByteWriter writeTo(ByteWriter writer) {
        return earlierFirstSeq == 0
                ? writer.writeInt64(firstSeq)
                : writer.writeInt64(-firstSeq).writeVarint(earlierFirstSeq).writeVarint(earlierLastSeq);
    }

    public long getOldestSeq() {
        return earlierFirstSeq == 0 ? firstSeq : earlierFirstSeq;
    }

    public boolean contains(long seq) {
        return seq >= firstSeq || (earlierFirstSeq != 0 && seq >= earlierFirstSeq && seq <= earlierLastSeq);
    }

    /** Returns the versions of a user whose access ended with version {@code lastSeq} or later, and began again with {@code nextSeq}. */
    public ReadableVersions withInterruption(long lastSeq, long nextSeq) {
        if (lastSeq < firstSeq) {
            // The client has not caught up since the previous interruption, so its unsaved edits still precede that.
            return new ReadableVersions(Math.max(firstSeq, nextSeq), earlierFirstSeq, earlierLastSeq);
        }
        return nextSeq - 1 <= lastSeq ? this : new ReadableVersions(nextSeq, firstSeq, lastSeq);
    }
}
