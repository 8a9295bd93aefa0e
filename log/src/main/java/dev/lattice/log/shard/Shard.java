package dev.lattice.log.shard;

import dev.lattice.log.LogCounter;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.ReplicaState;
import dev.lattice.log.transport.InboundLink;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's role in one shard. The replica always answers as a {@link Follower}; in addition:
 *
 * <pre>
 * no role   -> Takeover    a record names this node, after its Claim or another owner's handover
 * Takeover  -> Ownership   the highest log is adopted
 * either    -> no role     a higher epoch appears, the replica is damaged, or the takeover times out
 * </pre>
 */
final class Shard {
    private static final Logger LOGGER = LoggerFactory.getLogger(Shard.class);

    private record OwnerRole(Ownership ownership, Reconfiguration reconfiguration) {}

    private final ShardServices services;
    private final Replica replica;
    private final int shard;
    private final Follower follower;
    private final Delegate delegate;
    private final Claim claim;
    private final ReplicaRemoval removal;
    private @Nullable Takeover takeover;
    private @Nullable OwnerRole owner;
    private ShardRecord handledRecord;

    /** Whether this process started the current move, and ended no role that tried to finish the move. */
    private boolean moveAbortable;

    /** The joint record that the latest ownership has tried to store. */
    private @Nullable ShardRecord startedMove;

    Shard(ShardServices services, Replica replica) {
        this.services = services;
        this.replica = replica;
        this.shard = replica.getShard();
        this.follower = new Follower(services, replica);
        this.delegate = new Delegate(services);
        this.claim = new Claim(services, replica);
        this.removal = new ReplicaRemoval(services, replica);
        this.handledRecord = services.directory().getRecord(shard);
    }

    /** Returns the ownership if this node serves the shard. */
    @Nullable
    Ownership findServingOwnership() {
        return owner != null && owner.ownership().isServing() ? owner.ownership() : null;
    }

    /** Returns whether this node owns the shard, perhaps without serving it, and {@code nodeId} lacks its applied entries. */
    boolean isFollowerOutdated(String nodeId) {
        return owner != null && owner.ownership().lacksCommittedEntries(nodeId);
    }

    boolean hasRole() {
        return takeover != null || owner != null;
    }

    boolean isUnverifiedMember() {
        return Quorum.isMember(getRecord(), services.context().getNodeId())
                && (!replica.isIntact() || replica.isDamageTolerated());
    }

    /** Returns whether this node is a member that is behind the owner, or cut off from it or from every quorum. */
    boolean isLaggingMember() {
        return Quorum.isMember(getRecord(), services.context().getNodeId())
                && ((follower.isCatchingUp() && !claim.hasPeerVote())
                        // A refused claim against an owner that renews its lease shows only that peers do not judge it
                        // degraded.
                        || (claim.isPersistentlyRefused() && !services.leases().isRenewed(shard))
                        || !services.isQuorumReachable(getRecord()));
    }

    /** Returns whether a stopping node should stay for this shard, to hand it over or to supply its successor. */
    boolean isHandoverPending() {
        ShardRecord record = getRecord();
        boolean successorStarting =
                record.replicas().contains(services.context().getNodeId())
                        && replica.getTail().getLastPosition().epoch() < record.epoch()
                        && services.leases().isHeld(shard);
        return (hasRole() || successorStarting)
                && services.listPeers(record.replicas()).stream().anyMatch(Peer::isEligibleOwner);
    }

    /** Handles timeouts and pending steps, and returns whether the shard needs another review at the next tick. */
    boolean review() {
        ShardRecord record = getRecord();
        if (hasRole()) {
            return reviewRole(record);
        }
        if (!Quorum.isMember(record, services.context().getNodeId())) {
            return removal.review();
        }
        if (moveAbortable
                && !services.directory().isChanging(shard)
                && !ClaimRules.hasSeenOtherRecord(replica.getState(), record)) {
            // Only the owner finishes a move, so it needs no votes of the next replicas, which may be unreachable.
            services.directory().changeRecord(ClaimRules.createAbortRecord(record));
        }
        if (!services.isClaimable(shard, services.context().getNodeId())) {
            claim.reset();
            return !services.leases().isRenewed(shard);
        }
        follower.handleLeaseExpiry();
        claim.pursueLease(follower.isIdle());
        return true;
    }

    void flush() {
        if (owner != null) {
            owner.ownership().flush();
        }
    }

    /**
     * Ends any role under the previous record, and takes over if the new one names this node. It never resumes an epoch of
     * an earlier start, whose record a peer can supply after the coordinators have lost it.
     */
    void handleRecordChange() {
        boolean hadRole = hasRole();
        resignRole();
        claim.reset();
        removal.handleRecordChange();
        ShardRecord record = getRecord();
        ShardRecord previous = handledRecord;
        handledRecord = record;
        moveAbortable = record.equals(startedMove) && replica.getState().promisedEpoch() < record.epoch();
        if (record.permitsForcedTakeover()
                && Quorum.isMember(record, services.context().getNodeId())) {
            replica.acceptDamagedState();
        }
        if (!services.context().isLocalNode(record.owner())) {
            if (hadRole) {
                services.network()
                        .getPeer(record.owner())
                        .sendRequest(new PeerRequest.RecordNotice(
                                services.directory().getVersionedRecord(shard)));
            }
        } else if (!replica.getState().needsCopy()
                && !hasPromisedToOwner(record)
                && replica.promiseEpoch(record.epoch(), record.owner())) {
            takeover = new Takeover(services, replica, previous, this::beginOwnership);
            services.leases().setRenewedEpoch(shard, record.epoch());
            takeover.start();
        }
    }

