package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.ShardView;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.protocol.cluster.ReplicationStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the sequencers toward which moves make no progress, whatever the cause. Updated once per round. */
final class MoveTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(MoveTracker.class);

    /** Exceeds the timeout of one transfer request, plus the interval of the statuses. */
    private static final int STALL_ROUNDS = 15;

    private static final int MIN_BACKOFF_ROUNDS = 30;
    private static final int MAX_BACKOFF_ROUNDS = 240;

    /**
     * The result of one round.
     *
     * @param stalled the nodes whose incoming moves are cancelled now
     * @param avoided the nodes that receive only the repairs and drains that no other node can take
     */
    record Destinations(Set<String> stalled, Set<String> avoided) {
        static final Destinations UNRESTRICTED = new Destinations(Set.of(), Set.of());
    }

    private record Progress(Set<Integer> incomingShards, long receivedPageCount) {}

    private static final class Destination {
        Progress progress = new Progress(Set.of(), 0);
        long progressRound;
        long backoffEndRound;
        int backoffRounds;
    }

    private final Map<String, Destination> destinations = new HashMap<>();
    private long round;

    Destinations recordRound(ClusterView cluster) {
        round++;
        var incomingShards = new HashMap<String, Set<Integer>>();
        for (ShardView shard : cluster.shards()) {
            if (shard.served()) {
                shard.listNewReplicas()
                        .forEach(nodeId -> incomingShards
                                .computeIfAbsent(nodeId, key -> new HashSet<>())
                                .add(shard.getShard()));
            }
        }
        // An owner never admits a degraded node, however much of the shard that has received.
        var stalled = new HashSet<>(cluster.findDegradedSequencers());
        var avoided = new HashSet<String>();
        for (NodeView node : cluster.nodes().values()) {
            Destination destination = destinations.computeIfAbsent(node.getId(), key -> new Destination());
            if (detectStall(destination, node, incomingShards.getOrDefault(node.getId(), Set.of()))) {
                LOGGER.warn(
                        "Cancelling the moves of shards={} to nodeId={}, which have made no progress for {} s",
                        destination.progress.incomingShards(),
                        node.getId(),
                        STALL_ROUNDS);
                stalled.add(node.getId());
                startBackoff(destination);
            }
            if (round < destination.backoffEndRound) {
                avoided.add(node.getId());
            }
        }
        return new Destinations(stalled, avoided);
    }

    private boolean detectStall(Destination destination, NodeView node, Set<Integer> incomingShards) {
        ReplicationStatus replication =
                node.getLiveStatus().map(NodeStatus::replication).orElse(null);
        var progress = new Progress(incomingShards, replication == null ? 0 : replication.receivedPageCount());
        if (replication == null || incomingShards.isEmpty() || !progress.equals(destination.progress)) {
            destination.progress = progress;
            destination.progressRound = round;
        }
        return round - destination.progressRound >= STALL_ROUNDS;
    }

    private void startBackoff(Destination destination) {
        boolean isRepeated = round - destination.backoffEndRound < MAX_BACKOFF_ROUNDS;
        int doubledRounds = isRepeated ? Math.min(2 * destination.backoffRounds, MAX_BACKOFF_ROUNDS) : 0;
        destination.backoffRounds = Math.max(MIN_BACKOFF_ROUNDS, doubledRounds);
        destination.backoffEndRound = round + destination.backoffRounds;
        destination.progressRound = round;
    }
}
