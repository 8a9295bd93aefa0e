package dev.lattice.log.harness;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Stores one key per entry, and fails if an entry is applied twice or out of order. */
final class RecordingApplier implements EntryApplier {
    @Override
    public void applyEntries(int shard, List<LogEntry> entries, KeyValueReader store, WriteBatch batch) {
        KeyValueReader.KeyValue last =
                store.findLast(EntryApplier.createKeyPrefix(shard), EntryApplier.createKeyPrefix(shard + 1));
        long lastIndex = last == null ? 0 : readEntry(last).index();
        for (LogEntry entry : entries) {
            if (entry.index() <= lastIndex || entry.payload().length == 0) {
                throw new AssertionError(
                        "Applying index=%d of shard=%d after lastIndex=%d".formatted(entry.index(), shard, lastIndex));
            }
            lastIndex = entry.index();
            batch.put(listChangedPartitions(shard, entry).get(0), entry.payload());
        }
    }

    @Override
    public byte[] getPartitionPrefix(byte[] key) {
        return Arrays.copyOf(key, EntryApplier.createKeyPrefix(0).length + Long.BYTES);
    }

    @Override
    public List<byte[]> listChangedPartitions(int shard, LogEntry entry) {
        return List.of(new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(shard))
                .writeInt64(entry.index())
                .toByteArray());
    }

    static List<RecordedEntry> readEntries(KeyValueReader store, int shard) {
        var entries = new ArrayList<RecordedEntry>();
        store.scanRange(
                EntryApplier.createKeyPrefix(shard),
                EntryApplier.createKeyPrefix(shard + 1),
                item -> entries.add(readEntry(item)));
        return entries;
    }

    private static RecordedEntry readEntry(KeyValueReader.KeyValue item) {
        long index = new ByteReader(item.key(), item.key().length - Long.BYTES, Long.BYTES).readInt64();
        return RecordedEntry.fromPayload(index, item.value());
    }
}
