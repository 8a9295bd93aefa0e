package dev.lattice.log.transfer;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.log.storage.PartitionReader.KeyRange;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;

/** The state of one shard as a peer is copying it. It outlives links, so that an interrupted copy resumes. */
final class CopySnapshot {
    private final long id;
    private final int shard;
    private final long resetCount;
    private final KeyValueStore.Snapshot snapshot;
    private long lastUsedNanos;
    private int readCount;
    private boolean released;

    CopySnapshot(long id, int shard, long resetCount, KeyValueStore.Snapshot snapshot) {
        this.id = id;
        this.shard = shard;
        this.resetCount = resetCount;
        this.snapshot = snapshot;
    }

    int getShard() {
        return shard;
    }

    long getId() {
        return id;
    }

    /** Returns the replica's reset count when the snapshot was opened. */
    long getResetCount() {
        return resetCount;
    }

    long getLastUsedNanos() {
        return lastUsedNanos;
    }

    void beginRead(long nowNanos) {
        lastUsedNanos = nowNanos;
        readCount++;
    }

    /** Blocks; called between {@link #beginRead} and {@link #endRead}. */
    TransferResponse.Chunk readChunk(EntryApplier applier, byte[] startKey, int maxBytes) {
        var items = new ArrayList<KeyValue>();
        var remainingBytes = new long[] {maxBytes};
        snapshot.scanRange(startKey, StoreFormat.createStateEndKey(shard), item -> {
            applier.checkValue(item);
            items.add(item);
            remainingBytes[0] -= item.key().length + (long) item.value().length;
            return remainingBytes[0] > 0;
        });
        return new TransferResponse.Chunk(
                id, StoreFormat.readAppliedPrefix(snapshot, shard), items, remainingBytes[0] > 0);
    }

    /** Like {@link #readChunk}, but ends the page at damage instead of failing. With {@code roundsGap}, it skips whole partitions. */
    TransferResponse.RangePage readRange(
            EntryApplier applier, byte[] startKey, byte[] endKey, int maxBytes, boolean roundsGap) {
        var items = new ArrayList<KeyValue>();
        var remainingBytes = new long[] {maxBytes};
        Predicate<KeyValue> addItem = item -> {
            items.add(item);
            remainingBytes[0] -= item.key().length + (long) item.value().length;
            return remainingBytes[0] > 0;
        };
        var reader = new PartitionReader(snapshot, applier);
        Optional<KeyRange> damage = roundsGap
                ? reader.scanUntilDamage(startKey, endKey, addItem)
                : reader.scanUntilGap(startKey, endKey, addItem);
        byte[] readEndKey = endKey;
        if (remainingBytes[0] <= 0) {
            byte[] lastKey = items.get(items.size() - 1).key();
            readEndKey = Arrays.copyOf(lastKey, lastKey.length + 1);
        }
        KeyRange skipped = damage.orElse(new KeyRange(readEndKey, readEndKey));
        return new TransferResponse.RangePage(
                skipped.startKey(),
                skipped.endKey(),
                new TransferResponse.Chunk(
                        id,
                        StoreFormat.readAppliedPrefix(snapshot, shard),
                        items,
                        Arrays.equals(skipped.endKey(), endKey)));
    }

    void endRead() {
        readCount--;
        closeIfUnused();
    }

    /** Closes the snapshot once no read uses it. */
    void release() {
        released = true;
        closeIfUnused();
    }

    private void closeIfUnused() {
        if (released && readCount == 0) {
            snapshot.close();
        }
    }
}
