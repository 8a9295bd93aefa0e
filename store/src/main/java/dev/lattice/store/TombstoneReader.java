package dev.lattice.store;

import dev.lattice.log.storage.DamageLocator;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.LostRanges.Range;
import dev.lattice.runtime.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard of a snapshot, on one thread at a time. Until a deleted document is compacted, a scan of it fails at a
 * bad block of its earlier values. Such a scan continues with a point read of the tombstone, which skips that block.
 */
public final class TombstoneReader implements KeyValueReader {
    private final KeyValueReader snapshot;
    private final int shard;
    private final DocumentApplier applier = new DocumentApplier();
    private @Nullable NavigableMap<byte[], KeyValue> tombstonesByPrefix;

    public TombstoneReader(KeyValueReader snapshot, int shard) {
        this.snapshot = snapshot;
        this.shard = shard;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return snapshot.get(key);
    }

    @Override
    public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
        return snapshot.findLast(startKey, endKey);
    }

    @Override
    public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        byte[][] nextKey = {startKey};
        boolean[] isStopped = {false};
        Predicate<KeyValue> trackingVisitor = value -> {
            isStopped[0] = !visitor.test(value);
            nextKey[0] = Range.fromKey(value.key()).endKey();
            return !isStopped[0];
        };
        while (!isStopped[0] && Arrays.compareUnsigned(nextKey[0], endKey) < 0) {
            try {
                snapshot.scanRange(nextKey[0], endKey, trackingVisitor);
                return;
            } catch (StorageException exception) {
                var next = exception.isCorruption()
                        ? getTombstones().ceilingEntry(PartitionReader.getPartitionStart(applier, nextKey[0]))
                        : null;
                if (next == null || Arrays.compareUnsigned(next.getKey(), endKey) >= 0) {
                    throw exception;
                }
                if (Arrays.compareUnsigned(nextKey[0], next.getKey()) < 0) {
                    scanBeforeTombstone(nextKey[0], next.getKey(), trackingVisitor);
                }
                byte[] tombstoneKey = next.getValue().key();
                if (!isStopped[0]
                        && Arrays.compareUnsigned(nextKey[0], tombstoneKey) <= 0
                        && Arrays.compareUnsigned(tombstoneKey, endKey) < 0) {
                    isStopped[0] = !visitor.test(next.getValue());
                }
                nextKey[0] = PartitionReader.getPartitionEnd(applier, tombstoneKey);
            }
        }
    }

    /** The message names {@code prefix}, because {@link DamageLocator} takes keys with equal messages for one damaged range. */
    private void scanBeforeTombstone(byte[] startKey, byte[] prefix, Predicate<KeyValue> visitor) {
        try {
            snapshot.scanRange(startKey, prefix, visitor);
        } catch (StorageException exception) {
            throw new StorageException(
                    exception.getMessage() + ", before the deleted document=" + DocumentKeys.parseDocumentId(prefix),
                    exception.isCorruption(),
                    exception);
        }
    }

    /** Returns the readable tombstones of the documents whose purges are pending. */
    private NavigableMap<byte[], KeyValue> getTombstones() {
        if (tombstonesByPrefix == null) {
            var tombstones = new TreeMap<byte[], KeyValue>(Arrays::compareUnsigned);
            List<byte[]> prefixes = new ArrayList<>();
            DamageLocator.tryRead(() -> StoreFormat.visitPurgeStartKeys(snapshot, shard, prefixes::add));
            for (byte[] prefix : prefixes) {
                byte[] key = Arrays.copyOf(prefix, prefix.length + 1);
                key[prefix.length] = DocumentKeys.METADATA;
                DamageLocator.tryRead(() -> {
                    byte[] value = snapshot.get(key);
                    if (value != null && applier.isTombstone(new KeyValue(key, value))) {
                        tombstones.put(prefix, new KeyValue(key, value));
                    }
                });
            }
            tombstonesByPrefix = tombstones;
        }
        return tombstonesByPrefix;
    }
}
