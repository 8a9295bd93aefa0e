package dev.lattice.log.transfer;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.ChangeIndex;
import dev.lattice.log.storage.DamageLocator;
import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.log.storage.PartitionReader.KeyRange;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the partitions in a key range with those that one peer can read, each in one atomic write. The peer's snapshot
 * must be at a position that this replica has applied, and the retained entries after it are applied to each partition again.
 * If they are no longer retained, only the partitions that the {@link ChangeIndex} shows as unchanged are taken.
 */
final class RangeRepair {
    /** A partition is buffered until it is complete. */
    private static final long MAX_BUFFERED_BYTES = Runtime.getRuntime().maxMemory() / 4;

    private final NodeContext context;
    private final NodeStorage storage;
    private final Transfers transfers;
    private final EntryApplier applier;
    private final Replica replica;
    private final String sourceId;
    private final byte[] endKey;
    private final BooleanSupplier isActive;

    /** Receives whether the source has answered with a gap, and not with a refusal or not at all. */
    private final Consumer<Boolean> onSourceFailure;

    /** Receives whether every partition that the source can read was stored. */
    private final Consumer<Boolean> onFinished;

    // The event loop and the apply thread use the following fields in turns.
    private final NavigableMap<byte[], byte[]> bufferedValues = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableMap<byte[], List<LogEntry>> laterEntries = new TreeMap<>(Arrays::compareUnsigned);
    private byte[] bufferStartKey;
    private long snapshotId;
    private boolean hasSkippedPartition;

    /** {@link #laterEntries} has, by partition, the entries after the snapshot through this position. */
    private LogPosition checkedPosition = LogPosition.START;

    RangeRepair(
            NodeContext context,
            NodeStorage storage,
            Transfers transfers,
            Replica replica,
            String sourceId,
            KeyRange range,
            BooleanSupplier isActive,
            Consumer<Boolean> onSourceFailure,
            Consumer<Boolean> onFinished) {
        this.onSourceFailure = onSourceFailure;
        this.context = context;
        this.storage = storage;
        this.transfers = transfers;
        this.applier = storage.getEntryApplier();
        this.replica = replica;
        this.sourceId = sourceId;
        this.bufferStartKey = range.startKey();
        this.endKey = range.endKey();
        this.isActive = isActive;
        this.onFinished = onFinished;
    }

    void start() {
        requestPage(bufferStartKey);
    }

    private void requestPage(byte[] startKey) {
        var request = new TransferRequest.ReadRange(replica.getShard(), snapshotId, startKey, endKey);
        transfers.requestRange(sourceId, request, this::handleResponse);
    }

    private void handleResponse(TransferResponse response) {
        if (!(response instanceof TransferResponse.RangePage read)
                || !Arrays.equals(read.readEndKey(), read.nextKey())) {
            onSourceFailure.accept(response instanceof TransferResponse.RangePage);
        }
        if (!(response instanceof TransferResponse.RangePage page)
                || (snapshotId != 0 && snapshotId != page.chunk().snapshotId())
                || countBufferedBytes() > MAX_BUFFERED_BYTES) {
            onFinished.accept(false);
            return;
        }
        if (snapshotId == 0) {
            snapshotId = page.chunk().snapshotId();
            checkedPosition = page.chunk().position();
        }
        for (KeyValue item : page.chunk().items()) {
            bufferedValues.put(item.key(), item.value());
        }
        storePage(page, context.clock().getNanos() + 2 * context.settings().applyIntervalNanos());
    }

    private void storePage(TransferResponse.RangePage page, long deadlineNanos) {
        boolean isBehind = replica.getTail().getBase().index() < checkedPosition.index();
        if (!isActive.getAsBoolean() || (isBehind && context.clock().getNanos() > deadlineNanos)) {
            onFinished.accept(false);
        } else if (isBehind) {
            context.scheduleRetry(() -> storePage(page, deadlineNanos));
        } else {
            storage.getStoreWriter()
                    .submitTask(
                            store -> writePartitions(store, page),
                            isWritten -> {
                                if (isWritten && !page.chunk().last()) {
                                    requestPage(page.nextKey());
                                } else {
                                    onFinished.accept(isWritten && !hasSkippedPartition);
                                }
                            },
                            failure -> onFinished.accept(false));
        }
    }

    /** Writes the partitions that {@code page} completes. Runs on the apply thread. */
    private boolean writePartitions(KeyValueStore store, TransferResponse.RangePage page) {
        byte[] completeEndKey = PartitionReader.getPartitionStart(applier, page.readEndKey());
        var skippedPrefixes = new TreeSet<byte[]>(Arrays::compareUnsigned);
        if (!collectLaterEntries(store)) {
            Optional<List<byte[]>> outdatedPrefixes = new ChangeIndex(replica.getShard(), applier)
                    .listChangedPartitions(store, checkedPosition, new KeyRange(bufferStartKey, completeEndKey));
            if (outdatedPrefixes.isEmpty()) {
                return false;
            }
            skippedPrefixes.addAll(bufferLocalPartitions(store, outdatedPrefixes.get()));
        }
        var replay = new WriteBatch();
        for (var partition : laterEntries.subMap(bufferStartKey, completeEndKey).entrySet()) {
            if (!tryReplayEntries(partition.getKey(), partition.getValue(), replay)) {
                skippedPrefixes.add(partition.getKey());
            }
        }
        var batch = new WriteBatch();
        byte[] startKey = bufferStartKey;
        for (byte[] prefix : skippedPrefixes) {
            hasSkippedPartition = true;
            replaceRange(batch, startKey, prefix);
            startKey = PartitionReader.getPartitionEnd(applier, prefix);
        }
        replaceRange(batch, startKey, completeEndKey);
        batch.getMutations().addAll(replay.getMutations());
        store.write(batch, page.chunk().last());
        bufferStartKey = Arrays.equals(page.readEndKey(), page.nextKey()) ? completeEndKey : page.nextKey();
        bufferedValues.headMap(bufferStartKey).clear();
        laterEntries.headMap(bufferStartKey).clear();
        return true;
    }

