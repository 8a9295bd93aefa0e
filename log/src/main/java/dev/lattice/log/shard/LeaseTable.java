package dev.lattice.log.shard;

import dev.lattice.log.NodeContext;
import dev.lattice.log.cluster.ShardDirectory;
import dev.lattice.log.transport.InboundLink;
import dev.lattice.log.transport.PeerNetwork;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Who holds each shard's lease, as far as this node knows. Leases affect only liveness, never safety. */
final class LeaseTable {
    private final NodeContext context;
    private final ShardDirectory directory;
    private final PeerNetwork network;
    private final long[] renewedEpochs;
    private PeerRequest.@Nullable LeaseSet leaseSet;

    LeaseTable(NodeContext context, ShardDirectory directory, PeerNetwork network, int shardCount) {
        this.context = context;
        this.directory = directory;
        this.network = network;
        this.renewedEpochs = new long[shardCount];
    }

    /** Sets the epoch at which this node's heartbeats renew the lease of {@code shard}; 0 stops the renewal. */
    void setRenewedEpoch(int shard, long epoch) {
        if (renewedEpochs[shard] != epoch) {
            renewedEpochs[shard] = epoch;
            leaseSet = null;
        }
    }

    /** Returns the leases that this node renews; the same instance until they change. */
    PeerRequest.LeaseSet getLeaseSet() {
        if (leaseSet == null) {
            leaseSet = new PeerRequest.LeaseSet(IntStream.range(0, renewedEpochs.length)
                    .filter(shard -> renewedEpochs[shard] > 0)
                    .mapToObj(shard -> new PeerRequest.Lease(shard, renewedEpochs[shard]))
                    .toList());
        }
        return leaseSet;
    }

    /** Returns whether the recorded owner renews its lease. */
    boolean isRenewed(int shard) {
        ShardRecord record = directory.getRecord(shard);
        if (context.isLocalNode(record.owner())) {
            return renewedEpochs[shard] > 0;
        }
        InboundLink link = network.findInboundLink(record.owner());
        return link != null && link.isLive() && link.getLeaseEpoch(shard) >= Math.max(1, record.epoch());
    }

    /** Returns the owners of the shards for which {@link #isRenewed}, in the order of their IDs. */
    List<String> listRenewingOwners() {
        return IntStream.range(0, renewedEpochs.length)
                .filter(this::isRenewed)
                .mapToObj(shard -> directory.getRecord(shard).owner())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns whether the recorded owner renews its lease, or has not yet had the time to begin. */
    boolean isHeld(int shard) {
        if (isRenewed(shard)) {
            return true;
        }
        String owner = directory.getRecord(shard).owner();
        InboundLink link = network.findInboundLink(owner);
        return !owner.isEmpty()
                && !context.isLocalNode(owner)
                && (link == null || link.isLive())
                && context.isWithinLeaseTimeout(directory.getChangeNanos(shard));
    }
}
