package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * Deleted text whose paste is a new conflict.
 *
 * @param passage has no text and no context if only the length of the deletion identifies the paste
 * @param isPasted whether a paste had its text
 */
public record CutPart(CutPassage passage, boolean isPasted) implements Encodable {
    /** Returns a part without text, which only an insert of about {@code deletedLength} characters matches. */
    public static CutPart fromLength(String user, long baseSeq, int deletedLength) {
        return new CutPart(
                new CutPassage(user, baseSeq, true, "", 0, "", "", 0, 0, -1, deletedLength, List.of(), 0, false),
                false);
    }

    /** Returns a part that only an insert of nothing but {@code text} and spaces matches. */
    public static CutPart fromText(String user, long baseSeq, String text, int deletedLength) {
        return new CutPart(
                new CutPassage(
                        user, baseSeq, true, text, text.length(), "", "", 0, 1, -1, deletedLength, List.of(), 0, false),
                false);
    }

    static CutPart readFrom(ByteReader reader) {
        return new CutPart(CutPassage.readFrom(reader), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        passage.writeTo(writer);
        writer.writeBoolean(isPasted);
    }
}
