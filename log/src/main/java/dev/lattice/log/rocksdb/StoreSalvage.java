package dev.lattice.log.rocksdb;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.storage.DamageLocator;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.LostRanges;
import dev.lattice.runtime.storage.LostRanges.Range;
import dev.lattice.runtime.storage.WriteBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Copies every readable value of a damaged store into a new one, and records the rest as {@link LostRanges}. A bad block
 * then costs only the replicas that had keys in it. See journal/bugs/damaged-stores-discarded.md.
 */
public final class StoreSalvage {
    private static final int BATCH_BYTES = 4 << 20;

    private final KeyValueReader source;
    private final KeyValueStore target;
    private final EntryApplier applier;
    private final List<Range> lostRanges = new ArrayList<>();
    private WriteBatch batch = new WriteBatch();
    private long batchBytes;
    private byte[] nextKey = {};

    private StoreSalvage(KeyValueReader source, KeyValueStore target, EntryApplier applier) {
        this.source = source;
        this.target = target;
        this.applier = applier;
    }

    /** Leaves {@code sourceDirectory} unchanged. Reports corruption if the store there cannot be opened at all. */
    public static void copyReadableValues(Path sourceDirectory, Path targetDirectory, EntryApplier applier) {
        try (var target = RocksDbStore.openCompact(targetDirectory);
                var source = RocksDbStore.openDamaged(sourceDirectory)) {
            new StoreSalvage(source, target, applier).copyStore(new TombstoneFinder(sourceDirectory, source, applier));
        }
    }

    /** Copies a store that is open and takes no writes, with the values that are only in its memtables. */
    public static void copyReadableValues(RocksDbStore source, Path targetDirectory, EntryApplier applier) {
        try (var target = RocksDbStore.openCompact(targetDirectory)) {
            new StoreSalvage(source, target, applier)
                    .copyStore(new TombstoneFinder(source.getDirectory(), source, applier));
        }
    }

    private void copyStore(TombstoneFinder tombstoneFinder) {
        // In key order, the table files do not overlap, so no compaction needs space to rewrite them.
        Map<Integer, List<byte[]>> pointKeysByTag =
                StoreFormat.listPositionAndCursorKeys().stream().collect(Collectors.groupingBy(key -> (int) key[0]));
        for (int tag = 0; tag <= Byte.MAX_VALUE; tag++) {
            // A point read skips the files whose Bloom filters lack the key, so it fails less often than a scan.
            pointKeysByTag.getOrDefault(tag, List.of()).forEach(this::copyKey);
            if (tag == EntryApplier.STATE_KEY_TAG) {
                lostRanges.addAll(tombstoneFinder.recoverTombstones(copyKeys(tag), batch));
            } else if (StoreFormat.OPTIONAL_KEY_TAGS.contains(tag)) {
                copyKeys(tag);
            } else if (tag == StoreFormat.CHANGE_INDEX_TAG && !copyKeys(tag).isEmpty()) {
                // A partition without a key would count as unchanged.
                batch.deleteRange(new byte[] {(byte) tag}, new byte[] {(byte) (tag + 1)});
            }
        }
        lostRanges.sort(Comparator.comparing(Range::startKey, Arrays::compareUnsigned));
        target.write(batch.put(LostRanges.createKey(), new LostRanges(lostRanges).encode()), true);
    }

    private void copyKey(byte[] key) {
        if (!DamageLocator.tryRead(
                () -> Optional.ofNullable(source.get(key)).ifPresent(value -> batch.put(key, value)))) {
            lostRanges.add(Range.fromKey(key));
        }
    }

    /** Copies the keys that start with {@code tag}, and returns the ranges that are unreadable. */
    private List<Range> copyKeys(int tag) {
        List<Range> unreadableRanges = new ArrayList<>();
        byte[] endKey = {(byte) (tag + 1)};
        nextKey = new byte[] {(byte) tag};
        while (Arrays.compareUnsigned(nextKey, endKey) < 0) {
            if (!DamageLocator.tryRead(() -> source.scanRange(nextKey, endKey, this::addValue))) {
                if (tag == EntryApplier.STATE_KEY_TAG) {
                    finishPartition(endKey);
                }
                byte[] readableKey = new DamageLocator(source, value -> {}).findReadableKey(nextKey, endKey);
                if (tag == EntryApplier.STATE_KEY_TAG) {
                    readableKey = lowerToPartitionStart(readableKey, endKey);
                }
                unreadableRanges.add(new Range(nextKey, readableKey));
                nextKey = readableKey;
            } else if (batchBytes < BATCH_BYTES) {
                nextKey = endKey;
            }
            target.write(batch, false);
            batch = new WriteBatch();
            batchBytes = 0;
        }
        return unreadableRanges;
    }

    /** Copies the rest of the partition at {@link #nextKey}, if a scan that ends with it avoids the bad block. */
    private void finishPartition(byte[] endKey) {
        byte[] partitionEndKey = PartitionReader.getPartitionEnd(applier, nextKey);
        if (Arrays.compareUnsigned(nextKey, partitionEndKey) < 0
                && Arrays.compareUnsigned(partitionEndKey, endKey) < 0
                && DamageLocator.tryRead(() -> source.scanRange(nextKey, partitionEndKey, value -> {
                    addValue(value);
                    return true;
                }))) {
            nextKey = partitionEndKey;
        }
    }

    /** The end of the damage is located approximately, and can lie just inside a partition that is readable from its start. */
    private byte[] lowerToPartitionStart(byte[] readableKey, byte[] endKey) {
        byte[] startKey = PartitionReader.getPartitionStart(applier, readableKey);
        return Arrays.compareUnsigned(nextKey, startKey) < 0
                        && DamageLocator.tryRead(() -> source.scanRange(startKey, endKey, value -> false))
                ? startKey
                : readableKey;
    }

    /** Returns whether the batch has room for another value. */
    private boolean addValue(KeyValueReader.KeyValue value) {
        batch.put(value.key(), value.value());
        batchBytes += value.key().length + (long) value.value().length;
        nextKey = Range.fromKey(value.key()).endKey();
        return batchBytes < BATCH_BYTES;
    }
}
