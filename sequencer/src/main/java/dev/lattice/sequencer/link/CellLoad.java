package dev.lattice.sequencer.link;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds the sequencers whose shards their cell has no capacity to take over. A busy cell can spare a third of its nodes.
 * Those that are lost or degraded count toward that third, and so do those that have not regained most of their shards.
 * See journal/short-cells.md.
 */
final class CellLoad {
    private static final int SPARE_SHARE_DIVISOR = 3;

    /** A node that owns less than this share of the mean count has left the rest to its peers. */
    private static final double MIN_OWNED_SHARE = 2.0 / 3;

    /** A node stays required this long. Its peer's last shards return in that time, and the reports of its delay expire. */
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MAX_SAMPLE_NANOS = 2 * SAMPLE_INTERVAL_NANOS;

    /** The time constant of the mean rate. It spans the pause of a takeover. */
    private static final long AVERAGING_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A sample counts as at most this multiple of the busy rate, since a catch-up commits minutes of entries at once. */
    private static final int MAX_SAMPLE_MULTIPLE = 4;

    private final int busyEntriesPerSecond;
    private final LongSupplier countCommittedEntries;
    private final Supplier<Map<String, Integer>> countOwnedShards;
    private final Map<String, Long> lastRequiredNanos = new HashMap<>();
    private long sampleNanos;
    private long sampleEntryCount;
    private double entriesPerSecond;

    /**
     * Starts with an idle cell.
     *
     * @param countCommittedEntries returns the sum of the commit indexes of this node's replicas
     * @param countOwnedShards returns how many shards each node of the cell owns, for all that hold a replica
     */
    CellLoad(
            long nowNanos,
            int busyEntriesPerSecond,
            LongSupplier countCommittedEntries,
            Supplier<Map<String, Integer>> countOwnedShards) {
        this.busyEntriesPerSecond = busyEntriesPerSecond;
        this.countCommittedEntries = countCommittedEntries;
        this.countOwnedShards = countOwnedShards;
        sampleNanos = nowNanos;
        sampleEntryCount = countCommittedEntries.getAsLong();
    }

    /** Returns the nodes that the cell cannot spare. {@code workingIds} are live and not degraded. */
    Set<String> findRequiredNodes(long nowNanos, Collection<String> workingIds) {
        updateRate(nowNanos, workingIds.size() > 1);
        if (entriesPerSecond >= busyEntriesPerSecond) {
            listNodesWithoutSpare(workingIds).forEach(nodeId -> lastRequiredNanos.put(nodeId, nowNanos));
        }
        lastRequiredNanos.values().removeIf(requiredNanos -> nowNanos - requiredNanos >= HOLD_NANOS);
        return Set.copyOf(lastRequiredNanos.keySet());
    }

    private List<String> listNodesWithoutSpare(Collection<String> workingIds) {
        Map<String, Integer> shardCounts = countOwnedShards.get();
        int minShardCount = (int) (MIN_OWNED_SHARE
                * shardCounts.values().stream()
                        .mapToInt(count -> count)
                        .average()
                        .orElse(0));
        Set<String> absentIds = shardCounts.entrySet().stream()
                .filter(node -> !workingIds.contains(node.getKey()) || node.getValue() < minShardCount)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        int spareCount = Math.max(1, shardCounts.size() / SPARE_SHARE_DIVISOR);
        return shardCounts.keySet().stream()
                .filter(nodeId -> absentIds.size() - (absentIds.contains(nodeId) ? 1 : 0) >= spareCount)
                .toList();
    }

    private void updateRate(long nowNanos, boolean hasPeer) {
        long elapsedNanos = nowNanos - sampleNanos;
        if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
            return;
        }
        long entryCount = countCommittedEntries.getAsLong();
        double sampleRate = Math.min(
                (double) MAX_SAMPLE_MULTIPLE * busyEntriesPerSecond,
                (double) Math.max(0, entryCount - sampleEntryCount) * TimeUnit.SECONDS.toNanos(1) / elapsedNanos);
        // A node that is cut off or was paused has missed the commits, and must return with the same verdict as its
        // peers.
        if (hasPeer && elapsedNanos <= MAX_SAMPLE_NANOS) {
            entriesPerSecond += (sampleRate - entriesPerSecond) * elapsedNanos / AVERAGING_NANOS;
        }
        sampleNanos = nowNanos;
        sampleEntryCount = entryCount;
    }
}
