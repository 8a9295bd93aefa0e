package dev.lattice.log.storage;

import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.List;

/** Consecutive entries and the position before the first. The journal, the store and the links share this encoding. */
public record EntryBatch(LogPosition previous, List<LogEntry> entries) implements Encodable {
    public static EntryBatch readFrom(ByteReader reader) {
        LogPosition previous = LogPosition.readFrom(reader);
        int entryCount = reader.readVarint32();
        var entries = new ArrayList<LogEntry>(Math.min(entryCount, reader.getRemainingBytes()));
        long epoch = previous.epoch();
        for (int offset = 1; offset <= entryCount; offset++) {
            epoch += reader.readVarint();
            entries.add(new LogEntry(epoch, previous.index() + offset, reader.readBytes()));
        }
        return new EntryBatch(previous, entries);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        previous.writeTo(writer);
        writer.writeVarint(entries.size());
        long epoch = previous.epoch();
        for (LogEntry entry : entries) {
            writer.writeVarint(entry.epoch() - epoch).writeBytes(entry.payload());
            epoch = entry.epoch();
        }
    }

    public long getLastIndex() {
        return previous.index() + entries.size();
    }

    public LogPosition getLastPosition() {
        return getPosition(getLastIndex());
    }

    /** Returns the entries after {@code index}, which lies between {@code previous} and the last index. */
    public EntryBatch sliceAfter(long index) {
        int skippedCount = (int) (index - previous.index());
        return skippedCount == 0
                ? this
                : new EntryBatch(getPosition(index), entries.subList(skippedCount, entries.size()));
    }

    /** Returns the entries that are not epoch-start entries. */
    public List<LogEntry> getUserEntries() {
        var userEntries = new ArrayList<LogEntry>(entries.size());
        for (LogEntry entry : entries) {
            if (entry.payload().length > 0) {
                userEntries.add(entry);
            }
        }
        return userEntries;
    }

    private LogPosition getPosition(long index) {
        int entryCount = (int) (index - previous.index());
        return entryCount == 0
                ? previous
                : new LogPosition(entries.get(entryCount - 1).epoch(), index);
    }
}
