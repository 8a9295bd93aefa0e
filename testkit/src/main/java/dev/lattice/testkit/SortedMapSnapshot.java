package dev.lattice.testkit;

import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a sorted map as a store. */
class SortedMapSnapshot implements KeyValueStore.Snapshot {
    /** Stands for a value whose checksum does not match. */
    static final byte[] CORRUPT_VALUE = new byte[0];

    TreeMap<byte[], byte[]> values;

    SortedMapSnapshot(TreeMap<byte[], byte[]> values) {
        this.values = values;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] value = values.get(key);
        return value == null ? null : verifyValue(value);
    }

    @Override
    public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        var entry = values.ceilingEntry(startKey);
        while (entry != null
                && Arrays.compareUnsigned(entry.getKey(), endKey) < 0
                && visitor.test(new KeyValue(entry.getKey().clone(), verifyValue(entry.getValue())))) {
            entry = values.higherEntry(entry.getKey());
        }
    }

    @Override
    public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
        var entry = values.lowerEntry(endKey);
        return entry == null || Arrays.compareUnsigned(entry.getKey(), startKey) < 0
                ? null
                : new KeyValue(entry.getKey().clone(), verifyValue(entry.getValue()));
    }

    @Override
    public void close() {}

    private static byte[] verifyValue(byte[] value) {
        if (value == CORRUPT_VALUE) {
            throw new StorageException("Checksum mismatch in the simulated store", true, null);
        }
        return value.clone();
    }
}
