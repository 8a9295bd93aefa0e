package dev.lattice.protocol.comment;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;

/**
 * The first comment of a thread, or a reply.
 *
 * @param name the author's display name when the comment was written
 */
public record Comment(long id, String user, String name, long timeMillis, String text, boolean isEdited)
        implements Encodable {
    public static final int MAX_TEXT_LENGTH = 32_000;

    private static final long ID_BOUND = 1_000_000_000_000_000_000L;

    /** Returns an ID of up to 18 digits. No counter assigns IDs, because it would reveal another side's comments. */
    public static long createId(long randomBits) {
        return Math.floorMod(randomBits, ID_BOUND - 1) + 1;
    }

    public static Comment readFrom(ByteReader reader) {
        return new Comment(
                readId(reader),
                reader.readString(),
                reader.readString(),
                reader.readVarint(),
                reader.readString(),
                reader.readBoolean());
    }

    /** An ID travels as text, because it can exceed 53 bits. */
    static long readId(ByteReader reader) {
        try {
            return Long.parseLong(reader.readString());
        } catch (NumberFormatException exception) {
            throw new MalformedDataException("A comment's ID is not an integer");
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(Long.toString(id))
                .writeString(user)
                .writeString(name)
                .writeVarint(timeMillis)
                .writeString(text)
                .writeBoolean(isEdited);
    }

    /** Omits the text, which does not belong in a log. */
    @Override
    public String toString() {
        return "Comment[id=" + id + ", user=" + user + ", textLength=" + text.length() + "]";
    }
}
