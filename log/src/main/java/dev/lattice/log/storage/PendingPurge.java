package dev.lattice.log.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * A deleted key range whose values may still be in the store's files.
 *
 * @param lastIndex the shard's entries through this index may hold the same data; 0 if they were deleted with it
 */
record PendingPurge(int shard, long lastIndex, byte[] startKey, byte[] endKey) implements Encodable {
    static PendingPurge readFrom(ByteReader reader) {
        return new PendingPurge(reader.readVarint32(), reader.readVarint(), reader.readBytes(), reader.readBytes());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(shard).writeVarint(lastIndex).writeBytes(startKey).writeBytes(endKey);
    }
}
