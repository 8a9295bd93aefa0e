package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * One edit of a document's log. The owner encodes it once; the log, the links and every client get those bytes.
 *
 * @param delta encoded, as transformed by the owner
 */
public record Entry(String user, String clientId, long clientSeq, long timeMillis, byte[] delta) implements Encodable {
    public static Entry readFrom(ByteReader reader) {
        return new Entry(
                reader.readString(), reader.readString(), reader.readVarint(), reader.readVarint(), reader.readBytes());
    }

    public Entry withDelta(byte[] newDelta) {
        return new Entry(user, clientId, clientSeq, timeMillis, newDelta);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(user)
                .writeString(clientId)
                .writeVarint(clientSeq)
                .writeVarint(timeMillis)
                .writeBytes(delta);
    }
}
