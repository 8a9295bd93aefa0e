package dev.lattice.coordination.placement;

import dev.lattice.coordination.NodeView;
import java.time.Duration;

/**
 * The limits of placement.
 *
 * @param replaceAfter how long a node may be silent, or without a working disk, before its replicas are rebuilt elsewhere
 * @param recoveryPeriod how long a node must work after a restart or an outage before it is given shards again
 * @param maxMoves the replica copies in progress in the cluster
 * @param maxMovesPerNode the replica copies in progress toward one node
 * @param maxHandoversPerSecond the ownership changes started for balance or for a drain
 */
public record PlacementSettings(
        Duration replaceAfter, Duration recoveryPeriod, int maxMoves, int maxMovesPerNode, int maxHandoversPerSecond) {
    public static final PlacementSettings DEFAULTS =
            new PlacementSettings(Duration.ofMinutes(5), Duration.ofSeconds(10), 64, 8, 8);

    public PlacementSettings {
        if (replaceAfter.compareTo(NodeView.SILENCE_TIMEOUT) < 0) {
            throw new IllegalArgumentException("replaceAfter=%d s must be at least %d s"
                    .formatted(replaceAfter.toSeconds(), NodeView.SILENCE_TIMEOUT.toSeconds()));
        }
        if (maxMoves < 1 || maxMovesPerNode < 1 || maxHandoversPerSecond < 1) {
            throw new IllegalArgumentException(
                    "maxMoves=%d, maxMovesPerNode=%d and maxHandoversPerSecond=%d must be positive"
                            .formatted(maxMoves, maxMovesPerNode, maxHandoversPerSecond));
        }
    }

    public PlacementSettings withReplaceAfter(Duration duration) {
        return new PlacementSettings(duration, recoveryPeriod, maxMoves, maxMovesPerNode, maxHandoversPerSecond);
    }
}
