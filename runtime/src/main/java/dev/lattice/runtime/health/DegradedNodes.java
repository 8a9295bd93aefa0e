package dev.lattice.runtime.health;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * The nodes of a group that should lose their work: those that most observers report as outliers, each until a probation
 * has passed without such reports. Every member of the group computes this from the same reports.
 */
public final class DegradedNodes {
    static final long FIRST_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The probation doubles each time, up to this. */
    static final long MAX_PROBATION_NANOS = 64 * FIRST_PROBATION_NANOS;

    /** A node that works this long after its probation has had its full load again, and starts from the first probation. */
    private static final long HISTORY_NANOS = TimeUnit.MINUTES.toNanos(2);

    private static final int MAX_SHARE_DIVISOR = 3;

    private record Probation(long lengthNanos, long endNanos) {}

    private final Map<String, Probation> probations = new HashMap<>();

    /** In the order in which they were degraded. */
    private Set<String> nodeIds = Set.of();

    public boolean contains(String nodeId) {
        return nodeIds.contains(nodeId);
    }

    public List<String> listNodeIds() {
        return List.copyOf(new TreeSet<>(nodeIds));
    }

    /**
     * Reassesses the group, and returns whether the set of degraded nodes changed.
     *
     * @param cellsByNode the live nodes of one role. Those of one cell take each other's work.
     * @param reports the latest outliers according to each live observer
     */
    public boolean updateNodes(
            long nowNanos, Map<String, String> cellsByNode, Collection<? extends Collection<String>> reports) {
        Set<String> group = cellsByNode.keySet();
        probations.values().removeIf(probation -> nowNanos - probation.endNanos() > HISTORY_NANOS);
        Set<String> outliers = findMajorityOutliers(group, reports);
        // Nodes that are out stay ahead of new outliers. Load that overwhelms any node would otherwise circulate.
        var candidates = new LinkedHashSet<>(nodeIds);
        candidates.removeIf(
                nodeId -> !group.contains(nodeId) || !(outliers.contains(nodeId) || isOnProbation(nodeId, nowNanos)));
        candidates.addAll(outliers);
        var degraded = new LinkedHashSet<String>();
        for (String cell : candidates.stream().map(cellsByNode::get).distinct().toList()) {
            List<String> cellCandidates = candidates.stream()
                    .filter(nodeId -> cell.equals(cellsByNode.get(nodeId)))
                    .toList();
            int cellSize = Collections.frequency(cellsByNode.values(), cell);
            // The peers of a cell's only node are in the other cells.
            boolean hasHealthyPeer =
                    cellSize == 1 ? candidates.size() < group.size() : cellCandidates.size() < cellSize;
            int maxCount = hasHealthyPeer ? Math.max(1, cellSize / MAX_SHARE_DIVISOR) : 0;
            cellCandidates.stream().limit(maxCount).forEach(degraded::add);
        }
        for (String nodeId : degraded) {
            if (outliers.contains(nodeId)) {
                restartProbation(nodeId, nowNanos);
            }
        }
        boolean changed = !degraded.equals(nodeIds);
        nodeIds = degraded;
        return changed;
    }

    private static Set<String> findMajorityOutliers(
            Set<String> group, Collection<? extends Collection<String>> reports) {
        var reportCounts = new TreeMap<String, Integer>();
        reports.forEach(report -> report.forEach(nodeId -> reportCounts.merge(nodeId, 1, Integer::sum)));
        reportCounts
                .entrySet()
                .removeIf(entry -> !group.contains(entry.getKey()) || 2 * entry.getValue() <= reports.size());
        return reportCounts.keySet();
    }

    private boolean isOnProbation(String nodeId, long nowNanos) {
        Probation probation = probations.get(nodeId);
        return probation != null && nowNanos < probation.endNanos();
    }

    private void restartProbation(String nodeId, long nowNanos) {
        Probation previous = probations.get(nodeId);
        long lengthNanos = previous == null
                ? FIRST_PROBATION_NANOS
                : Math.min(MAX_PROBATION_NANOS, (nodeIds.contains(nodeId) ? 1 : 2) * previous.lengthNanos());
        probations.put(nodeId, new Probation(lengthNanos, nowNanos + lengthNanos));
    }
}
