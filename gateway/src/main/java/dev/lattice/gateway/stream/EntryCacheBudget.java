package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.GatewayMetrics;
import java.util.LinkedHashSet;
import java.util.Set;

/** Bounds the entry caches of all documents together, by evicting the oldest segments. */
final class EntryCacheBudget {
    private final long maxBytes;
    private final GatewayMetrics metrics;
    private final Set<EntrySegment> segments = new LinkedHashSet<>();
    private long usedBytes;

    EntryCacheBudget(long maxBytes, GatewayMetrics metrics) {
        this.maxBytes = maxBytes;
        this.metrics = metrics;
    }

    /** Call this before an insertion, not after it, so that readers always get to see what was inserted. */
    void evictExcess() {
        while (usedBytes > maxBytes) {
            EntrySegment oldest = segments.iterator().next();
            oldest.cache.removeSegment(oldest);
        }
    }

    void addSegment(EntrySegment segment) {
        segments.add(segment);
        addBytes(segment.getRetainedBytes());
    }

    void removeSegment(EntrySegment segment) {
        segments.remove(segment);
        addBytes(-segment.getRetainedBytes());
    }

    void addBytes(int byteCount) {
        if (byteCount != 0) {
            usedBytes += byteCount;
            metrics.entryCacheBytes.add(byteCount);
        }
    }
}
