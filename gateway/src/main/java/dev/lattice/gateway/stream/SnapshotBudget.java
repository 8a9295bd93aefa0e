package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.GatewayMetrics;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the snapshots of all documents together. A snapshot's size is unknown until it arrives, so one that does not fit
 * is dropped, and loaded again once there is room for it.
 */
final class SnapshotBudget {
    private static final int MAX_CONCURRENT_LOADS = 64;

    /** Up to this size a snapshot may use twice the budget, so that slow readers of large ones cannot block every open. */
    private static final int SMALL_SNAPSHOT_BYTES = 1 << 20;

    private final long maxBytes;
    private final GatewayMetrics metrics;

    // Both map a waiting loader to the size of its previous snapshot, or to 0 before its first.
    private final Map<SnapshotLoader, Integer> smallLoads = new LinkedHashMap<>();
    private final Map<SnapshotLoader, Integer> largeLoads = new LinkedHashMap<>();
    private long usedBytes;
    private long loadingBytes;
    private int loadCount;

    SnapshotBudget(long maxBytes, GatewayMetrics metrics) {
        this.maxBytes = maxBytes;
        this.metrics = metrics;
    }

    /** Half of the budget is reserved for transfers, so that caching never delays a load. */
    boolean hasRoomToCache() {
        return usedBytes < maxBytes / 2;
    }

    /** Half of the loads are reserved for open subscriptions, because a prefetch may wait for an owner that has failed. */
    boolean hasRoomToPrefetch() {
        return loadCount < MAX_CONCURRENT_LOADS / 2 && usedBytes + loadingBytes < maxBytes / 2;
    }

    /** Returns whether a snapshot may be retained. It may exceed the limit by its own size, so that any size can fit. */
    boolean hasRoomToSend(int byteCount) {
        return usedBytes < getLimitBytes(byteCount);
    }

    /** Calls {@link SnapshotLoader#startLoad}, possibly before returning. */
    void requestLoad(SnapshotLoader loader, int expectedBytes) {
        (expectedBytes <= SMALL_SNAPSHOT_BYTES ? smallLoads : largeLoads).put(loader, expectedBytes);
        startLoads();
    }

    void cancelLoad(SnapshotLoader loader) {
        smallLoads.remove(loader);
        largeLoads.remove(loader);
    }

    void finishLoad(int expectedBytes) {
        loadCount--;
        loadingBytes -= expectedBytes;
        startLoads();
    }

    void addBytes(int byteCount) {
        usedBytes += byteCount;
        metrics.snapshotCacheBytes.add(byteCount);
        startLoads();
    }

    private void startLoads() {
        startLoads(largeLoads);
        startLoads(smallLoads);
    }

    private void startLoads(Map<SnapshotLoader, Integer> waitingLoads) {
        while (!waitingLoads.isEmpty() && loadCount < MAX_CONCURRENT_LOADS) {
            SnapshotLoader loader = waitingLoads.keySet().iterator().next();
            int expectedBytes = waitingLoads.getOrDefault(loader, 0);
            if (usedBytes + loadingBytes >= getLimitBytes(expectedBytes)) {
                return;
            }
            waitingLoads.remove(loader);
            loadCount++;
            loadingBytes += expectedBytes;
            loader.startLoad();
        }
    }

    private long getLimitBytes(int byteCount) {
        return byteCount <= SMALL_SNAPSHOT_BYTES ? 2 * maxBytes : maxBytes;
    }
}
