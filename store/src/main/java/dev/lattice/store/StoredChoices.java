package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * Identifies the edits that choose a wording of one conflict. It outlives a dismissal, and has none of the conflict's text.
 *
 * @param firstSeq the first version that had the conflict
 * @param endSeq the first later version that did not
 * @param seq the version of {@code start} and {@code end}, the range of the passage
 * @param mergedLength that of the passage while the conflict was open
 * @param hashes one for each wording, of the merged text and that wording
 * @param readers the users who get the wordings without the history permission
 */
public record StoredChoices(
        long firstSeq,
        long endSeq,
        long seq,
        int start,
        int end,
        int mergedLength,
        List<Long> hashes,
        List<String> readers)
        implements Encodable {
    static StoredChoices readFrom(ByteReader reader) {
        return new StoredChoices(
                reader.readVarint(),
                reader.readInt64(),
                reader.readVarint(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.readList(ByteReader::readInt64),
                reader.readList(ByteReader::readString));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(firstSeq).writeInt64(endSeq).writeVarint(seq);
        writer.writeVarint(start).writeVarint(end).writeVarint(mergedLength);
        writer.writeList(hashes, ByteWriter::writeInt64).writeList(readers, ByteWriter::writeString);
    }
}
