package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** Identifies one write across all of its attempts, on any gateway. */
public record RequestKey(long highBits, long lowBits) implements Encodable {
    public static RequestKey readFrom(ByteReader reader) {
        return new RequestKey(reader.readInt64(), reader.readInt64());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeInt64(highBits).writeInt64(lowBits);
    }
}
