package dev.lattice.sequencer.store;

import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * A conflict and the state of its passage in version {@code conflict.seq()}. A text is null if it is unknown or too long.
 *
 * @param isRestricted whether only the history permission shows the wordings
 * @param isOpen false once the passage was resolved. The mark is kept, because an undo opens it again
 * @param markedText the passage when it was last open, apart from deletions since the last insert
 */
public record StoredMark(
        Conflict conflict,
        boolean isRestricted,
        boolean isOpen,
        @Nullable String text,
        @Nullable String markedText) implements Encodable {
    public static StoredMark withoutText(Conflict conflict) {
        return new StoredMark(conflict, false, true, null, null);
    }

    static StoredMark readFrom(ByteReader reader) {
        Conflict conflict = Conflict.readFrom(reader);
        // Release 0.2.0 stored no more.
        return reader.hasRemaining()
                ? new StoredMark(
                        conflict.readUsers(reader),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        readText(reader),
                        readText(reader))
                : withoutText(conflict);
    }

    private static @Nullable String readText(ByteReader reader) {
        return reader.readBoolean() ? reader.readString() : null;
    }

    private static void writeText(ByteWriter writer, @Nullable String value) {
        writer.writeBoolean(value != null);
        if (value != null) {
            writer.writeString(value);
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        conflict.writeTo(writer);
        // A replica must store a record of release 0.2.0 in the same bytes as that release does.
        if (!equals(withoutText(conflict)) || !conflict.users().equals(Conflict.listAuthors(conflict.wordings()))) {
            conflict.writeUsers(writer);
            writer.writeBoolean(isRestricted).writeBoolean(isOpen);
            writeText(writer, text);
            writeText(writer, markedText);
        }
    }
}
