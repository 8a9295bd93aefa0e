package dev.lattice.log;

import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.List;

/**
 * Folds committed entries into a shard's stored state. Every replica calls it on a background thread, with a few
 * seconds of entries at a time; replicas may split the same log at different points.
 */
public interface EntryApplier {
    /** The first byte of every key of an applier. The log copies and discards a shard by its key prefix. */
    byte STATE_KEY_TAG = 's';

    /** Returns the prefix of all keys that an applier may use for {@code shard}. */
    static byte[] createKeyPrefix(int shard) {
        return new byte[] {STATE_KEY_TAG, (byte) (shard >>> 8), (byte) shard};
    }

    /**
     * Adds the effects of {@code entries} to {@code batch}, which the log writes atomically with its applied position.
     * {@code store} reflects exactly the shard's earlier entries. A {@code StorageException} that reports corruption
     * makes the log replace the replica. The log later compacts each deleted range, so that its values leave the disk.
     */
    void applyEntries(int shard, List<LogEntry> entries, KeyValueReader store, WriteBatch batch);
}
