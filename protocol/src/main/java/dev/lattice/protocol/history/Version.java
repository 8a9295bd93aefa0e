package dev.lattice.protocol.history;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * A version in a list: the end of a run of edits, or a named version.
 *
 * @param name empty if the version has none
 * @param users the first few authors of the run
 */
public record Version(long seq, long timeMillis, String name, List<String> users) implements Encodable {
    public static Version readFrom(ByteReader reader) {
        return new Version(
                reader.readVarint(), reader.readVarint(), reader.readString(), reader.readList(ByteReader::readString));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(seq).writeVarint(timeMillis).writeString(name).writeList(users, ByteWriter::writeString);
    }
}
