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

    /** Reads the last field of a write: the display name of its user, which is absent or empty if none is to be stored. */
    public static String readAppendedName(ByteReader fields) {
        return fields.hasRemaining() ? fields.readString() : "";
    }

    /** Writes nothing for an empty {@code name}. */
    public static ByteWriter writeAppendedName(ByteWriter writer, String name) {
        return name.isEmpty() ? writer : writer.writeString(name);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(user).writeString(name);
    }
}
