package dev.lattice.testkit;

import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.LostRanges;
import dev.lattice.runtime.storage.LostRanges.Range;
import dev.lattice.runtime.storage.StorageException;
import java.util.Arrays;
import java.util.List;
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
        requireReadable();
        byte[] value = values.get(key);
        if (value == null) {
            requireNoLoss(Range.fromKey(key));
        }
        return value == null ? null : verifyValue(value);
    }

    @Override
    public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        requireReadable();
        List<Range> overlaps = readLostRanges().listOverlaps(new Range(startKey, endKey));
        byte[] readableEndKey = overlaps.isEmpty() ? endKey : overlaps.get(0).startKey();
        var entry = values.ceilingEntry(startKey);
        while (entry != null && Arrays.compareUnsigned(entry.getKey(), readableEndKey) < 0) {
            if (!visitor.test(new KeyValue(entry.getKey().clone(), verifyValue(entry.getValue())))) {
                return;
            }
            entry = values.higherEntry(entry.getKey());
        }
        if (!overlaps.isEmpty()) {
            throw overlaps.get(0).createException();
        }
    }

    @Override
    public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
        requireReadable();
        var entry = values.lowerEntry(endKey);
        KeyValue last = entry == null || Arrays.compareUnsigned(entry.getKey(), startKey) < 0
                ? null
                : new KeyValue(entry.getKey().clone(), verifyValue(entry.getValue()));
        requireNoLoss(new Range(last == null ? startKey : last.key(), endKey));
        return last;
    }

    /** Throws {@link StorageException} if the snapshot has expired. */
    void requireReadable() {}

    LostRanges readLostRanges() {
        return LostRanges.decode(values.get(LostRanges.createKey()));
    }

    private void requireNoLoss(Range keys) {
        List<Range> overlaps = readLostRanges().listOverlaps(keys);
        if (!overlaps.isEmpty()) {
            throw overlaps.get(0).createException();
        }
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
