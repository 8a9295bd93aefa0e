package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * The selection of one client in version {@code seq} of a document.
 *
 * @param needsReport whether the owner asks this client to send its selection again
 */
public record Participant(
        String user, String clientId, String name, boolean present, long seq, int anchor, int head, boolean needsReport)
        implements Encodable {
    /** Identifies a participant. */
    public record Key(String user, String clientId) {}

    public Participant(String user, String clientId, String name, boolean present, long seq, int anchor, int head) {
        this(user, clientId, name, present, seq, anchor, head, false);
    }

    public static Participant readFrom(ByteReader reader) {
        return new Participant(
                reader.readString(),
                reader.readString(),
                reader.readString(),
                reader.readBoolean(),
                reader.readVarint(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.hasRemaining() && reader.readBoolean());
    }

    public Key getKey() {
        return new Key(user, clientId);
    }

    public Participant createDeparture() {
        return new Participant(user, clientId, name, false, 0, 0, 0);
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
        if (needsReport) {
            writer.writeBoolean(true);
        }
    }
}
