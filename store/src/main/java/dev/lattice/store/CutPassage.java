package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * Identifies the passage of a mark within deleted text, so that a later insert of that text can be searched for it.
 *
 * @param user who deleted it, or empty if that is not known
 * @param baseSeq the version from which it was deleted
 * @param wasOpen whether the deletion ended the conflict
 * @param text the passage, or only its start if {@code length} is greater
 * @param before the deleted characters that precede {@code text}, up to a limit
 * @param after those that follow it
 * @param occurrenceIndex which of the occurrences of {@code text} in the deleted text was the passage
 * @param occurrenceCount how many there were, or 0 if they were not counted
 * @param otherContextLength the most characters of {@code before} and {@code after} that another occurrence had too, or -1
 * @param deletedLength the length of all that was deleted with the passage, or 0 if that is not known
 * @param samples evenly spaced parts of a passage of which {@code text} is only the start
 * @param deletedTextHash of all that was deleted with a passage that has samples, without its spaces. Otherwise 0
 * @param isLengthMatched whether an insert of {@code deletedLength} got a mark, which matches the further ones
 */
public record CutPassage(
        String user,
        long baseSeq,
        boolean wasOpen,
        String text,
        int length,
        String before,
        String after,
        int occurrenceIndex,
        int occurrenceCount,
        int otherContextLength,
        int deletedLength,
        List<String> samples,
        int deletedTextHash,
        boolean isLengthMatched)
        implements Encodable {
    static CutPassage readFrom(ByteReader reader) {
        return new CutPassage(
                reader.readString(),
                reader.readVarint(),
                reader.readBoolean(),
                reader.readString(),
                reader.readVarint32(),
                reader.readString(),
                reader.readString(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.readVarint32() - 1,
                reader.readVarint32(),
                reader.readList(ByteReader::readString),
                reader.readVarint32(),
                reader.readBoolean());
    }

    public CutPassage withLengthMatch() {
        return new CutPassage(
                user,
                baseSeq,
                wasOpen,
                text,
                length,
                before,
                after,
                occurrenceIndex,
                occurrenceCount,
                otherContextLength,
                deletedLength,
                samples,
                deletedTextHash,
                true);
    }

    public boolean isSamePassage(CutPassage other) {
        return text.equals(other.text)
                && length == other.length
                && before.equals(other.before)
                && after.equals(other.after)
                && occurrenceIndex == other.occurrenceIndex;
    }

    public boolean hasContext() {
        return getContextLength() > 0;
    }

    public int getContextLength() {
        return before.length() + after.length();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(user)
                .writeVarint(baseSeq)
                .writeBoolean(wasOpen)
                .writeString(text)
                .writeVarint(length);
        writer.writeString(before).writeString(after);
        writer.writeVarint(occurrenceIndex).writeVarint(occurrenceCount).writeVarint(otherContextLength + 1L);
        writer.writeVarint(deletedLength).writeList(samples, ByteWriter::writeString);
        writer.writeVarint(deletedTextHash).writeBoolean(isLengthMatched);
    }
}
