package dev.lattice.store;

import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A conflict and the state of its passage in version {@code conflict.seq()}. A text is null if it is unknown or too long.
 *
 * @param isRestricted whether only the history permission shows the wordings
 * @param isOpen false once the passage was resolved. The mark is kept, because an undo opens it again
 * @param markedText the passage when it was last open, apart from deletions since the last insert
 * @param details null below feature level 4
 */
public record StoredMark(
        Conflict conflict,
        boolean isRestricted,
        boolean isOpen,
        @Nullable String text,
        @Nullable String markedText,
        @Nullable Details details)
        implements Encodable {
    /** The late author and the first other user to change the passage. */
    private static final int DEFAULT_READER_COUNT = 2;

    /**
     * @param readerCount how many of the conflict's users, from the first, may read its wordings
     * @param isProvisional whether the wordings may be half typed. They then end the conflict, but are not offered
     * @param isExtended whether a third user has added text next to the passage, with which a wording would merge
     * @param endedSeq the entry that last ended the conflict
     * @param cut null unless the passage is deleted, and an insert may bring it back
     * @param sentenceEnds the conflict ends once a sentence ends at each of these indexes, if there are any
     */
    public record Details(
            int readerCount,
            boolean isProvisional,
            boolean isExtended,
            long endedSeq,
            @Nullable CutPassage cut,
            MarkHistory history,
            List<Integer> sentenceEnds)
            implements Encodable {
        /** For a mark of which nothing is known before version {@code seq}. */
        public Details(int readerCount, boolean isProvisional, boolean isExtended, long seq, @Nullable CutPassage cut) {
            this(
                    readerCount,
                    isProvisional,
                    isExtended,
                    seq,
                    cut,
                    new MarkHistory(seq, seq, seq - 1, 0, List.of(), List.of()),
                    List.of());
        }

        public Details withSentenceEnds(List<Integer> indexes) {
            return new Details(readerCount, isProvisional, isExtended, endedSeq, cut, history, indexes);
        }

        static Details readFrom(ByteReader reader) {
            return new Details(
                    reader.readVarint32(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readVarint(),
                    reader.readBoolean() ? CutPassage.readFrom(reader) : null,
                    MarkHistory.readFrom(reader),
                    reader.readList(ByteReader::readVarint32));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(readerCount)
                    .writeBoolean(isProvisional)
                    .writeBoolean(isExtended)
                    .writeVarint(endedSeq)
                    .writeBoolean(cut != null);
            if (cut != null) {
                cut.writeTo(writer);
            }
            history.writeTo(writer);
            writer.writeList(sentenceEnds, (output, index) -> output.writeVarint(index));
        }
    }

    public StoredMark(
            Conflict conflict,
            boolean isRestricted,
            boolean isOpen,
            @Nullable String text,
            @Nullable String markedText) {
        this(conflict, isRestricted, isOpen, text, markedText, null);
    }

    public static StoredMark withoutText(Conflict conflict) {
        return new StoredMark(conflict, false, true, null, null);
    }

    /** Returns an ended mark at the empty range of {@code conflict}. It has no reader, never opens, and only follows {@code cutParts}. */
    public static StoredMark fromCutParts(Conflict conflict, long firstSeq, List<CutPart> cutParts) {
        long seq = conflict.seq();
        var history = new MarkHistory(firstSeq, seq, seq - 1, 0, List.of(), cutParts);
        return new StoredMark(
                conflict, false, false, null, null, new Details(0, false, false, seq, null, history, List.of()));
    }

    /** Returns {@link #details}, or the defaults. */
    public Details getDetails() {
        return details == null ? createDefaultDetails() : details;
    }

    private Details createDefaultDetails() {
        long seq = conflict.seq();
        // A mark that has a text was stored before, so it may have been open in any earlier version.
        long firstSeq = markedText == null ? seq : 1;
        var history = new MarkHistory(firstSeq, firstSeq, seq - 1, 0, List.of(), List.of());
        return new Details(DEFAULT_READER_COUNT, false, false, seq, null, history, List.of());
    }

    public StoredMark withDetails(Details newDetails) {
        return new StoredMark(conflict, isRestricted, isOpen, text, markedText, newDetails);
    }

    /** Returns the form of feature level 3, which shows the wordings to no more users. */
    public StoredMark withoutDetails() {
        boolean hasFewerReaders = getDetails().readerCount()
                < Math.min(DEFAULT_READER_COUNT, conflict.users().size());
        return new StoredMark(
                getDetails().isProvisional() || getDetails().isExtended() ? conflict.withoutWordings() : conflict,
                isRestricted || hasFewerReaders,
                isOpen,
                text,
                markedText);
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
                        readText(reader),
                        reader.hasRemaining() ? Details.readFrom(reader) : null)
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
            if (details != null) {
                details.writeTo(writer);
            }
        }
    }
}
