package dev.lattice.log.shard;

import dev.lattice.log.cluster.ShardDirectory;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.transport.InboundLink;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerListener;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.log.transport.ShardMessage;
import java.util.List;
import java.util.function.Supplier;

/** Routes the events of links, the directory and the storage to the shards that they concern. */
final class ShardEvents implements PeerListener, ShardDirectory.Listener, NodeStorage.Listener {
    private final List<Shard> shards;
    private final Supplier<ShardServices> services;

    /** Creates a router. The services are supplied lazily, because the links that they include need this listener. */
    ShardEvents(List<Shard> shards, Supplier<ShardServices> services) {
        this.shards = shards;
        this.services = services;
    }

    @Override
    public void onRequest(InboundLink link, PeerRequest request) {
        if (request instanceof ShardMessage message) {
            shards.get(message.shard()).handleRequest(link, request);
        } else if (request instanceof PeerRequest.Heartbeat) {
            link.sendResponse(new PeerResponse.HeartbeatReply(
                    services.get().network().getLocalHello().incarnation(),
                    services.get().health().isEligibleOwner()));
        }
    }

    @Override
    public void onResponse(Peer peer, PeerResponse response) {
        if (response instanceof ShardMessage message) {
            shards.get(message.shard()).handleResponse(peer, response);
        }
    }

    @Override
    public void onLinkReset(Peer peer) {
        services.get().transfers().handleLinkReset(peer);
        shards.forEach(shard -> shard.handleLinkReset(peer));
        getScheduler().scheduleReview();
    }

    @Override
    public void onPeerChanged() {
        getScheduler().activateAllShards();
        getScheduler().scheduleReview();
    }

    @Override
    public void onLeaseChanged(int shard) {
        getScheduler().activateShard(shard);
        getScheduler().scheduleReview();
    }

    @Override
    public void onRecordChanged(int shard) {
        shards.get(shard).handleRecordChange();
    }

    @Override
    public void onInstructionChanged(int shard) {
        getScheduler().activateShard(shard);
    }

    @Override
    public void onApplied(int shard, long appliedIndex) {
        if (shards.get(shard).findServingOwnership() != null) {
            services.get().listener().onApplied(shard, appliedIndex);
        }
    }

    @Override
    public void onCopyRequired(int shard) {
        shards.get(shard).handleDamage();
    }

    private ShardScheduler getScheduler() {
        return services.get().scheduler();
    }
}