    /**
     * Replaces the source's outdated values of {@code prefixes} by the local ones, because a bad block is only hidden by a
     * deletion that also covers the key before it. Returns the prefixes for which that failed.
     */
    private List<byte[]> bufferLocalPartitions(KeyValueStore store, List<byte[]> prefixes) {
        var failedPrefixes = new ArrayList<byte[]>();
        long[] remainingBytes = {MAX_BUFFERED_BYTES - countBufferedBytes()};
        for (byte[] prefix : prefixes) {
            byte[] partitionEndKey = PartitionReader.getPartitionEnd(applier, prefix);
            laterEntries.remove(prefix);
            bufferedValues.subMap(prefix, partitionEndKey).clear();
            boolean isReadable = DamageLocator.tryRead(() -> store.scanRange(prefix, partitionEndKey, value -> {
                applier.checkValue(value);
                bufferedValues.put(value.key(), value.value());
                remainingBytes[0] -= value.value().length;
                return remainingBytes[0] > 0;
            }));
            if (!isReadable || remainingBytes[0] <= 0) {
                failedPrefixes.add(prefix);
            }
        }
        return failedPrefixes;
    }

    private long countBufferedBytes() {
        return bufferedValues.values().stream().mapToLong(value -> value.length).sum();
    }

    /** Adds the effects of {@code entries} on one buffered partition. Returns false if they depend on another partition. */
    private boolean tryReplayEntries(byte[] prefix, List<LogEntry> entries, WriteBatch batch) {
        int shard = replica.getShard();
        if (!entries.stream()
                .allMatch(entry -> Arrays.equals(
                        prefix, applier.listChangedPartitions(shard, entry).get(0)))) {
            return false;
        }
        var effects = new WriteBatch();
        var values = new MapReader(
                new TreeMap<>(bufferedValues.subMap(prefix, PartitionReader.getPartitionEnd(applier, prefix))));
        applier.applyEntries(shard, entries, values, effects);
        effects.getMutations().stream()
                .filter(mutation -> Arrays.equals(prefix, applier.getPartitionPrefix(getFirstKey(mutation))))
                .forEach(batch.getMutations()::add);
        return true;
    }

    private static byte[] getFirstKey(WriteBatch.Mutation mutation) {
        if (mutation instanceof WriteBatch.Put put) {
            return put.key();
        }
        return mutation instanceof WriteBatch.Delete delete
                ? delete.key()
                : ((WriteBatch.DeleteRange) mutation).startKey();
    }

    private void replaceRange(WriteBatch batch, byte[] startKey, byte[] rangeEndKey) {
        if (Arrays.compareUnsigned(startKey, rangeEndKey) < 0) {
            batch.deleteRange(startKey, rangeEndKey);
            bufferedValues.subMap(startKey, rangeEndKey).forEach(batch::put);
        }
    }

    /** Returns false unless retained entries lead from the snapshot's position to this store's. */
    private boolean collectLaterEntries(KeyValueStore store) {
        int shard = replica.getShard();
        LogPosition appliedPosition = StoreFormat.readAppliedPosition(store, shard);
        while (checkedPosition.index() < appliedPosition.index()) {
            EntryBatch entries = StoreFormat.readRetainedEntries(
                    store, shard, checkedPosition.index(), context.settings().batchBytes());
            if (entries == null || !entries.previous().equals(checkedPosition)) {
                return false;
            }
            for (LogEntry entry : entries.getUserEntries()) {
                for (byte[] prefix : applier.listChangedPartitions(shard, entry)) {
                    if (Arrays.compareUnsigned(bufferStartKey, prefix) <= 0
                            && Arrays.compareUnsigned(prefix, endKey) < 0) {
                        laterEntries
                                .computeIfAbsent(prefix, key -> new ArrayList<>())
                                .add(entry);
                    }
                }
            }
            checkedPosition = entries.getLastPosition();
        }
        return checkedPosition.equals(appliedPosition);
    }

    private record MapReader(NavigableMap<byte[], byte[]> values) implements KeyValueReader {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return values.get(key);
        }

        @Override
        public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
            for (var value : values.subMap(startKey, endKey).entrySet()) {
                if (!visitor.test(new KeyValue(value.getKey(), value.getValue()))) {
                    return;
                }
            }
        }

        @Override
        public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
            var last = values.subMap(startKey, true, endKey, false).lastEntry();
            return last == null ? null : new KeyValue(last.getKey(), last.getValue());
        }
    }
}
