package dev.lattice.testkit;

import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.LostRanges;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A store in memory that can undo its unsynced batches. Snapshots share its map until the next write. */
final class SimulatedStore extends SortedMapSnapshot implements KeyValueStore {
    private record PreviousValue(byte[] key, byte @Nullable [] value) {}

    private final ArrayDeque<ArrayDeque<PreviousValue>> unsyncedBatches = new ArrayDeque<>();
    private final Set<Snapshot> sharingSnapshots = new HashSet<>();
    private final Runnable requireFreeSpace;
    private int snapshotGeneration;

    SimulatedStore(Runnable requireFreeSpace) {
        super(new TreeMap<>(Arrays::compareUnsigned));
        this.requireFreeSpace = requireFreeSpace;
    }

    @Override
    public Snapshot openSnapshot() {
        int openedGeneration = snapshotGeneration;
        var snapshot = new SortedMapSnapshot(values) {
            @Override
            void requireReadable() {
                if (openedGeneration != snapshotGeneration) {
                    throw new StorageException("The snapshot precedes a salvage of the simulated store", false, null);
                }
            }

            @Override
            public void close() {
                sharingSnapshots.remove(this);
            }
        };
        sharingSnapshots.add(snapshot);
        return snapshot;
    }

    @Override
    public boolean hasLostKeys(byte[] startKey, byte[] endKey) {
        return !readLostRanges()
                .listOverlaps(new LostRanges.Range(startKey, endKey))
                .isEmpty();
    }

    @Override
    public void write(WriteBatch batch, boolean sync) {
        requireFreeSpace.run();
        var undoLog = new ArrayDeque<PreviousValue>();
        for (WriteBatch.Mutation mutation : batch.getMutations()) {
            if (mutation instanceof WriteBatch.Put put) {
                undoLog.push(replaceValue(put.key().clone(), put.value().clone()));
            } else if (mutation instanceof WriteBatch.Delete delete) {
                undoLog.push(replaceValue(delete.key().clone(), null));
            } else if (mutation instanceof WriteBatch.DeleteRange range) {
                for (byte[] key : List.copyOf(
                        values.subMap(range.startKey(), range.endKey()).keySet())) {
                    undoLog.push(replaceValue(key, null));
                }
            }
        }
        LostRanges previousRanges = readLostRanges();
        LostRanges lostRanges = previousRanges.applyBatch(batch);
        if (!lostRanges.equals(previousRanges)) {
            undoLog.push(replaceValue(LostRanges.createKey(), lostRanges.encode()));
        }
        unsyncedBatches.push(undoLog);
        if (sync) {
            unsyncedBatches.clear();
        }
    }

    @Override
    public void compactRange(byte[] startKey, byte[] endKey) {
        requireFreeSpace.run();
    }

    void dropUnsyncedBatches(RandomGenerator random) {
        for (int count = random.nextInt(unsyncedBatches.size() + 1); count > 0; count--) {
            unsyncedBatches.pop().forEach(previous -> replaceValue(previous.key(), previous.value()));
        }
        unsyncedBatches.clear();
    }

    void corruptValue(RandomGenerator random) {
        List<byte[]> keys =
                new ArrayList<>(values.headMap(LostRanges.createKey()).keySet());
        if (!keys.isEmpty()) {
            replaceValue(keys.get(random.nextInt(keys.size())), CORRUPT_VALUE);
        }
    }

    void corruptValue(byte[] key) {
        replaceValue(key, CORRUPT_VALUE);
    }

    void expireSnapshots() {
        snapshotGeneration++;
    }

    void copyTo(SimulatedStore target) {
        // A process that returns to this copy needs its open snapshots as they are now, even if it closes them first.
        detachSnapshots();
        target.values = new TreeMap<>(values);
        target.unsyncedBatches.clear();
        target.sharingSnapshots.clear();
    }

    private void detachSnapshots() {
        if (!sharingSnapshots.isEmpty()) {
            values = new TreeMap<>(values);
            sharingSnapshots.clear();
        }
    }

    private PreviousValue replaceValue(byte[] key, byte @Nullable [] value) {
        detachSnapshots();
        return new PreviousValue(key, value == null ? values.remove(key) : values.put(key, value));
    }
}
