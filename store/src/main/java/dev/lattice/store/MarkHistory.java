package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * The versions in which a conflict was open on all of its marked text.
 *
 * @param firstSeq the first version that is known to have the conflict, or one that has joined it
 * @param openedSeq the first version of the current period, or of the last one
 * @param markedSeq the last version that had the marked text, unless the current one has it
 * @param twinRemovalSeq the entry that deleted the other copy of a passage that both sides moved, or 0
 * @param periods the ended periods, in order
 * @param cutParts the deleted texts whose paste is a new conflict, the oldest first
 */
public record MarkHistory(
        long firstSeq,
        long openedSeq,
        long markedSeq,
        long twinRemovalSeq,
        List<Period> periods,
        List<CutPart> cutParts)
        implements Encodable {
    /**
     * The versions from {@code firstSeq} through {@code lastSeq}. The strings are from the last.
     *
     * @param user whose entry ended the period, and who therefore had the last version
     * @param text the passage, or empty for the marked text
     * @param before the characters that precede the passage, up to a limit
     * @param after those that follow it
     */
    public record Period(long firstSeq, long lastSeq, String user, String text, String before, String after)
            implements Encodable {
        static Period readFrom(ByteReader reader) {
            return new Period(
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readString(),
                    reader.readString(),
                    reader.readString(),
                    reader.readString());
        }

        public boolean containsSeq(long seq) {
            return firstSeq <= seq && seq <= lastSeq;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(firstSeq).writeVarint(lastSeq).writeString(user);
            writer.writeString(text).writeString(before).writeString(after);
        }
    }

    static MarkHistory readFrom(ByteReader reader) {
        return new MarkHistory(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readList(Period::readFrom),
                reader.readList(CutPart::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(firstSeq)
                .writeVarint(openedSeq)
                .writeVarint(markedSeq)
                .writeVarint(twinRemovalSeq);
        writer.writeList(periods, (fields, period) -> period.writeTo(fields));
        writer.writeList(cutParts, (fields, part) -> part.writeTo(fields));
    }
}
