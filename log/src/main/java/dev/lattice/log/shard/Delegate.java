package dev.lattice.log.shard;

import dev.lattice.log.storage.DelegateStore;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.transport.InboundLink;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;

/** A delegate's side of the protocol: stores the commit positions of a shard of which this node is no replica. */
final class Delegate {
    private final ShardServices services;
    private final DelegateStore store;

    Delegate(ShardServices services) {
        this.services = services;
        this.store = services.storage().getDelegateStore();
    }

    void handleStore(InboundLink ownerLink, PeerRequest.StoreCommit request) {
        boolean accepted = request.incarnation() >= store.getFirstIncarnation()
                && store.storeCommit(request.shard(), request.epoch(), request.number(), request.commit());
        ownerLink.sendAfterSync(new PeerResponse.StoreCommitReply(
                request.shard(),
                request.epoch(),
                request.number(),
                accepted,
                request.commit().position().index(),
                request.round()));
    }

    void handleRelay(PeerRequest.RelayCommit relay) {
        InboundLink ownerLink = services.network().findInboundLink(relay.ownerId());
        if (ownerLink != null && ownerLink.isLive()) {
            handleStore(ownerLink, relay.request());
        }
    }

    void handleFence(InboundLink link, PeerRequest.FenceDelegations fence) {
        LogPrefix commit = store.fenceDelegations(fence.shard(), fence.epoch(), fence.number());
        link.sendAfterSync(new PeerResponse.FenceDelegationsReply(
                fence.shard(), fence.epoch(), fence.number(), store.getFirstIncarnation(), commit));
    }
}
