package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.GatewayMetrics;
import java.util.LinkedHashSet;
import java.util.Set;

/** Bounds the snapshots of all documents together: loads wait while too many are in flight or in memory. */
final class SnapshotBudget {
    private static final int MAX_CONCURRENT_LOADS = 64;

    private final long maxBytes;
    private final GatewayMetrics metrics;
    private final Set<SnapshotLoader> waitingLoaders = new LinkedHashSet<>();
    private long usedBytes;
    private int loadCount;

    SnapshotBudget(long maxBytes, GatewayMetrics metrics) {
        this.maxBytes = maxBytes;
        this.metrics = metrics;
    }

    /** Half of the budget is reserved for transfers, so that caching never delays a load. */
    boolean hasRoomToCache() {
        return usedBytes < maxBytes / 2;
    }

    void requestLoad(SnapshotLoader loader) {
        waitingLoaders.add(loader);
        startLoads();
    }

    void cancelLoad(SnapshotLoader loader) {
        waitingLoaders.remove(loader);
    }

    void finishLoad() {
        loadCount--;
        startLoads();
    }

    void addBytes(int byteCount) {
        usedBytes += byteCount;
        metrics.snapshotCacheBytes.add(byteCount);
        startLoads();
    }

    private void startLoads() {
        while (!waitingLoaders.isEmpty() && loadCount < MAX_CONCURRENT_LOADS && usedBytes < maxBytes) {
            SnapshotLoader loader = waitingLoaders.iterator().next();
            waitingLoaders.remove(loader);
            loadCount++;
            loader.startLoad();
        }
    }
}
