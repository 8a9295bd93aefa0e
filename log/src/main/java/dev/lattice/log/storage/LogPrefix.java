package dev.lattice.log.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * Identifies a log's content through {@code position}. An owner that resumes from a snapshot <em>forks</em> its epoch: it
 * writes other entries at positions that it has already used.
 *
 * @param checksum covers the entries of {@code position.epoch()} through that position
 */
public record LogPrefix(LogPosition position, int checksum) implements Encodable {
    /** The checksum for the rest of an epoch of which a release below feature level 4 has applied or copied a part. */
    public static final int UNKNOWN_CHECKSUM = 0;

    public static final LogPrefix EMPTY = new LogPrefix(LogPosition.START, UNKNOWN_CHECKSUM);

    public static LogPrefix readFrom(ByteReader reader) {
        return new LogPrefix(LogPosition.readFrom(reader), readChecksum(reader));
    }

    /** Reads a checksum that earlier releases omit from the end of a message or a stored value. */
    public static int readChecksum(ByteReader reader) {
        return reader.hasRemaining() ? reader.readInt32() : UNKNOWN_CHECKSUM;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        position.writeTo(writer);
        writer.writeInt32(checksum);
    }

    public LogPrefix selectLater(LogPrefix other) {
        return other.position.isAfter(position) ? other : this;
    }

    /** Returns whether a log with {@code otherChecksum} at this position is known to differ. */
    boolean differsFrom(int otherChecksum) {
        return checksum != otherChecksum && checksum != UNKNOWN_CHECKSUM && otherChecksum != UNKNOWN_CHECKSUM;
    }
}
