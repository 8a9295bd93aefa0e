package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.protocol.cluster.NodeRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Assigns each shard to the cell that should hold its replicas, by rendezvous hashing with a quota per cell. The result
 * depends only on how many sequencers each cell has, and not on which are running. See journal/cells.md.
 */
final class HomeCells {
    private record Choice(int shard, String cell, long score) {}

    private HomeCells() {}

    /**
     * Returns each shard's cell. All are "", which stands for any sequencer, while one of {@code activeNodes} has no
     * cell or no cell is large enough for a shard. A conversion therefore moves nothing before its last restart.
     */
    static List<String> assignShards(List<NodeRecord> activeNodes, int shardCount) {
        Map<String, Long> sizes = activeNodes.stream()
                .collect(Collectors.groupingBy(NodeRecord::cell, TreeMap::new, Collectors.counting()));
        var cells = new ArrayList<>(Collections.nCopies(shardCount, ""));
        if (sizes.containsKey("")) {
            return cells;
        }
        sizes.values().removeIf(size -> size < ClusterView.REPLICATION_FACTOR);
        long nodeCount = sizes.values().stream().mapToLong(Long::longValue).sum();
        var quotas = new HashMap<String, Long>();
        var choices = new ArrayList<Choice>();
        sizes.forEach((cell, size) -> {
            quotas.put(cell, (shardCount * size + nodeCount - 1) / nodeCount);
            for (int shard = 0; shard < shardCount; shard++) {
                choices.add(new Choice(shard, cell, hashPair(shard, cell)));
            }
        });
        choices.sort(Comparator.comparingLong(Choice::score));
        for (Choice choice : choices) {
            if (cells.get(choice.shard()).isEmpty() && quotas.merge(choice.cell(), -1L, Long::sum) >= 0) {
                cells.set(choice.shard(), choice.cell());
            }
        }
        return cells;
    }

    /** Orders names differently for each shard. */
    static long hashPair(int shard, String name) {
        return new SplittableRandom(((long) shard << 32) ^ name.hashCode()).nextLong();
    }
}
