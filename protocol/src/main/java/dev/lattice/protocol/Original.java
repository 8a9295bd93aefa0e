package dev.lattice.protocol;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.List;

/**
 * Consecutive edits of one client, as they applied to version {@code baseSeq}. See docs/protocol.md#originals.
 *
 * @param clientId a client of the reporting user, or empty for the one that reports
 */
public record Original(long baseSeq, long firstClientSeq, List<Edit> edits, String clientId) implements Encodable {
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
        return new Original(
                reader.readVarint(),
                reader.readVarint(),
                reader.readList(fields -> new Edit(fields.readBoolean(), fields.readBytes())),
                reader.readString());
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
