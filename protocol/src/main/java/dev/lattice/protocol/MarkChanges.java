package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/** The conflicts that are new, changed or open again in version {@code seq}, and those that have ended. */
public record MarkChanges(long seq, List<Mark> marks, List<String> removedIds) implements Encodable {
    /** What every reader may know of a {@link Conflict}. The ID is text, because it can exceed 53 bits. */
    public record Mark(String id, int start, int end, List<String> users, boolean hasWordings) implements Encodable {
        static Mark readFrom(ByteReader reader) {
            return new Mark(
                    reader.readString(),
                    reader.readVarint32(),
                    reader.readVarint32(),
                    reader.readList(ByteReader::readString),
                    reader.readBoolean());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeString(id).writeVarint(start).writeVarint(end);
            writer.writeList(users, ByteWriter::writeString).writeBoolean(hasWordings);
        }
    }

    public static MarkChanges readFrom(ByteReader reader) {
        return new MarkChanges(
                reader.readVarint(),
                reader.readList(fields -> Mark.readFrom(fields.readDelimited())),
                reader.readList(ByteReader::readString));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(seq).writeList(marks, ByteWriter::writeDelimited);
        writer.writeList(removedIds, ByteWriter::writeString);
    }
}
