package dev.lattice.log.cluster;

import dev.lattice.log.storage.GroupCommit;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerNetwork;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.health.LatencyMeter;
import dev.lattice.runtime.health.Medians;
import java.util.List;

/**
 * Estimates this node's share of a commit: a sync of its journal, or a round trip to a typical peer. Real commits would
 * not do. A node without shards has none, so it would look healthy, and they include the disks of other nodes.
 */
public final class CommitLatency {
    private final EventLoop loop;
    private final GroupCommit groupCommit;
    private final PeerNetwork network;
    private final LatencyMeter syncMeter = new LatencyMeter();
    private boolean syncPending;
    private long latencyNanos;

    public CommitLatency(EventLoop loop, GroupCommit groupCommit, PeerNetwork network) {
        this.loop = loop;
        this.groupCommit = groupCommit;
        this.network = network;
    }

    public long getNanos() {
        return latencyNanos;
    }

    public void handleTick() {
        List<Peer> peers = network.listPeers().stream()
                .filter(peer -> peer.isReachable() && peer.isNeighbor())
                .toList();
        long roundTripNanos = Medians.findLowerMedian(peers.stream().mapToLong(Peer::getRoundTripNanos));
        // A commit waits for both at once, and a sum would count one pause of this process twice.
        latencyNanos = Math.max(syncMeter.getLatencyNanos(loop.getNanoTime()), roundTripNanos);
        groupCommit
                .getBatchDelay()
                .recordRound(peers.stream().mapToLong(Peer::getQueueingNanos).toArray());
        if (!syncPending) {
            syncPending = true;
            syncMeter.recordProbe(loop.getNanoTime());
            groupCommit.runAfterSync(() -> {
                syncPending = false;
                syncMeter.recordReply(loop.getNanoTime());
            });
        }
    }
}
