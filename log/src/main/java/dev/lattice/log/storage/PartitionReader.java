package dev.lattice.log.storage;

import dev.lattice.log.EntryApplier;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;

/** Scans a shard's state, and reports damage as a range of whole {@linkplain EntryApplier#getPartitionPrefix partitions}. */
public record PartitionReader(KeyValueReader source, EntryApplier applier) {
    /** The keys in {@code [startKey, endKey)}. */
    public record KeyRange(byte[] startKey, byte[] endKey) {}

    /** Returns the highest partition boundary that is at most {@code key}. */
    public static byte[] getPartitionStart(EntryApplier applier, byte[] key) {
        return selectMinKey(key, applier.getPartitionPrefix(key));
    }

    public static byte[] getPartitionEnd(EntryApplier applier, byte[] key) {
        byte[] prefix = applier.getPartitionPrefix(key);
        return DamageLocator.incrementPrefix(prefix, prefix.length);
    }

    /** Like {@link KeyValueReader#scanRange}, but returns the damaged partitions at which the scan has ended. Blocks. */
    public Optional<KeyRange> scanUntilDamage(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        return scanUntilGap(startKey, endKey, visitor).map(gap -> {
            byte[] readableKey = gap.endKey();
            byte[] partitionStartKey = getPartitionStart(applier, readableKey);
            if (!Arrays.equals(readableKey, partitionStartKey)) {
                // A gap that ends at a partition, such as a deleted one, is located only approximately.
                boolean endsAtPartition = Arrays.compareUnsigned(gap.startKey(), partitionStartKey) < 0
                        && new DamageLocator(source, applier::checkValue).isReadable(partitionStartKey, endKey);
                readableKey = endsAtPartition ? partitionStartKey : getPartitionEnd(applier, readableKey);
            }
            return new KeyRange(getPartitionStart(applier, gap.startKey()), selectMinKey(readableKey, endKey));
        });
    }

    /** Like {@link #scanUntilDamage}, but does not round the unreadable keys to partitions. */
    public Optional<KeyRange> scanUntilGap(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        byte[][] nextKey = {startKey};
        byte[][] lastKey = {startKey};
        boolean[] isStopped = {false};
        Predicate<KeyValue> checkedVisitor = value -> {
            applier.checkValue(value);
            if (Arrays.compareUnsigned(value.key(), nextKey[0]) >= 0) {
                lastKey[0] = value.key();
                nextKey[0] = Arrays.copyOf(value.key(), value.key().length + 1);
                isStopped[0] = !visitor.test(value);
            }
            return !isStopped[0];
        };
        if (DamageLocator.tryRead(() -> source.scanRange(startKey, endKey, checkedVisitor))) {
            return Optional.empty();
        }
        // A scan that is bounded by the last visited partition shows whether the damage begins after it.
        byte[] partitionEndKey = selectMinKey(getPartitionEnd(applier, lastKey[0]), endKey);
        if (DamageLocator.tryRead(() -> source.scanRange(lastKey[0], partitionEndKey, checkedVisitor))) {
            if (isStopped[0] || Arrays.equals(partitionEndKey, endKey)) {
                return Optional.empty();
            }
            nextKey[0] = partitionEndKey;
        }
        byte[] readableKey = new DamageLocator(source, applier::checkValue).findReadableKey(nextKey[0], endKey);
        return Optional.of(new KeyRange(nextKey[0], selectMinKey(readableKey, endKey)));
    }

    private static byte[] selectMinKey(byte[] firstKey, byte[] secondKey) {
        return Arrays.compareUnsigned(firstKey, secondKey) <= 0 ? firstKey : secondKey;
    }
}
