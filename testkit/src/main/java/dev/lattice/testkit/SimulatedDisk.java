package dev.lattice.testkit;

import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.storage.BlobStore;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** A node's journal and store, which outlive its processes, and the faults of the disk that holds them. */
public final class SimulatedDisk {
    private final RandomGenerator random;
    private final SimulatedJournal journal;
    private final SimulatedStore store;
    private final SimulatedBlobStore blobStore = new SimulatedBlobStore(this::requireFreeSpace);
    private boolean stalled;
    private boolean full;
    private long maxDelayNanos = 500_000;

    /** Creates an empty disk. */
    public SimulatedDisk(Simulation simulation) {
        random = simulation.getRandom();
        journal = new SimulatedJournal(this::requireFreeSpace);
        store = new SimulatedStore(this::requireFreeSpace);
    }

    public Journal getJournal() {
        return journal;
    }

    public KeyValueStore getStore() {
        return store;
    }

    public BlobStore getBlobStore() {
        return blobStore;
    }

    /** Creates a one-thread executor that waits while the disk is stalled. */
    public BackgroundExecutor createSerialExecutor(SimulatedProcess process) {
        return new SimulatedExecutor(process, true, this::sampleDelayNanos, () -> stalled);
    }

    /** Creates an executor that runs tasks in any order, and waits while the disk is stalled. */
    public BackgroundExecutor createParallelExecutor(SimulatedProcess process) {
        return new SimulatedExecutor(process, false, this::sampleDelayNanos, () -> stalled);
    }

    /** Overwrites {@code target} with this disk's contents, to take or restore a backup. */
    public void copyTo(SimulatedDisk target) {
        journal.copyTo(target.journal);
        store.copyTo(target.store);
        blobStore.copyTo(target.blobStore);
    }

    /** Drops a random suffix of the unsynced writes, as a power loss does. Kill the process first. */
    public void dropUnsyncedWrites() {
        store.dropUnsyncedBatches(random);
        journal.reclaimDiscardedRecords(random);
    }

    public void setStalled(boolean stalled) {
        this.stalled = stalled;
    }

    /** Makes every write fail while {@code full} is set. */
    public void setFull(boolean full) {
        this.full = full;
    }

    public void setMaxDelay(Duration maxDelay) {
        maxDelayNanos = maxDelay.toNanos();
    }

    /** Damages a random journal record, so that replay fails there. */
    public void corruptJournal() {
        journal.corruptRecord(random);
    }

    /** Damages a random stored value, so that reading it fails until it is overwritten or deleted. */
    public void corruptStore() {
        store.corruptValue(random);
    }

    /** Like {@link #corruptStore}, for the value of {@code key}. */
    public void corruptValue(byte[] key) {
        store.corruptValue(key);
    }

    /** Fails every later read of the store's open snapshots, as a salvage does. */
    public void expireSnapshots() {
        store.expireSnapshots();
    }

    private long sampleDelayNanos() {
        return random.nextLong(maxDelayNanos / 10, maxDelayNanos + 1);
    }

    private void requireFreeSpace() {
        if (full) {
            throw new StorageException("No space left on the simulated disk", false, null);
        }
    }
}
