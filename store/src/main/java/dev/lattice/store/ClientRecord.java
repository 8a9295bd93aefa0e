package dev.lattice.store;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * A row of the deduplication table.
 *
 * @param lastSeq the log number of edit {@code lastClientSeq}
 * @param rejection null while the client ID is open
 */
public record ClientRecord(
        long lastClientSeq, long lastSeq, @Nullable Rejection rejection) implements Encodable {
    /** The row of a client that has no edit in the log. */
    public static final ClientRecord INITIAL = new ClientRecord(0, 0, null);

    /** Why an edit was permanently rejected. */
    public record Rejection(ErrorCode code, String message) {}

    static ClientRecord readFrom(ByteReader reader) {
        return new ClientRecord(
                reader.readVarint(),
                reader.readVarint(),
                reader.readBoolean()
                        ? new Rejection(ErrorCode.fromWireName(reader.readString()), reader.readString())
                        : null);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(lastClientSeq).writeVarint(lastSeq).writeBoolean(rejection != null);
        if (rejection != null) {
            writer.writeString(rejection.code().getWireName()).writeString(rejection.message());
        }
    }
}
