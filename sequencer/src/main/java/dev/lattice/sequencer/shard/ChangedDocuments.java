package dev.lattice.sequencer.shard;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * The documents of a served shard that have changed lately, each with the log index of its latest change. It always has
 * the changes that the store lacks, and enough earlier ones that a consumer who keeps up causes no scan of the store.
 */
final class ChangedDocuments {
    private static final int CLUSTER_CAPACITY = 65_536;
    private static final int MIN_SHARD_CAPACITY = 16;
    private static final int MAX_SHARD_CAPACITY = 256;

    /** An open document keeps its own, so a keystroke needs no lookup. */
    static final class Change {
        long index;
        private boolean isEvicted;
    }

    private final NavigableMap<String, Change> changesById = new TreeMap<>();
    private final int capacity;
    private long startIndex;
    private long lastIndex;
    private long appliedIndex;

    /** @param appliedIndex the store reflects every change through this index */
    ChangedDocuments(int shardCount, long appliedIndex) {
        this.capacity = Math.max(MIN_SHARD_CAPACITY, Math.min(MAX_SHARD_CAPACITY, CLUSTER_CAPACITY / shardCount));
        this.appliedIndex = appliedIndex;
        this.startIndex = appliedIndex + 1;
    }

    void recordChange(DocumentLog document, long index) {
        Change change = document.recentChange;
        if (change == null || change.isEvicted) {
            change = changesById.computeIfAbsent(document.getDocumentId(), documentId -> new Change());
            document.recentChange = change;
        }
        change.index = index;
        lastIndex = index;
    }

    /** Over the capacity, evicts the changes that were applied before this apply. */
    void handleApply(long newAppliedIndex) {
        if (changesById.size() > capacity) {
            changesById.values().removeIf(change -> {
                change.isEvicted = change.index <= appliedIndex;
                return change.isEvicted;
            });
            startIndex = appliedIndex + 1;
        }
        appliedIndex = Math.max(appliedIndex, newAppliedIndex);
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns whether every change from {@code minIndex} on is present. */
    boolean isCompleteFrom(long minIndex) {
        return minIndex >= startIndex;
    }

    /** Visits the changes from {@code minIndex} on in ID order, until {@code visitor} returns false. */
    void visitChanges(String prefix, String afterId, long minIndex, BiPredicate<String, Change> visitor) {
        if (lastIndex < minIndex) {
            return;
        }
        var candidates = afterId.compareTo(prefix) >= 0
                ? changesById.tailMap(afterId, false)
                : changesById.tailMap(prefix, true);
        for (Map.Entry<String, Change> entry : candidates.entrySet()) {
            if (!entry.getKey().startsWith(prefix)
                    || (entry.getValue().index >= minIndex && !visitor.test(entry.getKey(), entry.getValue()))) {
                return;
            }
        }
    }
}
