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
 * probation has passed without such reports. At most a third are degraded, these are the worst ones now, and their delay
 * exceeds the {@link EvictionCost}. A node that the cell cannot spare is degraded only from a delay of
 * {@link #REQUIRED_NODE_MILLIS}. Every member computes this from the same reports.
 */
final class DegradedNodes {
    static final long FIRST_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The probation doubles with each eviction that follows the end of the previous probation, up to this. */
    static final long MAX_PROBATION_NANOS = 128 * FIRST_PROBATION_NANOS;

    /** A node that works this long after its probation has had its full load again, and starts from the first probation. */
    private static final long HISTORY_NANOS = TimeUnit.MINUTES.toNanos(2);

    private static final int MAX_SHARE_DIVISOR = 3;

    /** The least delay of a slow link. */
    private static final long SLOW_LINK_MILLIS = TimeUnit.NANOSECONDS.toMillis(OutlierDetector.SLOW_NANOS);

    /** The least delay of a required node. Load causes less, and pauses of 900 ms in every 930 cause about 850. */
    private static final long REQUIRED_NODE_MILLIS = 500;

    /** A node's latest eviction. {@code lastReportNanos} is when it was last an outlier during that. */
    private record Eviction(long lastReportNanos, long probationNanos) {
        long getEndNanos() {
            return lastReportNanos + probationNanos;
        }
    }

    private final Map<String, Eviction> evictions = new HashMap<>();
    private final EvictionCost cost = new EvictionCost();
    private Map<String, Long> delayMillisByOutlier = Map.of();
    private Set<String> workingIds = Set.of();
    private Set<String> requiredIds = Set.of();
    private List<String> nodeIds = List.of();

    /** Returns the degraded nodes, in the order of their IDs. */
    List<String> listNodeIds() {
        return nodeIds;
    }

    /** Sets the nodes whose work their peers have no capacity to take. Those that are already degraded remain so. */
    void setRequiredNodes(Set<String> newRequiredIds) {
        requiredIds = newRequiredIds;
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
        int maxCount = Math.max(1, memberIds.size() / MAX_SHARE_DIVISOR);
        Set<String> alternatingIds = nodeIds.size() < maxCount ? Set.of() : evictions.keySet();
        cost.recordOutliers(nowNanos, workingIds, alternatingIds, delayMillisByOutlier, reports);
        boolean hasMajorityOutlier = !delayMillisByOutlier.isEmpty();
        if (!hasMajorityOutlier) {
            delayMillisByOutlier = new TreeMap<>(slowLinkEnds);
            delayMillisByOutlier.keySet().retainAll(memberIds);
        }
        boolean hasHealthyPeer =
                memberIds.size() == 1 ? hasForeignPeer : delayMillisByOutlier.size() < memberIds.size();
        List<String> degradedIds = Stream.concat(
                        nodeIds.stream()
                                .filter(nodeId -> memberIds.contains(nodeId) && isOnProbation(nodeId, nowNanos)),
                        delayMillisByOutlier.keySet().stream())
                .distinct()
                .sorted(Comparator.comparingLong(nodeId -> -computePriority(nodeId)))
                .limit(hasHealthyPeer ? maxCount : 0)
                // This follows the cap, so that a node that its peer's work has overloaded returns that work.
                .filter(nodeId -> nodeIds.contains(nodeId)
                        || isEvictionJustified(
                                nowNanos,
                                nodeId,
                                hasMajorityOutlier ? delayMillisByOutlier.getOrDefault(nodeId, 0L) : SLOW_LINK_MILLIS))
                .sorted()
                .toList();
        degradedIds.stream()
                .filter(delayMillisByOutlier::containsKey)
                .forEach(nodeId -> restartProbation(nodeId, nowNanos));
        if (!nodeIds.containsAll(degradedIds) || !memberIds.containsAll(workingIds)) {
            cost.recordTakeover(nowNanos, delayMillisByOutlier.keySet());
        }
        nodeIds = degradedIds;
        workingIds = new HashSet<>(memberIds);
        nodeIds.forEach(workingIds::remove);
    }

    private boolean isEvictionJustified(long nowNanos, String nodeId, long delayMillis) {
        return cost.isExceededBy(nowNanos, delayMillis)
                && (delayMillis >= REQUIRED_NODE_MILLIS || !requiredIds.contains(nodeId));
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

    /** Ranks the candidates for the cap. A degraded node yields only to twice its delay, so that two slow nodes do not alternate. */
    private long computePriority(String nodeId) {
        return (nodeIds.contains(nodeId) ? 2 : 1) * delayMillisByOutlier.getOrDefault(nodeId, 0L);
    }

    private boolean isOnProbation(String nodeId, long nowNanos) {
        Eviction eviction = evictions.get(nodeId);
        return eviction != null && nowNanos < eviction.getEndNanos();
    }

    private void restartProbation(String nodeId, long nowNanos) {
        Eviction previous = evictions.get(nodeId);
        // A node that was displaced during its probation continues the same eviction.
        boolean isSameEviction = nodeIds.contains(nodeId) || isOnProbation(nodeId, nowNanos);
        long probationNanos = previous == null
                ? FIRST_PROBATION_NANOS
                : Math.min(MAX_PROBATION_NANOS, (isSameEviction ? 1 : 2) * previous.probationNanos());
        evictions.put(nodeId, new Eviction(nowNanos, probationNanos));
    }
}
