package dev.lattice.log.shard;

import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.ReplicaSummary;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.log.witness.Delegation;
import dev.lattice.log.witness.Witness;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;

/**
 * Acquires a shard that is claimable: a pre-vote, then a compare-and-set. The pre-vote applies the same test as
 * the takeover, so a node that is cut off, or that could not finish, never raises the epoch.
 */
final class Claim {
    private static final int MAX_BACKOFF_TICKS = 5;
    private static final long NOT_SCHEDULED = -1;

    private final ShardServices services;
    private final NodeContext context;
    private final Replica replica;
    private final int shard;
    private final ReplicaAnswers votes = new ReplicaAnswers();

    private long nextAttemptNanos = NOT_SCHEDULED;
    private int attemptCount;
    private long firstAttemptNanos;
    private long lastRefusalNanos;

    Claim(ShardServices services, Replica replica) {
        this.services = services;
        this.context = services.context();
        this.replica = replica;
        this.shard = replica.getShard();
    }

    void reset() {
        votes.clear();
        nextAttemptNanos = NOT_SCHEDULED;
        attemptCount = 0;
    }

    /** Returns whether a peer agrees that the shard has no owner. */
    boolean hasPeerVote() {
        return getRecord().replicas().stream()
                .anyMatch(nodeId -> !context.isLocalNode(nodeId) && votes.hasAnswer(nodeId));
    }

    /** Returns whether peers keep refusing the claim. They then hear an owner that this node does not. */
    boolean isPersistentlyRefused() {
        return attemptCount > 0
                && lastRefusalNanos - firstAttemptNanos > context.settings().leaseTimeoutNanos()
                && context.isWithinLeaseTimeout(lastRefusalNanos);
    }

    /** Starts a pre-vote if one is due. Called at every review while the shard is claimable. */
    void pursueLease(boolean isIdle) {
        if (!canClaim()) {
            return;
        }
        if (nextAttemptNanos == NOT_SCHEDULED) {
            long queueNanos = isIdle ? services.scheduler().reserveIdleClaim() * getTickNanos() : 0;
            nextAttemptNanos = services.getNanos() + queueNanos + chooseInitialDelayNanos();
        }
        if (services.getNanos() < nextAttemptNanos || isAwaitingFirstOwner()) {
            return;
        }
        if (attemptCount == 0) {
            firstAttemptNanos = services.getNanos();
        }
        long maxBackoffNanos = Math.min(++attemptCount, MAX_BACKOFF_TICKS) * getTickNanos();
        nextAttemptNanos = services.getNanos() + context.getLoop().getRandom().nextLong(maxBackoffNanos) + 1;
        var preVote = new PeerRequest.PreVote(
                services.directory().getVersionedRecord(shard),
                replica.getTail().getLastIndex());
        services.listPeers(Quorum.listMembers(getRecord())).forEach(peer -> peer.sendRequest(preVote));
        claimIfSupported();
    }

    void handleVote(String voterId, PeerResponse.Vote vote) {
        if (attemptCount == 0 || vote.epoch() != getRecord().epoch()) {
            return;
        }
        // If the coordinators have lost a record, the shard may have moved away under it.
        if (vote.granted() && !ClaimRules.hasSeenOtherRecord(vote.summary().state(), getRecord())) {
            if (Quorum.isMember(getRecord(), voterId)) {
                votes.addAnswer(voterId, vote.summary());
            }
            claimIfSupported();
            return;
        }
        votes.removeAnswer(voterId);
        lastRefusalNanos = services.getNanos();
        // The voter would be the better owner, but may be unable to reach the coordinators.
        if (vote.claimantBehind()) {
            services.transfers().startCatchUp(replica, voterId, () -> {});
        }
    }

    private void claimIfSupported() {
        if (!canClaim() || !services.isClaimable(shard, context.getNodeId())) {
            return;
        }
        votes.addAnswer(context.getNodeId(), ReplicaSummary.createAnswer(replica));
        ShardRecord record = getRecord();
        ShardRecord claimed = ClaimRules.createClaimedRecord(record, context.getNodeId());
        Witness witness = services.network().getWitness();
        LogPrefix witnessedCommit = witness.getWitnessedCommit(claimed);
        if (ClaimRules.hasSeenOtherRecord(replica.getState(), record)
                || !votes.isSufficient(claimed, witnessedCommit)) {
            return;
        }
        if (witness.listDelegations(claimed).stream()
                .anyMatch(delegation ->
                        votes.needsDelegate(claimed, witnessedCommit, delegation) && !canFence(delegation))) {
            // The takeover would hold the lease in vain, which hides the shard from a forced recovery. Or the read is
            // outdated.
            witness.refreshObservations(() -> {});
            return;
        }
        votes.clear();
        services.directory().changeRecord(claimed);
    }

    private boolean canFence(Delegation delegation) {
        List<String> delegateIds = services.network().getWitness().listIntactDelegates(delegation);
        return services.listPeers(delegateIds).stream().anyMatch(Peer::isReachable)
                || services.listPeers(delegation.inSyncIds()).stream().allMatch(Peer::isReachable);
    }

    private boolean canClaim() {
        return services.health().isDiskHealthy()
                && !services.health().isStopping()
                && !replica.getState().needsCopy()
                && !getRecord().awaitsRecovery()
                && !services.directory().isChanging(shard)
                && getRecord().replicas().contains(context.getNodeId());
    }

    /** In a new cluster, the preferred owner gets time to start, which saves a handover. */
    private boolean isAwaitingFirstOwner() {
        return getRecord().epoch() == 0
                && !context.isLocalNode(services.directory().getPreferredOwner(shard))
                && context.isWithinLeaseTimeout(services.directory().getChangeNanos(shard));
    }

    /** One candidate goes first, so that claims rarely collide and a failed node's shards spread over the others. */
    private long chooseInitialDelayNanos() {
        ShardRecord record = getRecord();
        List<String> candidates = record.replicas().stream()
                .filter(nodeId -> context.isLocalNode(nodeId)
                        ? services.health().isEligibleOwner()
                        : !nodeId.equals(record.owner())
                                && services.network().getPeer(nodeId).isEligibleOwner())
                .toList();
        String first = ShardSpread.chooseNode(shard, services.directory().getPreferredOwner(shard), candidates);
        return context.isLocalNode(first) ? 0 : 2 * getTickNanos();
    }

    private ShardRecord getRecord() {
        return services.directory().getRecord(shard);
    }

    private long getTickNanos() {
        return context.settings().tickIntervalNanos();
    }
}
