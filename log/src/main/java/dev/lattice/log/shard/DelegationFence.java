package dev.lattice.log.shard;

import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.log.witness.Delegation;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.ArrayList;
import java.util.List;

/** A takeover's view of the open delegations of earlier owners. */
final class DelegationFence {
    private final ShardServices services;
    private final ShardRecord record;
    private final List<Delegation> unfencedDelegations = new ArrayList<>();

    DelegationFence(ShardServices services, ShardRecord record) {
        this.services = services;
        this.record = record;
    }

    /** Takes the delegations from a read of the coordinators that began after {@code record} was stored. */
    void start() {
        unfencedDelegations.addAll(services.network().getWitness().listDelegations(record));
        sendFences();
    }

    void sendFences() {
        var fence = new PeerRequest.FenceDelegations(record.shard(), record.epoch(), 0);
        for (Delegation delegation : unfencedDelegations) {
            services.listPeers(delegation.listDelegateIds()).forEach(peer -> peer.scheduleRequest(fence));
        }
    }

    void handleReply(String nodeId, PeerResponse.FenceDelegationsReply reply) {
        unfencedDelegations.removeIf(delegation -> delegation.isWitnessedBy(nodeId, reply.firstIncarnation()));
        services.network()
                .getWitness()
                .learnDelegatedCommit(nodeId, reply.firstIncarnation(), record.shard(), reply.commit());
    }

    /** Returns whether {@code answers} suffice without the delegations that no delegate has fenced. */
    boolean isSufficient(ReplicaAnswers answers, LogPrefix witnessedCommit) {
        return unfencedDelegations.stream()
                .noneMatch(delegation -> answers.needsDelegate(record, witnessedCommit, delegation));
    }
}
