package dev.lattice.log.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** How far a shard copy has come. It is stored atomically with each chunk, so that a restart resumes the copy. */
public record CopyCursor(String sourceNodeId, long snapshotId, byte[] nextKey) implements Encodable {
    static CopyCursor readFrom(ByteReader reader) {
        return new CopyCursor(reader.readString(), reader.readVarint(), reader.readBytes());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(sourceNodeId).writeVarint(snapshotId).writeBytes(nextKey);
    }
}
