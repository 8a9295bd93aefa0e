package dev.lattice.sequencer.admin;

import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.function.Consumer;

/**
 * The committed entries of a shard in {@code (afterIndex, lastIndex]}.
 *
 * @param isComplete whether no entry after {@code lastIndex} was committed when the request arrived
 * @param entries the index and the payload of each entry that is not an epoch start. Such arrays can be concatenated
 */
public record LogPage(
        int shard, long recoveryEpoch, long afterIndex, long lastIndex, boolean isComplete, byte[] entries)
        implements Encodable {
    public static LogPage readFrom(ByteReader reader) {
        return new LogPage(
                reader.readVarint32(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readBoolean(),
                reader.readBytes());
    }

    public static void writeEntry(ByteWriter writer, LogEntry entry) {
        writer.writeVarint(entry.index()).writeBytes(entry.payload());
    }

    /** Visits what {@link #writeEntry} has written. Each entry has the epoch 0. */
    public static void visitEntries(byte[] entries, Consumer<LogEntry> visitor) {
        for (var reader = new ByteReader(entries); reader.hasRemaining(); ) {
            visitor.accept(new LogEntry(0, reader.readVarint(), reader.readBytes()));
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(shard)
                .writeVarint(recoveryEpoch)
                .writeVarint(afterIndex)
                .writeVarint(lastIndex)
                .writeBoolean(isComplete)
                .writeBytes(entries);
    }
}
