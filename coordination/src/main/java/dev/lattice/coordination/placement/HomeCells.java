package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.protocol.cluster.NodeIntent.Action;
import dev.lattice.protocol.cluster.NodeRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Assigns each shard to the cell that should hold its replicas, by rendezvous hashing with a quota per cell. The result
 * depends only on how many sequencers each cell has, and not on which are running. See journal/cells.md.
 */
final class HomeCells {
    private record Choice(int shard, String cell, long score) {}

    private HomeCells() {}

    /** Returns each shard's cell in a cluster whose {@code nodes} are all active. */
    static List<String> assignShards(List<NodeRecord> nodes, int shardCount) {
        return assignShards(nodes, node -> Action.ACTIVE, shardCount);
    }

    /**
     * Returns each shard's cell. All are "", which stands for any sequencer, while an active node has no cell or no cell
     * has had enough nodes for a shard. A conversion therefore moves nothing before its last restart.
     *
     * <p>A cell keeps its shards until its last active node leaves. A drained node still counts toward its size, and a
     * removal reduces that to three at the least. See journal/drain.md.
     */
    static List<String> assignShards(List<NodeRecord> nodes, Function<NodeRecord, Action> getAction, int shardCount) {
        Map<String, List<Action>> actionsByCell = nodes.stream()
                .collect(Collectors.groupingBy(NodeRecord::cell, Collectors.mapping(getAction, Collectors.toList())));
        actionsByCell.values().removeIf(actions -> !actions.contains(Action.ACTIVE));
        var cells = new ArrayList<>(Collections.nCopies(shardCount, ""));
        if (actionsByCell.containsKey("")) {
            return cells;
        }
        var sizes = new TreeMap<String, Long>();
        actionsByCell.forEach((cell, actions) -> {
            if (actions.size() >= ClusterView.REPLICATION_FACTOR) {
                int size = actions.size() - Collections.frequency(actions, Action.REMOVE);
                sizes.put(cell, (long) Math.max(ClusterView.REPLICATION_FACTOR, size));
            }
        });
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
