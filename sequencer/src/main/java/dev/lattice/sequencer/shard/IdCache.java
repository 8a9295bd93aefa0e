package dev.lattice.sequencer.shard;

import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.store.PackedIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The IDs of each served shard, on a node with so many shards that a seek in each would make a listing slow. The first
 * listing starts to load them, one shard at a time. A shard without them is read from the store.
 */
final class IdCache {
    /** A seek takes about 65 µs. */
    private static final int MIN_SHARD_COUNT = 256;

    private static final int MAX_BYTES = 64 << 20;

    /** One shard's part of the cache. */
    static final class ShardIds {
        private @Nullable PackedIds ids;
        private @Nullable List<String> idsAddedWhileLoading;
        private int maxBytes;

        @Nullable
        PackedIds findIds() {
            return ids;
        }

        void addId(String documentId) {
            if (idsAddedWhileLoading != null) {
                idsAddedWhileLoading.add(documentId);
            } else if (ids != null) {
                ids = ids.getByteCount() < maxBytes ? ids.withId(documentId) : null;
            }
        }
    }

    private final ServedShards node;
    private final ArrayDeque<ServedShard> waitingShards = new ArrayDeque<>();

    IdCache(ServedShards node) {
        this.node = node;
    }

    /** Queues those of a listing's {@code shards} whose load was not attempted in their epoch. */
    void loadShards(List<ServedShard> shards) {
        if (shards.size() < MIN_SHARD_COUNT || !waitingShards.isEmpty()) {
            return;
        }
        for (ServedShard shard : shards) {
            if (shard.cachedIds.maxBytes == 0) {
                shard.cachedIds.maxBytes = MAX_BYTES / shards.size();
                waitingShards.add(shard);
            }
        }
        loadNextShard();
    }

    private void loadNextShard() {
        ServedShard shard = waitingShards.peek();
        if (shard == null) {
            return;
        }
        List<String> addedIds = new ArrayList<>();
        shard.recentChanges.visitChanges("", "", 0, (documentId, change) -> addedIds.add(documentId));
        shard.cachedIds.idsAddedWhileLoading = addedIds;
        int maxBytes = shard.cachedIds.maxBytes;
        node.getTaskQueue(TaskClass.IDLE_LOOKUP)
                .addTask(
                        Job.createUnmetered(Job.NO_USER),
                        () -> {
                            try (KeyValueStore.Snapshot snapshot = node.store.openSnapshot()) {
                                return PackedIds.readShard(snapshot, shard.shard, maxBytes);
                            }
                        },
                        ids -> finishLoad(addedIds, ids.orElse(null)),
                        // The listing that reaches the damage reports it.
                        exception -> finishLoad(addedIds, null));
    }

    private void finishLoad(List<String> addedIds, @Nullable PackedIds storedIds) {
        ShardIds cached = waitingShards.remove().cachedIds;
        cached.idsAddedWhileLoading = null;
        cached.ids = storedIds;
        addedIds.forEach(cached::addId);
        loadNextShard();
    }
}
