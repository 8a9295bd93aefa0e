package dev.lattice.log.rocksdb;

import dev.lattice.runtime.RestartRequiredException;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RocksDbStore} that is replaced by a copy of its readable values once a compaction has met a bad block, after
 * which RocksDB refuses every write. The write that finds this makes the copy, so the node sees a slow store: reads
 * continue, and the journal keeps the entries. Only one thread may write. See journal/scrub.md.
 */
public final class SalvagingStore implements KeyValueStore, AutoCloseable {
    /** The files of a salvage. A crash at any step must leave a store that the next start can open or salvage. */
    public interface Salvage {
        void copyReadableValues(RocksDbStore damagedStore) throws IOException;

        /** Moves the damaged store aside, which is closed now, and opens the copy. */
        RocksDbStore installCopy() throws IOException;
    }

    private final Salvage salvage;

    /** Exclusive only while {@link #store} is exchanged. */
    private final ReadWriteLock exchangeLock = new ReentrantReadWriteLock();

    private final Set<Snapshot> openSnapshots = ConcurrentHashMap.newKeySet();
    private RocksDbStore store;
    private boolean isClosed;

    public SalvagingStore(RocksDbStore store, Salvage salvage) {
        this.store = store;
        this.salvage = salvage;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return callStore(() -> store.get(key));
    }

    @Override
    public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        useStore(() -> store.scanRange(startKey, endKey, visitor));
    }

    @Override
    public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
        return callStore(() -> store.findLast(startKey, endKey));
    }

    @Override
    public Snapshot openSnapshot() {
        return callStore(() -> new ExpiringSnapshot(store.openSnapshot()));
    }

    @Override
    public boolean hasLostKeys(byte[] startKey, byte[] endKey) {
        return callStore(() -> store.hasLostKeys(startKey, endKey));
    }

    @Override
    public long estimateBytes(byte[] startKey, byte[] endKey) {
        return callStore(() -> store.estimateBytes(startKey, endKey));
    }

    @Override
    public void compactRange(byte[] startKey, byte[] endKey) {
        useStore(() -> store.compactRange(startKey, endKey));
    }

    @Override
    public void write(WriteBatch batch, boolean sync) {
        try {
            useStore(() -> store.write(batch, sync));
        } catch (RestartRequiredException failure) {
            if (!(failure.getCause() instanceof StorageException cause && cause.isCorruption())) {
                throw failure;
            }
            try {
                salvage.copyReadableValues(store);
                exchangeStore();
            } catch (IOException | StorageException exception) {
                failure.addSuppressed(exception);
                throw failure;
            }
            // The batch may depend on values that the copy lacks, so its writer must compute it again.
            throw new StorageException("The store was salvaged during this write", false, cause);
        }
    }

    /** No other thread may be using the store. */
    @Override
    public void close() {
        openSnapshots.forEach(Snapshot::close);
        openSnapshots.clear();
        store.close();
        isClosed = true;
    }

    private void exchangeStore() throws IOException {
        exchangeLock.writeLock().lock();
        try {
            close();
            store = salvage.installCopy();
            isClosed = false;
        } finally {
            exchangeLock.writeLock().unlock();
        }
    }

    private void useStore(Runnable operation) {
        callStore(() -> {
            operation.run();
            return operation;
        });
    }

    private <T extends @Nullable Object> T callStore(Supplier<T> operation) {
        Lock lock = exchangeLock.readLock();
        lock.lock();
        try {
            if (isClosed) {
                throw new StorageException("The store is closed", false, null);
            }
            return operation.get();
        } finally {
            lock.unlock();
        }
    }

    /** Fails its reads once the store has been exchanged. */
    private final class ExpiringSnapshot implements Snapshot {
        private final Snapshot snapshot;

        ExpiringSnapshot(Snapshot snapshot) {
            this.snapshot = snapshot;
            openSnapshots.add(snapshot);
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return callStore(() -> getReader().get(key));
        }

        @Override
        public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
            useStore(() -> getReader().scanRange(startKey, endKey, visitor));
        }

        @Override
        public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
            return callStore(() -> getReader().findLast(startKey, endKey));
        }

        @Override
        public void close() {
            exchangeLock.readLock().lock();
            try {
                if (openSnapshots.remove(snapshot)) {
                    snapshot.close();
                }
            } finally {
                exchangeLock.readLock().unlock();
            }
        }

        private KeyValueReader getReader() {
            if (!openSnapshots.contains(snapshot)) {
                throw new StorageException("The snapshot is closed, or precedes a salvage of the store", false, null);
            }
            return snapshot;
        }
    }
}
