package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** Who froze a document, and when. */
public record FreezeStamp(String user, long timeMillis) implements Encodable {
    static FreezeStamp readFrom(ByteReader reader) {
        return new FreezeStamp(reader.readString(), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(user).writeVarint(timeMillis);
    }
}
