package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.ShardView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Each shard's smoothed load, and which shards were recently moved because of it. Updated once per round. */
final class ShardLoads {
    /** The weight of one round's sample. A step in load is 90% visible after 10 rounds. */
    private static final double SMOOTHING_FACTOR = 0.2;

    /** A shard is hot from when it reaches the first load until it falls below the second. */
    private static final double HOT_EDITS_PER_SECOND = 100;

    private static final double COLD_EDITS_PER_SECOND = 50;
    private static final int COOLDOWN_ROUNDS = 60;
    private static final int REBALANCING_ROUNDS = 5;

    private final Map<Integer, Double> editsPerSecond = new HashMap<>();
    private final Map<Integer, Long> cooldownEndRounds = new HashMap<>();
    private final Set<Integer> hotShards = new HashSet<>();
    private long round;
    private long rebalancingEndRound;

    void recordRound(ClusterView cluster) {
        round++;
        for (ShardView shard : cluster.shards()) {
            double previousLoad = getEditsPerSecond(shard);
            double load = previousLoad + SMOOTHING_FACTOR * (shard.editsPerSecond() - previousLoad);
            editsPerSecond.put(shard.getShard(), load);
            if (load >= HOT_EDITS_PER_SECOND) {
                hotShards.add(shard.getShard());
            } else if (load < COLD_EDITS_PER_SECOND) {
                hotShards.remove(shard.getShard());
            }
        }
    }

    double getEditsPerSecond(ShardView shard) {
        return editsPerSecond.getOrDefault(shard.getShard(), 0.0);
    }

    boolean isHot(ShardView shard) {
        return hotShards.contains(shard.getShard());
    }

    /** Returns whether a shard was moved for its load in the last few rounds. */
    boolean isRebalancing() {
        return round < rebalancingEndRound;
    }

    void recordMove(ShardView shard) {
        rebalancingEndRound = round + REBALANCING_ROUNDS;
        cooldownEndRounds.put(shard.getShard(), round + COOLDOWN_ROUNDS);
    }

    boolean isCoolingDown(ShardView shard) {
        return round < cooldownEndRounds.getOrDefault(shard.getShard(), 0L);
    }
}
