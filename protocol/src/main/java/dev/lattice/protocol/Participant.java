package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** The selection of one client in version {@code seq} of a document. */
public record Participant(String user, String clientId, String name, boolean present, long seq, int anchor, int head)
        implements Encodable {
    public static Participant readFrom(ByteReader reader) {
        return new Participant(
                reader.readString(),
                reader.readString(),
                reader.readString(),
                reader.readBoolean(),
                reader.readVarint(),
                reader.readVarint32(),
                reader.readVarint32());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(user)
                .writeString(clientId)
                .writeString(name)
                .writeBoolean(present)
                .writeVarint(seq)
                .writeVarint(anchor)
                .writeVarint(head);
    }
}