    void handleDamage() {
        resignRole();
        follower.requestProbe();
    }

    void handleLinkReset(Peer peer) {
        if (owner != null) {
            owner.ownership().handleLinkReset(peer);
        } else if (takeover != null) {
            takeover.handleLinkReset(peer);
        }
    }

    void handleRequest(InboundLink link, PeerRequest request) {
        if (request instanceof PeerRequest.Append append) {
            follower.handleAppend(link, append);
        } else if (request instanceof PeerRequest.Confirm confirm) {
            follower.handleConfirm(link, confirm);
        } else if (request instanceof PeerRequest.StoreCommit store) {
            delegate.handleStore(link, store);
        } else if (request instanceof PeerRequest.RelayCommit relay) {
            if (services.context().isLocalNode(relay.delegateId())) {
                delegate.handleRelay(relay);
            } else {
                follower.handleRelay(link, relay);
            }
        } else if (request instanceof PeerRequest.FenceDelegations fence) {
            delegate.handleFence(link, fence);
        } else if (request instanceof PeerRequest.Fence fence) {
            // Learning the record ends this node's own role before the replica promises the higher epoch.
            services.directory().learnRecord(fence.record());
            removal.postponeRemoval();
            follower.handleFence(link, fence.record().value());
        } else if (request instanceof PeerRequest.PreVote preVote) {
            services.directory().learnRecord(preVote.record());
            follower.handlePreVote(link, preVote);
        } else if (request instanceof PeerRequest.CatchUp catchUp) {
            follower.handleCatchUp(link, catchUp);
        } else if (request instanceof PeerRequest.RecordNotice notice) {
            services.directory().learnRecord(notice.record());
        }
    }

    void handleResponse(Peer peer, PeerResponse response) {
        if (response instanceof PeerResponse.EpochResponse epochResponse) {
            if (epochResponse.epoch() == getRecord().epoch()) {
                handleCurrentResponse(peer, response);
            }
        } else if (response instanceof PeerResponse.NewerRecord newer) {
            services.directory().learnRecord(newer.record());
        }
    }

    void resignRole() {
        services.leases().setRenewedEpoch(shard, 0);
        services.scheduler().activateShard(shard);
        if (takeover != null) {
            takeover.cancel();
            takeover = null;
        }
        if (owner != null) {
            Ownership ownership = owner.ownership();
            moveAbortable &= !owner.reconfiguration().mayHaveFinishedMove();
            startedMove = owner.reconfiguration().getStartedMove();
            owner = null;
            ownership.stop();
        }
    }

    private boolean hasPromisedToOwner(ShardRecord record) {
        ReplicaState state = replica.getState();
        return state.promisedEpoch() == record.epoch() && state.promisedOwner().equals(record.owner());
    }

    private void handleCurrentResponse(Peer peer, PeerResponse response) {
        if (response instanceof PeerResponse.Superseded) {
            resignRole();
        } else if (owner != null) {
            owner.ownership().handleResponse(peer, response);
        } else if (takeover != null) {
            if (response instanceof PeerResponse.FenceReply reply) {
                takeover.handleFenceReply(peer, reply);
            } else if (response instanceof PeerResponse.FenceDelegationsReply reply) {
                takeover.handleDelegateReply(peer, reply);
            }
        } else if (response instanceof PeerResponse.Vote vote) {
            claim.handleVote(peer.getNodeId(), vote);
            removal.handleVote(peer.getNodeId(), vote);
        }
    }

    private boolean reviewRole(ShardRecord record) {
        // An owner that cannot commit stops renewing, so that replicas which still hear it can replace it.
        boolean canCommit = services.isQuorumReachable(record)
                && (owner == null || !owner.ownership().lacksWitness());
        services.leases().setRenewedEpoch(shard, canCommit ? record.epoch() : 0);
        if (takeover != null && (takeover.hasTimedOut() || (moveAbortable && !canCommit))) {
            resignRole();
        } else if (takeover != null) {
            takeover.review();
        } else if (owner != null) {
            boolean reconfiguring = owner.reconfiguration().review();
            return owner.ownership().review() || reconfiguring;
        }
        return true;
    }

    private void beginOwnership() {
        ShardRecord record = getRecord();
        Map<Peer, PeerResponse.FenceReply> replies =
                Objects.requireNonNull(takeover).getReplies();
        takeover = null;
        // The fetched entries may be of a higher epoch, which this replica has then promised.
        if (replica.getState().promisedEpoch() != record.epoch()) {
            resignRole();
            return;
        }
        LOGGER.debug("Starting epoch={} of shard={}", record.epoch(), shard);
        services.context().incrementCounter(LogCounter.TAKEOVERS, 1);
        follower.markCaughtUp();
        var ownership = new Ownership(services, replica);
        owner = new OwnerRole(ownership, new Reconfiguration(services, ownership, record));
        // The epoch-start entry then follows the owner's probes at once, instead of a round trip later.
        replies.forEach(ownership::handleResponse);
        services.scheduler().activateShard(shard);
    }

    private ShardRecord getRecord() {
        return services.directory().getRecord(shard);
    }
}
