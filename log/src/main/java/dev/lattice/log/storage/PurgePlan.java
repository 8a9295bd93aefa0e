package dev.lattice.log.storage;

import dev.lattice.log.storage.PartitionReader.KeyRange;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The purges whose entries are no longer retained, and the compactions that finish them all. A compaction rewrites whole
 * files, so nearby ranges share one, and a plan costs at most about one rewrite of the store. See journal/bulk-erasure.md.
 *
 * @param compactions disjoint ranges, in key order
 */
record PurgePlan(List<PendingPurge> purges, List<KeyRange> compactions) {
    /** Bounds the memory of a plan to about 30 MB. The other purges wait for the next plan. */
    private static final int MAX_PURGE_COUNT = 200_000;

    /** Two table files. Rewriting less than that between two ranges is cheaper than another compaction of each level. */
    static final long MAX_GAP_BYTES = 128L << 20;

    /** Bounds the duration of a compaction of several ranges, and the space that it needs. */
    static final long MAX_COMPACTION_BYTES = 512L << 20;

    /** Blocks. */
    static PurgePlan createPlan(KeyValueStore store) {
        List<PendingPurge> purges = new ArrayList<>();
        Map<Integer, byte[]> firstBatchKeys = new TreeMap<>();
        Map<Integer, KeyRange> expiredBatchRanges = new TreeMap<>();
        StoreFormat.visitPendingPurges(store, purge -> {
            byte[] endBatchKey = StoreFormat.createBatchKey(purge.shard(), purge.lastIndex() + 1);
            if (purge.lastIndex() == 0) {
                purges.add(purge);
            } else if (Arrays.compareUnsigned(
                            endBatchKey,
                            firstBatchKeys.computeIfAbsent(purge.shard(), shard -> findFirstBatchKey(store, shard)))
                    <= 0) {
                purges.add(purge);
                expiredBatchRanges.put(
                        purge.shard(), new KeyRange(StoreFormat.createBatchKey(purge.shard(), 0), endBatchKey));
            }
            return purges.size() < MAX_PURGE_COUNT;
        });
        var ranges = new ArrayList<>(expiredBatchRanges.values());
        purges.forEach(purge -> ranges.add(new KeyRange(purge.startKey(), purge.endKey())));
        ranges.sort(Comparator.comparing(KeyRange::startKey, Arrays::compareUnsigned));
        return new PurgePlan(purges, mergeRanges(store, ranges));
    }

    /** Returns the batch to write after the last compaction. It ends the purges of the shards that {@code isFinished}. */
    WriteBatch createCompletionBatch(IntPredicate isFinished) {
        var batch = new WriteBatch();
        purges.stream()
                .filter(purge -> isFinished.test(purge.shard()))
                .forEach(purge -> batch.delete(StoreFormat.createPurgeKey(purge)));
        return batch;
    }

    /** Returns the key of the oldest retained batch of {@code shard}, or one after all its batch keys. */
    private static byte[] findFirstBatchKey(KeyValueStore store, int shard) {
        byte[][] firstKey = {StoreFormat.createBatchKey(shard, Long.MAX_VALUE)};
        store.scanRange(StoreFormat.createBatchKey(shard, 0), firstKey[0], stored -> {
            firstKey[0] = stored.key();
            return false;
        });
        return firstKey[0];
    }

    private static List<KeyRange> mergeRanges(KeyValueStore store, List<KeyRange> sortedRanges) {
        var mergedRanges = new ArrayList<KeyRange>();
        for (KeyRange range : sortedRanges) {
            int lastIndex = mergedRanges.size() - 1;
            if (lastIndex < 0 || !canMerge(store, mergedRanges.get(lastIndex), range)) {
                mergedRanges.add(range);
            } else if (Arrays.compareUnsigned(mergedRanges.get(lastIndex).endKey(), range.endKey()) < 0) {
                mergedRanges.set(
                        lastIndex, new KeyRange(mergedRanges.get(lastIndex).startKey(), range.endKey()));
            }
        }
        return mergedRanges;
    }

    private static boolean canMerge(KeyValueStore store, KeyRange earlier, KeyRange later) {
        return Arrays.compareUnsigned(later.startKey(), earlier.endKey()) < 0
                || (store.estimateBytes(earlier.endKey(), later.startKey()) <= MAX_GAP_BYTES
                        && store.estimateBytes(earlier.startKey(), later.endKey()) <= MAX_COMPACTION_BYTES);
    }
}
