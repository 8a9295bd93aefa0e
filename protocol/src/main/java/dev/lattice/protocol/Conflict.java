package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * The passage {@code [start, end)} of version {@code seq}, in which concurrent changes merged to text that nobody wrote.
 *
 * @param users who made the changes. Release 0.2.0 has no such field, so it is encoded apart from the others
 */
public record Conflict(long id, long seq, int start, int end, List<String> users, List<Wording> wordings)
        implements Encodable {
    public static final int MAX_USER_COUNT = 16;

    /** What one user meant the passage to be. {@code content} is an encoded delta of inserts. */
    public record Wording(String user, byte[] content) {}

    /** Takes the users from the wordings. */
    public static Conflict readFrom(ByteReader reader) {
        long id = reader.readVarint();
        long seq = reader.readVarint();
        int start = reader.readVarint32();
        int end = reader.readVarint32();
        List<Wording> wordings = reader.readList(fields -> new Wording(fields.readString(), fields.readBytes()));
        return new Conflict(id, seq, start, end, listAuthors(wordings), wordings);
    }

    public static List<String> listAuthors(List<Wording> wordings) {
        return wordings.stream().map(Wording::user).distinct().toList();
    }

    /** Returns this conflict with the users that {@link #writeUsers} has written, if {@code reader} has more bytes. */
    public Conflict readUsers(ByteReader reader) {
        return reader.hasRemaining()
                ? new Conflict(id, seq, start, end, reader.readList(ByteReader::readString), wordings)
                : this;
    }

    public Conflict withoutWordings() {
        return new Conflict(id, seq, start, end, users, List.of());
    }

    public long countWordingBytes() {
        return wordings.stream().mapToLong(wording -> wording.content().length).sum();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(id).writeVarint(seq).writeVarint(start).writeVarint(end);
        writer.writeList(
                wordings,
                (output, wording) -> output.writeString(wording.user()).writeBytes(wording.content()));
    }

    public void writeUsers(ByteWriter writer) {
        writer.writeList(users, ByteWriter::writeString);
    }
}
