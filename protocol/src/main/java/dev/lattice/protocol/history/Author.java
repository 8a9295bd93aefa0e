package dev.lattice.protocol.history;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** A user who has changed a document, with the display name of the token that the user last did so with. */
public record Author(String user, String name) implements Encodable {
    /** Keeps a page within one frame. */
    public static final int PAGE_SIZE = 250;

    public static Author readFrom(ByteReader reader) {
        return new Author(reader.readString(), reader.readString());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(user).writeString(name);
    }
}
