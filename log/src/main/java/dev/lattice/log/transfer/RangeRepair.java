package dev.lattice.log.transfer;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.log.storage.PartitionReader.KeyRange;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Replaces the partitions in a key range with those that one peer can read, each in one atomic write. The peer's snapshot
 * must be at a position that this replica has applied, and a partition that a later entry has changed is skipped.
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
    private final Runnable onFinished;

    // The event loop and the apply thread use the following fields in turns.
    private final NavigableMap<byte[], byte[]> bufferedValues = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableSet<byte[]> changedPartitions = new TreeSet<>(Arrays::compareUnsigned);
    private byte[] bufferStartKey;
    private long snapshotId;

    /** {@link #changedPartitions} covers the entries after the snapshot through this position. */
    private LogPosition checkedPosition = LogPosition.START;

    RangeRepair(
            NodeContext context,
            NodeStorage storage,
            Transfers transfers,
            Replica replica,
            String sourceId,
            KeyRange range,
            BooleanSupplier isActive,
            Runnable onFinished) {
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
        if (!(response instanceof TransferResponse.RangePage page)
                || (snapshotId != 0 && snapshotId != page.chunk().snapshotId())
                || bufferedValues.values().stream()
                                .mapToLong(value -> value.length)
                                .sum()
                        > MAX_BUFFERED_BYTES) {
            onFinished.run();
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
            onFinished.run();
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
                                    onFinished.run();
                                }
                            },
                            failure -> onFinished.run());
        }
    }

    /** Writes the partitions that {@code page} completes. Runs on the apply thread. */
    private boolean writePartitions(KeyValueStore store, TransferResponse.RangePage page) {
        if (!collectChangedPartitions(store)) {
            return false;
        }
        byte[] completeEndKey = PartitionReader.getPartitionStart(applier, page.readEndKey());
        var batch = new WriteBatch();
        byte[] startKey = bufferStartKey;
        for (byte[] prefix : changedPartitions.subSet(bufferStartKey, completeEndKey)) {
            replaceRange(batch, startKey, prefix);
            startKey = PartitionReader.getPartitionEnd(applier, prefix);
        }
        replaceRange(batch, startKey, completeEndKey);
        store.write(batch, page.chunk().last());
        bufferStartKey = Arrays.equals(page.readEndKey(), page.nextKey()) ? completeEndKey : page.nextKey();
        bufferedValues.headMap(bufferStartKey).clear();
        return true;
    }

    private void replaceRange(WriteBatch batch, byte[] startKey, byte[] rangeEndKey) {
        if (Arrays.compareUnsigned(startKey, rangeEndKey) < 0) {
            batch.deleteRange(startKey, rangeEndKey);
            bufferedValues.subMap(startKey, rangeEndKey).forEach(batch::put);
        }
    }

    /** Returns false unless retained entries lead from the snapshot's position to this store's. */
    private boolean collectChangedPartitions(KeyValueStore store) {
        int shard = replica.getShard();
        LogPosition appliedPosition = StoreFormat.readAppliedPosition(store, shard);
        while (checkedPosition.index() < appliedPosition.index()) {
            EntryBatch entries = StoreFormat.readRetainedEntries(
                    store, shard, checkedPosition.index(), context.settings().batchBytes());
            if (entries == null || !entries.previous().equals(checkedPosition)) {
                return false;
            }
            entries.getUserEntries()
                    .forEach(entry -> changedPartitions.addAll(applier.listChangedPartitions(shard, entry)));
            checkedPosition = entries.getLastPosition();
        }
        return checkedPosition.equals(appliedPosition);
    }
}
