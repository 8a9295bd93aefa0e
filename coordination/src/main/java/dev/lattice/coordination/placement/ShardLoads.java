package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.ShardView;
import java.util.HashMap;
import java.util.Map;

/** Each shard's smoothed load, and which shards were recently moved because of it. Updated once per round. */
final class ShardLoads {
    /** The weight of one round's sample. A step in load is 90% visible after 10 rounds. */
    private static final double SMOOTHING_FACTOR = 0.2;

    private static final int COOLDOWN_ROUNDS = 60;

    private final Map<Integer, Double> editsPerSecond = new HashMap<>();
    private final Map<Integer, Long> cooldownEndRounds = new HashMap<>();
    private long round;

    void recordRound(ClusterView cluster) {
        round++;
        for (ShardView shard : cluster.shards()) {
            double previousLoad = getEditsPerSecond(shard);
            editsPerSecond.put(
                    shard.getShard(), previousLoad + SMOOTHING_FACTOR * (shard.editsPerSecond() - previousLoad));
        }
    }

    double getEditsPerSecond(ShardView shard) {
        return editsPerSecond.getOrDefault(shard.getShard(), 0.0);
    }

    void startCooldown(ShardView shard) {
        cooldownEndRounds.put(shard.getShard(), round + COOLDOWN_ROUNDS);
    }

    boolean isCoolingDown(ShardView shard) {
        return round < cooldownEndRounds.getOrDefault(shard.getShard(), 0L);
    }
}
