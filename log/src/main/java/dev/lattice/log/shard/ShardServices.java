package dev.lattice.log.shard;

import dev.lattice.log.NodeContext;
import dev.lattice.log.OwnershipListener;
import dev.lattice.log.cluster.NodeHealth;
import dev.lattice.log.cluster.ShardDirectory;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.transfer.Transfers;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerNetwork;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;

/** The node-wide parts that the roles of every shard share. */
record ShardServices(
        NodeContext context,
        NodeStorage storage,
        ShardDirectory directory,
        PeerNetwork network,
        Transfers transfers,
        LeaseTable leases,
        NodeHealth health,
        ShardScheduler scheduler,
        OwnershipListener listener) {
    long getNanos() {
        return context.clock().getNanos();
    }

    /** Returns the peers among {@code nodeIds}. */
    List<Peer> listPeers(List<String> nodeIds) {
        return nodeIds.stream()
                .filter(nodeId -> !context.isLocalNode(nodeId))
                .map(network::getPeer)
                .toList();
    }

    /**
     * Returns whether {@code claimantId} may claim {@code shard}: nobody holds its lease, or a degraded node does and the
     * claimant is not one. A degraded node may hardly run, so its shards are claimed rather than handed over.
     */
    boolean isClaimable(int shard, String claimantId) {
        return !leases.isHeld(shard) || (isDegraded(directory.getRecord(shard).owner()) && !isDegraded(claimantId));
    }

    /** Returns whether a quorum of {@code record}, verified or not, has answered within the lease timeout. */
    boolean isQuorumReachable(ShardRecord record) {
        return Quorum.isReached(
                record,
                nodeId -> context.isLocalNode(nodeId) || network.getPeer(nodeId).isReachable());
    }

    private boolean isDegraded(String nodeId) {
        return context.isLocalNode(nodeId)
                ? health.isDegraded()
                : network.getPeer(nodeId).isDegraded();
    }
}
