package dev.lattice.runtime.health;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * One observer's opinion of which nodes of a group are slow. A node becomes an <em>outlier</em> when it has slow samples
 * in three separate seconds of the window, and since the first of these has had three times the delay of its median peer.
 * It stays one until half a window has no slow sample. So one stall, an observer that is slow itself, or an overload of
 * the whole group yields no outlier. {@link DegradedNodes} combines the opinions. See journal/judging-nodes.md.
 */
public final class OutlierDetector {
    /** The latency of a node from which nothing has arrived for {@link #SILENCE_NANOS}. It keeps its history. */
    public static final long SILENT = Long.MAX_VALUE;

    /** As long as a lease. Callers count silence in ticks, so that their own pauses do not add to it. */
    public static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** Half of the promised latency of an edit. */
    static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A stall of 250 ms then delays some probe by more than {@link #SLOW_NANOS}, wherever it begins. */
    static final int SAMPLES_PER_SECOND = 8;

    public static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / SAMPLES_PER_SECOND;

    private static final int MEDIAN_MULTIPLE = 3;

    private static final int MIN_SLOW_SECOND_COUNT = 3;

    /** Holds three stalls that are 5 s apart. */
    private static final int WINDOW_SAMPLE_COUNT = 12 * SAMPLES_PER_SECOND;

    /** The samples of one node, in a ring that all nodes of the group index alike. */
    private final class History {
        /** The latency of each sample that reached {@link #SLOW_NANOS}, or 0. */
        final long[] delayNanos = new long[WINDOW_SAMPLE_COUNT];

        /** Whether the sample was also far above the group's. */
        final boolean[] isSlow = new boolean[WINDOW_SAMPLE_COUNT];

        boolean isOutlier;

        void clearLatestSamples(long count) {
            for (int age = 0; age < Math.min(count, WINDOW_SAMPLE_COUNT); age++) {
                delayNanos[getIndex(age)] = 0;
                isSlow[getIndex(age)] = false;
            }
        }

        long sumDelays(int sampleCount, boolean slowOnly) {
            long sumNanos = 0;
            for (int age = 0; age < sampleCount; age++) {
                sumNanos += !slowOnly || isSlow[getIndex(age)] ? delayNanos[getIndex(age)] : 0;
            }
            return sumNanos;
        }

        /** Returns how many of the latest samples hold {@link #MIN_SLOW_SECOND_COUNT} slow ones of separate seconds and probes, or 0. */
        int measureSlowSpan() {
            int slowSecondCount = 0;
            for (int age = 0; age < WINDOW_SAMPLE_COUNT; age += isSlow[getIndex(age)] ? countCoveredSamples(age) : 1) {
                if (isSlow[getIndex(age)] && ++slowSecondCount == MIN_SLOW_SECOND_COUNT) {
                    return age + 1;
                }
            }
            return 0;
        }

        /** Every sample during one stall shows the same unanswered probe, so the stall counts once, however long it is. */
        private int countCoveredSamples(int age) {
            long stallSampleCount = Math.min(WINDOW_SAMPLE_COUNT, delayNanos[getIndex(age)] / SAMPLE_INTERVAL_NANOS);
            return Math.max(SAMPLES_PER_SECOND, (int) stallSampleCount + 1);
        }
    }

    private final Map<String, History> histories = new HashMap<>();
    private long sampleNumber;

    /**
     * Adds one sample for each node, every {@link #SAMPLE_INTERVAL_NANOS}, and returns the outliers with their mean recent
     * delay in milliseconds. It stays below {@link #SILENCE_NANOS}, which is the report of a silent node.
     *
     * @param latencyNanosByNode the measured nodes of one group, which have one role
     * @param degradedIds nodes that are no standard for the others, because they are slow or have no load
     */
    public Map<String, Long> updateOutliers(
            long nowNanos, Map<String, Long> latencyNanosByNode, Collection<String> degradedIds) {
        advanceHistories(nowNanos, latencyNanosByNode.keySet());
        List<String> peerIds = selectPeers(latencyNanosByNode, degradedIds);
        // If every node is slow, the group is overloaded or the observer is slow, and a first eviction would not help.
        boolean isOverloaded = Collections.disjoint(degradedIds, latencyNanosByNode.keySet())
                && latencyNanosByNode.values().stream().allMatch(latencyNanos -> latencyNanos >= SLOW_NANOS);
        long thresholdNanos =
                MEDIAN_MULTIPLE * Medians.findLowerMedian(peerIds.stream().mapToLong(latencyNanosByNode::get));
        latencyNanosByNode.forEach((nodeId, latencyNanos) -> {
            History history = getHistory(nodeId);
            if (latencyNanos == SILENT) {
                // An outage counts as one slow second, so that its node is not an outlier again when it returns.
                history.clearLatestSamples(SAMPLES_PER_SECOND);
            } else if (latencyNanos >= SLOW_NANOS) {
                history.delayNanos[getIndex(0)] = latencyNanos;
                history.isSlow[getIndex(0)] = !isOverloaded && latencyNanos >= thresholdNanos;
            }
        });
        var outliers = new TreeMap<String, Long>();
        histories.forEach((nodeId, history) -> {
            long meanDelayNanos = history.sumDelays(WINDOW_SAMPLE_COUNT / 2, true) / (WINDOW_SAMPLE_COUNT / 2);
            history.isOutlier = meanDelayNanos > 0 && (history.isOutlier || exceedsPeers(history, peerIds));
            if (history.isOutlier) {
                outliers.put(nodeId, TimeUnit.NANOSECONDS.toMillis(Math.min(meanDelayNanos, SILENCE_NANOS - 1)));
            }
        });
        return outliers;
    }

    private void advanceHistories(long nowNanos, Collection<String> nodeIds) {
        long previousNumber = sampleNumber;
        sampleNumber = Math.floorDiv(nowNanos, SAMPLE_INTERVAL_NANOS);
        histories.keySet().retainAll(nodeIds);
        histories.values().forEach(history -> history.clearLatestSamples(sampleNumber - previousNumber));
    }

    /** Returns the nodes that set the standard. The only node with work is compared with the degraded ones. */
    private static List<String> selectPeers(Map<String, Long> latencyNanosByNode, Collection<String> degradedIds) {
        List<String> responsiveIds = latencyNanosByNode.entrySet().stream()
                .filter(entry -> entry.getValue() != SILENT)
                .map(Map.Entry::getKey)
                .toList();
        List<String> workingIds = responsiveIds.stream()
                .filter(nodeId -> !degradedIds.contains(nodeId))
                .toList();
        return workingIds.size() > 1 ? workingIds : responsiveIds;
    }

    private boolean exceedsPeers(History history, List<String> peerIds) {
        int sampleCount = history.measureSlowSpan();
        if (sampleCount == 0) {
            return false;
        }
        long peerDelayNanos = Medians.findLowerMedian(
                peerIds.stream().mapToLong(peerId -> getHistory(peerId).sumDelays(sampleCount, false)));
        return history.sumDelays(sampleCount, true) >= MEDIAN_MULTIPLE * peerDelayNanos;
    }

    private History getHistory(String nodeId) {
        return histories.computeIfAbsent(nodeId, unused -> new History());
    }

    private int getIndex(int age) {
        return Math.floorMod(sampleNumber - age, WINDOW_SAMPLE_COUNT);
    }
}
