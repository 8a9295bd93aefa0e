package dev.lattice.log.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** Identifies an entry. Two logs that contain the same position are identical up to it, unless a {@link LogPrefix} differs. */
public record LogPosition(long epoch, long index) implements Encodable {
    /** The position of an empty log. */
    public static final LogPosition START = new LogPosition(0, 0);

    public static LogPosition readFrom(ByteReader reader) {
        return new LogPosition(reader.readVarint(), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(epoch).writeVarint(index);
    }

    /** Compares by epoch, then by index. */
    public boolean isAfter(LogPosition other) {
        return epoch != other.epoch ? epoch > other.epoch : index > other.index;
    }
}
