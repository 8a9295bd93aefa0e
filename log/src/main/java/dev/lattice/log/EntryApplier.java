package dev.lattice.log;

import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.Arrays;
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

    /**
     * Like {@link #applyEntries}, for a damaged replica that stays in service. A partition to which an entry cannot be
     * applied gets a value that fails {@link #checkValue}, so that its stale state is never read.
     */
    default void applyDespiteDamage(int shard, List<LogEntry> entries, KeyValueReader store, WriteBatch batch) {
        applyEntries(shard, entries, store, batch);
    }

    /** Throws a {@code StorageException} that reports corruption if {@code value} marks a damaged partition. */
    default void checkValue(KeyValueReader.KeyValue value) {}

    /** Returns whether {@code value} marks a deleted partition, which has no other value and never changes again. */
    default boolean isTombstone(KeyValueReader.KeyValue value) {
        return false;
    }

    /**
     * Returns the key prefix of the partition that contains {@code key}, or of the first one after it. No prefix starts
     * with another. A repair takes all values of a partition from one replica. By default, a shard is one partition.
     */
    default byte[] getPartitionPrefix(byte[] key) {
        return Arrays.copyOf(key, createKeyPrefix(0).length);
    }

    /** Returns the prefixes of the partitions that {@code entry} may change. Applying it reads only the first. */
    default List<byte[]> listChangedPartitions(int shard, LogEntry entry) {
        return List.of(createKeyPrefix(shard));
    }
}
