package dev.lattice.runtime.health;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The nodes of one role and cell that should lose their work: those that most observers report as outliers, each until a
 * probation has passed without such reports. At most a third are degraded, and these are the worst ones now. Every member
 * computes this from the same reports.
 */
final class DegradedNodes {
    static final long FIRST_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The probation doubles each time, up to this. */
    static final long MAX_PROBATION_NANOS = 128 * FIRST_PROBATION_NANOS;

    /** A node that works this long after its probation has had its full load again, and starts from the first probation. */
    private static final long HISTORY_NANOS = TimeUnit.MINUTES.toNanos(2);

    private static final int MAX_SHARE_DIVISOR = 3;

    /** After an eviction, the others take over its clients or shards for about this long, which can make them outliers. */
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** An outlier needs three slow seconds, so one that is reported this soon after an eviction was slow before it. */
    private static final long COINCIDENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A node's latest eviction. {@code lastReportNanos} is when it was last an outlier during that. */
    private record Eviction(long startNanos, long lastReportNanos, long probationNanos) {
        long getEndNanos() {
            return lastReportNanos + probationNanos;
        }

        /** Returns whether the node recovered as soon as it had lost its work. Reports last 6 s longer than their cause. */
        boolean suggestsOverload() {
            return lastReportNanos - startNanos < 2 * FIRST_PROBATION_NANOS;
        }
    }

    private final Map<String, Eviction> evictions = new HashMap<>();
    private Map<String, Long> delayMillisByOutlier = Map.of();
    private List<String> nodeIds = List.of();

    /** The nodes that any observer has reported at about {@link #settlingStartNanos}. */
    private final Set<String> suspectIds = new HashSet<>();

    private long settlingStartNanos = Long.MIN_VALUE / 2;

    /** Returns the degraded nodes, in the order of their IDs. */
    List<String> listNodeIds() {
        return nodeIds;
    }

    /**
     * Reassesses the cell.
     *
     * @param memberIds the cell's live nodes, which take each other's work
     * @param hasForeignPeer whether another cell has a healthy node, which can take the work of a cell's only node
     * @param reports the outliers and their delays, according to each observer that has a vote
     * @param slowLinkEnds the nodes behind a slow link, with their ranks, which count as outliers while there is no other
     */
    void updateNodes(
            long nowNanos,
            Collection<String> memberIds,
            boolean hasForeignPeer,
            Collection<Map<String, Long>> reports,
            Map<String, Long> slowLinkEnds) {
        evictions.values().removeIf(eviction -> nowNanos - eviction.getEndNanos() > HISTORY_NANOS);
        delayMillisByOutlier = findMajorityOutliers(memberIds, reports);
        if (delayMillisByOutlier.isEmpty()) {
            delayMillisByOutlier = new TreeMap<>(slowLinkEnds);
            delayMillisByOutlier.keySet().retainAll(memberIds);
        }
        if (nowNanos - settlingStartNanos <= COINCIDENCE_NANOS) {
            reports.forEach(report -> suspectIds.addAll(report.keySet()));
            suspectIds.addAll(delayMillisByOutlier.keySet());
        }
        boolean isSettling = nowNanos - settlingStartNanos < SETTLING_NANOS;
        boolean hasHealthyPeer =
                memberIds.size() == 1 ? hasForeignPeer : delayMillisByOutlier.size() < memberIds.size();
        List<String> degradedIds = Stream.concat(
                        nodeIds.stream()
                                .filter(nodeId -> memberIds.contains(nodeId) && isOnProbation(nodeId, nowNanos)),
                        delayMillisByOutlier.keySet().stream())
                .distinct()
                .sorted(Comparator.comparingLong(nodeId -> -computePriority(nodeId, nowNanos)))
                .limit(hasHealthyPeer ? computeCap(memberIds.size(), isSettling) : 0)
                .sorted()
                .toList();
        degradedIds.stream()
                .filter(delayMillisByOutlier::containsKey)
                .forEach(nodeId -> restartProbation(nodeId, nowNanos));
        if (!isSettling && !nodeIds.containsAll(degradedIds)) {
            settlingStartNanos = nowNanos;
            suspectIds.clear();
        }
        nodeIds = degradedIds;
    }

    /** While an eviction settles, a node that has become slow since can replace a degraded one, but adds to none. */
    private long computeCap(int memberCount, boolean isSettling) {
        long cap = memberCount / MAX_SHARE_DIVISOR;
        if (isSettling) {
            long suspectCount = delayMillisByOutlier.keySet().stream()
                    .filter(nodeId -> suspectIds.contains(nodeId) && !nodeIds.contains(nodeId))
                    .count();
            cap = Math.min(cap, nodeIds.size() + suspectCount);
        }
        return Math.max(1, cap);
    }

    private static Map<String, Long> findMajorityOutliers(
            Collection<String> memberIds, Collection<Map<String, Long>> reports) {
        var delays = new TreeMap<String, Long>();
        for (Map<String, Long> report : reports) {
            for (String nodeId : report.keySet()) {
                delays.computeIfAbsent(
                        nodeId,
                        key -> Medians.findLowerMedian(
                                reports.stream().mapToLong(other -> other.getOrDefault(key, 0L))));
            }
        }
        delays.entrySet().removeIf(entry -> entry.getValue() == 0 || !memberIds.contains(entry.getKey()));
        return delays;
    }

    /**
     * Ranks the candidates for the cap. A degraded node yields only to one with twice its delay, so that two slow nodes do
     * not alternate. A load that overwhelms any node would circulate, so a node that it has passed through displaces
     * nobody until its own probation would have ended.
     */
    private long computePriority(String nodeId, long nowNanos) {
        long delayMillis = delayMillisByOutlier.getOrDefault(nodeId, 0L);
        if (nodeIds.contains(nodeId)) {
            return 2 * delayMillis;
        }
        Eviction previous = evictions.get(nodeId);
        return previous != null && previous.suggestsOverload() && nowNanos < previous.getEndNanos() ? -1 : delayMillis;
    }

    private boolean isOnProbation(String nodeId, long nowNanos) {
        Eviction eviction = evictions.get(nodeId);
        return eviction != null && nowNanos < eviction.getEndNanos();
    }

    private void restartProbation(String nodeId, long nowNanos) {
        Eviction previous = evictions.get(nodeId);
        Eviction current;
        if (previous == null) {
            current = new Eviction(nowNanos, nowNanos, FIRST_PROBATION_NANOS);
        } else if (nodeIds.contains(nodeId)) {
            current = new Eviction(previous.startNanos(), nowNanos, previous.probationNanos());
        } else {
            current = new Eviction(nowNanos, nowNanos, Math.min(MAX_PROBATION_NANOS, 2 * previous.probationNanos()));
        }
        evictions.put(nodeId, current);
    }
}
