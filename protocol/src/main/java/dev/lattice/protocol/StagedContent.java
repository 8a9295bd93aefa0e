package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * Refers to the encoded content of a large new document, which is replicated and stored in parts, so that it delays no
 * other document. See journal/large-creations.md.
 *
 * @param uploadId a hash of the content, from 0 to 2^62 - 1
 */
public record StagedContent(long uploadId, int byteCount) implements Encodable {
    /** The size of every part but the last. Owners accept any, but all gateways must agree, because uploads of one content share their parts. */
    public static final int PART_BYTES = 256 << 10;

    public static StagedContent readFrom(ByteReader reader) {
        return new StagedContent(reader.readInt64(), reader.readVarint32());
    }

    /** Returns the reference that {@link #toStoredDelta} wrote, or null if {@code delta} of an entry 1 is the content itself. */
    public static @Nullable StagedContent parseStoredDelta(byte[] delta) {
        var reader = new ByteReader(delta);
        return reader.readByte() == 0 ? readFrom(reader) : null;
    }

    /** Returns what entry 1 holds in the log and the store. No content starts with a component count of 0. */
    public byte[] toStoredDelta() {
        return new ByteWriter().writeByte(0).writeRaw(toBytes()).toByteArray();
    }

    public int getPartCount() {
        return (byteCount + PART_BYTES - 1) / PART_BYTES;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeInt64(uploadId).writeVarint(byteCount);
    }
}
