package dev.lattice.log.storage;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.log.storage.PartitionReader.KeyRange;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The index of the last entry that has changed each partition of one replica. It outlasts the retained entries, and proves
 * which partitions of an outdated replica are still current. It is local: a copy of the shard starts without one.
 */
public record ChangeIndex(int shard, EntryApplier applier) {
    private static final int COVERAGE_KIND = 0;
    private static final int EPOCH_END_KIND = 1;
    private static final int PARTITION_KIND = 2;

    /** Every entry after {@code startIndex} and through {@code last} is indexed. */
    private record Coverage(long startIndex, LogPosition last) {}

    /** Adds {@code entries} to the {@code batch} that applies them. Blocks. */
    void putEntries(KeyValueReader store, EntryBatch entries, WriteBatch batch) {
        LogPosition previous = entries.previous();
        Optional<Coverage> coverage = readCoverage(store);
        boolean isContinued = coverage.isPresent() && coverage.get().last().equals(previous);
        if (coverage.isPresent() && !isContinued) {
            // A release without this index has applied entries, and may have replaced the log without deleting it.
            batch.deleteRange(
                    StoreFormat.createKey(StoreFormat.CHANGE_INDEX_TAG, shard),
                    StoreFormat.createKey(StoreFormat.CHANGE_INDEX_TAG, shard + 1));
        }
        long startIndex = isContinued ? coverage.get().startIndex() : previous.index();
        for (LogEntry entry : entries.entries()) {
            if (entry.epoch() != previous.epoch()) {
                batch.put(createEpochEndKey(previous.epoch()), encodeIndex(previous.index()));
            }
            previous = new LogPosition(entry.epoch(), entry.index());
        }
        var lastIndexes = new TreeMap<byte[], Long>(Arrays::compareUnsigned);
        for (LogEntry entry : entries.getUserEntries()) {
            applier.listChangedPartitions(shard, entry).forEach(prefix -> lastIndexes.put(prefix, entry.index()));
        }
        lastIndexes.forEach((prefix, index) -> batch.put(createPartitionKey(prefix), encodeIndex(index)));
        batch.put(
                startKey(COVERAGE_KIND).toByteArray(),
                StoreFormat.encodeValue(writer -> entries.getLastPosition().writeTo(writer.writeVarint(startIndex))));
    }

    /**
     * Returns the prefixes of the partitions in {@code range} that have changed after {@code position}, or nothing unless
     * this index covers all applied entries since then, and {@code position} is in their log. Blocks.
     */
    public Optional<List<byte[]>> listChangedPartitions(KeyValueReader store, LogPosition position, KeyRange range) {
        Coverage coverage = readCoverage(store).orElse(null);
        if (coverage == null
                || !coverage.last().equals(StoreFormat.readAppliedPosition(store, shard))
                || position.index() < coverage.startIndex()
                || position.index() > readEpochEnd(store, coverage, position.epoch())) {
            return Optional.empty();
        }
        int prefixOffset = createPartitionKey(new byte[0]).length;
        var prefixes = new ArrayList<byte[]>();
        store.scanRange(createPartitionKey(range.startKey()), createPartitionKey(range.endKey()), stored -> {
            if (decodeIndex(stored.value()) > position.index()) {
                prefixes.add(Arrays.copyOfRange(stored.key(), prefixOffset, stored.key().length));
            }
            return true;
        });
        return Optional.of(prefixes);
    }

    /** Returns the last applied index of {@code epoch}, or -1 if no indexed entry has that epoch or follows it directly. */
    private long readEpochEnd(KeyValueReader store, Coverage coverage, long epoch) {
        if (epoch == coverage.last().epoch()) {
            return coverage.last().index();
        }
        byte[] value = store.get(createEpochEndKey(epoch));
        return value == null ? -1 : decodeIndex(value);
    }

    /** An unreadable value counts as absent, so it restarts the index instead of failing an apply. */
    private Optional<Coverage> readCoverage(KeyValueReader store) {
        var results = new ArrayList<Coverage>(1);
        DamageLocator.tryRead(() -> {
            byte[] value = store.get(startKey(COVERAGE_KIND).toByteArray());
            if (value != null) {
                results.add(StoreFormat.decodeValue(
                        value, reader -> new Coverage(reader.readVarint(), LogPosition.readFrom(reader))));
            }
        });
        return results.stream().findFirst();
    }

    private byte[] createEpochEndKey(long epoch) {
        return startKey(EPOCH_END_KIND).writeInt64(epoch).toByteArray();
    }

    private byte[] createPartitionKey(byte[] prefix) {
        return startKey(PARTITION_KIND).writeRaw(prefix).toByteArray();
    }

    private ByteWriter startKey(int kind) {
        return new ByteWriter()
                .writeRaw(StoreFormat.createKey(StoreFormat.CHANGE_INDEX_TAG, shard))
                .writeByte(kind);
    }

    private static byte[] encodeIndex(long index) {
        return StoreFormat.encodeValue(writer -> writer.writeVarint(index));
    }

    private static long decodeIndex(byte[] value) {
        return StoreFormat.decodeValue(value, ByteReader::readVarint);
    }
}
