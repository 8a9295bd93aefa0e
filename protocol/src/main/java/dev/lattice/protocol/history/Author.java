package dev.lattice.protocol.history;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** A user who has changed a document, with the display name of the token that the user last did so with. */
public record Author(String user, String name) implements Encodable {
    /** Keeps a page within one frame. */
    public static final int PAGE_SIZE = 250;

    /** Stands for each author whom a token's {@code historyFrom} hides. */
    public static final String HIDDEN_USER = "(hidden author)";

    /** Returns whether a reader whose history starts with version {@code firstSeq} may know who wrote entry {@code seq}. */
    public static boolean isVisible(long seq, long firstSeq) {
        return firstSeq == 1 || seq > firstSeq;
    }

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
