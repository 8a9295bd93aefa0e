package dev.lattice.store;

import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a store as it will be after a list of mutations that are not written yet. */
final class MutationOverlay implements KeyValueReader {
    private final KeyValueReader store;
    private final NavigableMap<byte[], byte[]> writtenValues = new TreeMap<>(Arrays::compareUnsigned);
    private final List<WriteBatch.DeleteRange> deletedRanges = new ArrayList<>();

    MutationOverlay(KeyValueReader store, List<WriteBatch.Mutation> mutations) {
        this.store = store;
        for (WriteBatch.Mutation mutation : mutations) {
            if (mutation instanceof WriteBatch.Put put) {
                writtenValues.put(put.key(), put.value());
            } else if (mutation instanceof WriteBatch.Delete delete) {
                addDeletedRange(
                        new WriteBatch.DeleteRange(delete.key(), Arrays.copyOf(delete.key(), delete.key().length + 1)));
            } else if (mutation instanceof WriteBatch.DeleteRange range) {
                addDeletedRange(range);
            }
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] written = writtenValues.get(key);
        return written != null || isDeleted(key) ? written : store.get(key);
    }

    @Override
    public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        NavigableMap<byte[], byte[]> pendingValues = new TreeMap<>(writtenValues.subMap(startKey, endKey));
        boolean[] isActive = {true};
        store.scanRange(startKey, endKey, stored -> {
            if (!isDeleted(stored.key())) {
                pendingValues.putIfAbsent(stored.key(), stored.value());
            }
            isActive[0] = drainValues(pendingValues.headMap(stored.key(), true), visitor);
            return isActive[0];
        });
        if (isActive[0]) {
            drainValues(pendingValues, visitor);
        }
    }

    @Override
    public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
        KeyValue stored = store.findLast(startKey, endKey);
        while (stored != null && isDeleted(stored.key())) {
            stored = store.findLast(startKey, stored.key());
        }
        Map.Entry<byte[], byte[]> written =
                writtenValues.subMap(startKey, true, endKey, false).lastEntry();
        return written == null || (stored != null && Arrays.compareUnsigned(stored.key(), written.getKey()) > 0)
                ? stored
                : new KeyValue(written.getKey(), written.getValue());
    }

    /** Removes and visits {@code values} in order. Returns false as soon as {@code visitor} does. */
    private static boolean drainValues(NavigableMap<byte[], byte[]> values, Predicate<KeyValue> visitor) {
        for (var value = values.pollFirstEntry(); value != null; value = values.pollFirstEntry()) {
            if (!visitor.test(new KeyValue(value.getKey(), value.getValue()))) {
                return false;
            }
        }
        return true;
    }

    private void addDeletedRange(WriteBatch.DeleteRange range) {
        writtenValues.subMap(range.startKey(), range.endKey()).clear();
        deletedRanges.add(range);
    }

    private boolean isDeleted(byte[] key) {
        return deletedRanges.stream()
                .anyMatch(range -> Arrays.compareUnsigned(range.startKey(), key) <= 0
                        && Arrays.compareUnsigned(key, range.endKey()) < 0);
    }
}
