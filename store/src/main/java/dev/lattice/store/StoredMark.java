package dev.lattice.store;

import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A conflict in version {@code conflict.seq()}, as it is stored below feature level 5.
 *
 * @param isRestricted whether only the history permission shows the wordings
 * @param remainder the further fields, which every replica must store unchanged. Empty in a mark of release 0.2.0
 */
public record StoredMark(Conflict conflict, boolean isRestricted, boolean isOpen, byte[] remainder)
        implements Encodable {
    /** How many of the conflict's users, from the first, get its wordings unless the mark has another count. */
    private static final int DEFAULT_READER_COUNT = 2;

    private static final int TEXT_COUNT = 2;

    /**
     * The passage of an ended mark in version {@code seq}, the last that had it.
     *
     * @param text the passage, or only its start if {@code length} is greater
     * @param occurrenceIndex which occurrence of {@code text} in the text that the next entry deletes is the passage
     */
    public record LastPassage(long seq, String text, int length, int occurrenceIndex) {}

    /**
     * Returns an open mark, whose wordings the first {@code readerCount} users may read. An owner of an earlier release reads the texts
     * that it lacks from the document. A count of 1, or above the default, needs feature level 4.
     */
    public static StoredMark fromConflict(Conflict conflict, int readerCount) {
        var remainder = new ByteWriter().writeRaw(new byte[TEXT_COUNT]);
        if (readerCount != 0
                && readerCount
                        != Math.min(DEFAULT_READER_COUNT, conflict.users().size())) {
            long seq = conflict.seq();
            // The details of release 0.4.0 for a mark that has no flag, no cut and no history before its version.
            remainder
                    .writeVarint(readerCount)
                    .writeRaw(new byte[2])
                    .writeVarint(seq)
                    .writeBoolean(false);
            remainder.writeVarint(seq).writeVarint(seq).writeVarint(seq - 1).writeRaw(new byte[4]);
        }
        return new StoredMark(
                conflict, readerCount == 0 && !conflict.wordings().isEmpty(), true, remainder.toByteArray());
    }

    static StoredMark readFrom(ByteReader reader) {
        Conflict conflict = Conflict.readFrom(reader);
        return reader.hasRemaining()
                ? new StoredMark(
                        conflict.readUsers(reader),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readRaw(reader.getRemainingBytes()))
                : new StoredMark(conflict, false, true, new byte[0]);
    }

    /** Returns the users who get the wordings without the history permission. */
    public List<String> listReaders() {
        ByteReader details = openDetails();
        int readerCount = details.hasRemaining() ? details.readVarint32() : DEFAULT_READER_COUNT;
        return conflict.users().stream().limit(isRestricted ? 0 : readerCount).toList();
    }

    /** Returns the conflict without the wordings that were withheld, as half typed or as next to a third user's text. */
    public Conflict getOfferedConflict() {
        ByteReader details = openDetails();
        if (!details.hasRemaining()) {
            return conflict;
        }
        details.readVarint32();
        boolean isProvisional = details.readBoolean();
        boolean isExtended = details.readBoolean();
        return isProvisional || isExtended ? conflict.withoutWordings() : conflict;
    }

    public StoredMark withoutWordings() {
        return new StoredMark(conflict.withoutWordings(), isRestricted, isOpen, remainder);
    }

    /** Returns this mark as an open one on {@code [start, end)} of version {@code seq}. */
    public StoredMark openAt(long seq, int start, int end) {
        var moved = new Conflict(conflict.id(), seq, start, end, conflict.users(), conflict.wordings());
        return new StoredMark(moved, isRestricted, true, remainder);
    }

    /** Returns null unless release 0.4.0 has stored the passage at feature level 4. */
    public @Nullable LastPassage findLastPassage() {
        ByteReader details = openDetails();
        if (!details.hasRemaining()) {
            return null;
        }
        // The reader count, two flags and the entry that ended the mark.
        details.readVarint32();
        details.skipBytes(2);
        details.readVarint();
        if (details.readBoolean()) {
            // A cut: its user, version, whether it ended the mark, the passage, its context and its occurrence.
            details.readString();
            long seq = details.readVarint();
            boolean wasOpen = details.readBoolean();
            String text = details.readString();
            int length = details.readVarint32();
            details.readString();
            details.readString();
            return wasOpen && length > 0 ? new LastPassage(seq, text, length, details.readVarint32()) : null;
        }
        // The first version with the mark, and that of its last open period.
        details.readVarint();
        details.readVarint();
        var texts = new ByteReader(remainder);
        if (texts.readBoolean()) {
            texts.readString();
        }
        String markedText = texts.readBoolean() ? texts.readString() : "";
        return markedText.isEmpty() ? null : new LastPassage(details.readVarint(), markedText, markedText.length(), 0);
    }

    private ByteReader openDetails() {
        var reader = new ByteReader(remainder);
        for (int index = 0; index < TEXT_COUNT && reader.hasRemaining(); index++) {
            if (reader.readBoolean()) {
                reader.skipBytes(reader.readVarint32());
            }
        }
        return reader;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        conflict.writeTo(writer);
        // Earlier releases encode a mark again when they store it, and omit these fields if all have their defaults.
        if (isRestricted
                || !isOpen
                || remainder.length > TEXT_COUNT
                || !conflict.users().equals(Conflict.listAuthors(conflict.wordings()))) {
            conflict.writeUsers(writer);
            writer.writeBoolean(isRestricted).writeBoolean(isOpen).writeRaw(remainder);
        }
    }
}
