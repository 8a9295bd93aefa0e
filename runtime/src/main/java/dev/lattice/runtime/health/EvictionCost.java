package dev.lattice.runtime.health;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The delay that taking over a node's work has recently caused in a cell. A node that becomes an outlier just after a
 * takeover is probably overloaded by it, and evicting that node too would pass more load to the next. So an eviction needs
 * twice the delay that the last takeovers caused. See journal/eviction-cost.md.
 */
final class EvictionCost {
    /** An outlier needs three slow seconds, so one that is reported this soon after a takeover was slow before it. */
    private static final long COINCIDENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A node that a takeover overloads is an outlier within this time. */
    private static final long ATTRIBUTION_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** A report averages the delay over this time, so it can rise until this long after its cause began. */
    private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(6);

    private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** The delay with which a silent node is reported. It is no sign of overload, and always justifies an eviction. */
    private static final long SILENT_MILLIS = TimeUnit.NANOSECONDS.toMillis(OutlierDetector.SILENCE_NANOS);

    private static final long SLOW_MILLIS = TimeUnit.NANOSECONDS.toMillis(OutlierDetector.SLOW_NANOS);

    private final Set<String> previouslySlowIds = new HashSet<>();
    private final Set<String> overloadedIds = new HashSet<>();
    private long takeoverNanos = Long.MIN_VALUE / 2;
    private long peakMillis;
    private long peakNanos;

    /** Records that a node has been evicted or lost, so that its peers take over its work. {@code outlierIds} are slow already. */
    void recordTakeover(long nowNanos, Collection<String> outlierIds) {
        takeoverNanos = nowNanos;
        previouslySlowIds.clear();
        previouslySlowIds.addAll(outlierIds);
        overloadedIds.clear();
    }

    /**
     * Attributes the delays of new outliers to the latest takeover.
     *
     * @param workingIds the live nodes that are not degraded
     * @param alternatingIds the recently evicted nodes that would displace another, whose earlier slowness is no excuse
     * @param delayMillisByOutlier the outliers according to most observers
     * @param reports the outliers according to each observer
     */
    void recordOutliers(
            long nowNanos,
            Set<String> workingIds,
            Set<String> alternatingIds,
            Map<String, Long> delayMillisByOutlier,
            Collection<Map<String, Long>> reports) {
        long elapsedNanos = nowNanos - takeoverNanos;
        if (elapsedNanos <= COINCIDENCE_NANOS) {
            previouslySlowIds.addAll(delayMillisByOutlier.keySet());
            reports.forEach(report -> report.forEach((nodeId, delayMillis) -> {
                if (delayMillis >= SLOW_MILLIS) {
                    previouslySlowIds.add(nodeId);
                }
            }));
        }
        if (elapsedNanos <= ATTRIBUTION_NANOS + REPORT_NANOS) {
            delayMillisByOutlier.forEach((nodeId, delayMillis) -> {
                if (elapsedNanos <= ATTRIBUTION_NANOS
                        && workingIds.contains(nodeId)
                        && (alternatingIds.contains(nodeId) || !previouslySlowIds.contains(nodeId))) {
                    overloadedIds.add(nodeId);
                }
                if (overloadedIds.contains(nodeId)
                        && delayMillis < SILENT_MILLIS
                        && delayMillis >= computeMillis(nowNanos)) {
                    peakMillis = delayMillis;
                    peakNanos = nowNanos;
                }
            });
        }
    }

    /** Returns whether a node with {@code delayMillis} is slow enough to be evicted. */
    boolean isExceededBy(long nowNanos, long delayMillis) {
        return delayMillis >= Math.min(SILENT_MILLIS, 2 * computeMillis(nowNanos));
    }

    private long computeMillis(long nowNanos) {
        return peakMillis >> Math.min(Long.SIZE - 1, Math.max(0, nowNanos - peakNanos) / HALF_LIFE_NANOS);
    }
}
