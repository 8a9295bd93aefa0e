package dev.lattice.protocol;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * Consecutive edits of one client, as they applied to version {@code baseSeq}. See docs/integrators/protocol.md#originals.
 *
 * @param clientId a client of the reporting user, or empty for the one that reports
 */
public record Original(long baseSeq, long firstClientSeq, List<Edit> edits, String clientId) implements Encodable {
    /** Bounds the heap: an edit can have two bytes, and is two objects. */
    static final int MAX_EDIT_COUNT = 1 << 18;

    public Original(long baseSeq, long firstClientSeq, List<Edit> edits) {
        this(baseSeq, firstClientSeq, edits, "");
    }

    /** {@code outline} is encoded by {@link OutlineCodec}. */
    public record Edit(boolean continuation, byte[] outline) {
        public static Edit fromDelta(boolean continuation, Delta delta) {
            return new Edit(continuation, OutlineCodec.encode(delta));
        }
    }

    public static Original readFrom(ByteReader reader) {
        long baseSeq = reader.readVarint();
        long firstClientSeq = reader.readVarint();
        int editCount = reader.readVarint32();
        if (editCount > MAX_EDIT_COUNT) {
            throw new MalformedDataException(
                    "An original has editCount=" + editCount + ", which exceeds " + MAX_EDIT_COUNT);
        }
        List<Edit> edits = Stream.generate(() -> new Edit(reader.readBoolean(), reader.readBytes()))
                .limit(editCount)
                .toList();
        return new Original(baseSeq, firstClientSeq, edits, reader.readString());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(baseSeq).writeVarint(firstClientSeq);
        writer.writeList(
                edits,
                (output, edit) -> output.writeBoolean(edit.continuation()).writeBytes(edit.outline()));
        writer.writeString(clientId);
    }
}
