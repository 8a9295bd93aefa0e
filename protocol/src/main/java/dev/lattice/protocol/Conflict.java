package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/** The passage {@code [start, end)} of version {@code seq}, in which concurrent changes merged to text that nobody wrote. */
public record Conflict(long id, long seq, int start, int end, List<Wording> wordings) implements Encodable {
    /** What one user meant the passage to be. {@code content} is an encoded delta of inserts. */
    public record Wording(String user, byte[] content) {}

    public static Conflict readFrom(ByteReader reader) {
        return new Conflict(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.readList(fields -> new Wording(fields.readString(), fields.readBytes())));
    }

    public List<String> listUsers() {
        return wordings.stream().map(Wording::user).toList();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(id).writeVarint(seq).writeVarint(start).writeVarint(end);
        writer.writeList(
                wordings,
                (output, wording) -> output.writeString(wording.user()).writeBytes(wording.content()));
    }
}
