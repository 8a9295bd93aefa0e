package dev.lattice.runtime.health;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * One observer's opinion of which nodes of a group are slow. Latencies are compared within the group, so an observer
 * that is slow itself, or an overload of the whole group, yields no outlier. {@link DegradedNodes} combines the opinions.
 * See journal/degraded-nodes.md.
 */
public final class OutlierDetector {
    /** The latency of a node from which nothing has arrived for {@link #SILENCE_NANOS}. */
    public static final long SILENT = Long.MAX_VALUE;

    /** As long as a lease. Callers count silence in ticks, so that their own pauses do not add to it. */
    public static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** Half of the promised latency of an edit. */
    static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    static final int MEDIAN_MULTIPLE = 3;

    /** One stall stays in a {@link LatencyMeter} for its window, and makes an outlier only if it counts as silence. */
    static final long PERSISTENCE_NANOS = SILENCE_NANOS + LatencyMeter.WINDOW_NANOS;

    private static final long MAX_UPDATE_GAP_NANOS = LatencyMeter.WINDOW_NANOS / 2;

    private Map<String, Long> slowSinceNanos = Map.of();
    private long lastUpdateNanos;

    /**
     * Returns the outliers, in the order of {@code latencyNanosByNode}. Call it several times a second.
     *
     * @param latencyNanosByNode the measured nodes of one group, which have one role
     */
    public List<String> updateOutliers(long nowNanos, Map<String, Long> latencyNanosByNode) {
        // An observer that has stalled cannot tell how long a node was slow.
        Map<String, Long> previous = nowNanos - lastUpdateNanos > MAX_UPDATE_GAP_NANOS ? Map.of() : slowSinceNanos;
        lastUpdateNanos = nowNanos;
        slowSinceNanos = new HashMap<>();
        long[] latencies = latencyNanosByNode.values().stream()
                .mapToLong(Long::longValue)
                .filter(latencyNanos -> latencyNanos != SILENT)
                .sorted()
                .toArray();
        if (latencies.length == 0) {
            return List.of();
        }
        long medianNanos = latencies[(latencies.length - 1) / 2];
        long thresholdNanos = latencies[0] >= SLOW_NANOS ? SILENT : Math.max(SLOW_NANOS, MEDIAN_MULTIPLE * medianNanos);
        var outliers = new ArrayList<String>();
        latencyNanosByNode.forEach((nodeId, latencyNanos) -> {
            if (latencyNanos >= thresholdNanos) {
                long sinceNanos = previous.getOrDefault(nodeId, nowNanos);
                slowSinceNanos.put(nodeId, sinceNanos);
                if (latencyNanos == SILENT || nowNanos - sinceNanos >= PERSISTENCE_NANOS) {
                    outliers.add(nodeId);
                }
            }
        });
        return outliers;
    }
}
