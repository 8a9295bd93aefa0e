package dev.lattice.log.shard;

import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.LogTail;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The second phase of an epoch: appends the epoch-start entry, serves once that is committed, and replicates until a
 * higher epoch appears. Each epoch has its own instance, so a late disk completion cannot count for another epoch.
 */
final class Ownership {
    private final ShardServices services;
    private final Replica replica;
    private final int shard;
    private final ShardRecord record;
    private final PeerRequest.Fence fence;
    private final LocalVoter localVoter;
    private final List<FollowerProgress> followers = new ArrayList<>();
    private final List<Voter> voters;
    private final List<Voter> nextVoters;
    private final List<Voter> members;
    private final Delegator delegator;
    private final PartialCommits partialCommits;
    private final PartialCommits partialRounds;
    private final EpochConfirmations confirmations;
    private final long epochStartIndex;
    private final long startNanos;
    private final AppendRate appendRate;
    private long flushedIndex;
    private @Nullable List<String> currentLearnerIds;
    private boolean serving;
    private boolean stopped;

    Ownership(ShardServices services, Replica replica) {
        this.services = services;
        this.replica = replica;
        this.shard = replica.getShard();
        this.fence = new PeerRequest.Fence(services.directory().getVersionedRecord(shard));
        this.record = fence.record().value();
        this.localVoter = new LocalVoter(replica);
        this.confirmations = new EpochConfirmations(services.context());
        this.epochStartIndex = replica.appendEntry(record.epoch(), new byte[0]);
        this.startNanos = services.getNanos();
        this.appendRate = new AppendRate(startNanos, epochStartIndex);
        setLearners(List.of());
        this.voters = record.replicas().stream().map(this::getVoter).toList();
        this.nextVoters = record.nextReplicas().stream().map(this::getVoter).toList();
        this.members = Quorum.listMembers(record).stream().map(this::getVoter).toList();
        this.delegator = new Delegator(services, record, members, this::advanceCommits);
        this.partialCommits = new PartialCommits(
                services,
                shard,
                PartialCommits.Kind.ENTRIES,
                members,
                delegator,
                replica.getTail()::getPrefix,
                this::advanceCommitIndex);
        this.partialRounds = new PartialCommits(
                services,
                shard,
                PartialCommits.Kind.ROUNDS,
                members,
                delegator,
                round -> LogPrefix.EMPTY,
                this::completeConfirmations);
        services.scheduler().markDirty(shard);
    }

    boolean isServing() {
        return serving;
    }

    boolean hasQuorum() {
        return serving && getQuorumValue(Voter::getAvailability) > 0 && !lacksWitness();
    }

    /** Returns whether entries cannot commit, because neither the last follower nor a witness answers. */
    boolean lacksWitness() {
        return (partialCommits.hasTimedOut() || partialRounds.hasTimedOut())
                && Quorum.getLowestValue(members, Voter::getAvailability) == 0;
    }

    boolean needsNewEpoch() {
        return delegator.needsNewEpoch();
    }

    long getEntriesPerSecond() {
        return appendRate.sampleRate(services.getNanos(), replica.getTail().getLastIndex());
    }

    long appendEntry(byte[] payload) {
        services.scheduler().markDirty(shard);
        services.storage().getGroupCommit().countAppend();
        return replica.appendEntry(record.epoch(), payload);
    }

    void confirmEpoch(Consumer<Boolean> callback) {
        confirmations.addConfirmation(callback);
        services.scheduler().markDirty(shard);
        services.scheduler().activateShard(shard);
    }

    /** Replicates to the members and to {@code learnerIds}, which receive the log but are in no quorum. */
    void setLearners(List<String> learnerIds) {
        if (learnerIds.equals(currentLearnerIds)) {
            return;
        }
        currentLearnerIds = learnerIds;
        var nodeIds = new ArrayList<>(Quorum.listMembers(record));
        nodeIds.addAll(learnerIds);
        List<Peer> peers = services.listPeers(nodeIds);
        followers.removeIf(follower -> !peers.contains(follower.getPeer()));
        for (Peer peer : peers) {
            if (findFollower(peer) == null) {
                var follower = new FollowerProgress(services, replica, peer, fence);
                followers.add(follower);
                follower.review();
            }
        }
    }

    /** Returns whether {@code nodeId} is this node, or a verified follower that keeps up and whose disk is healthy. */
    boolean isCaughtUp(String nodeId) {
        if (services.context().isLocalNode(nodeId)) {
            return true;
        }
        FollowerProgress follower = findFollower(services.network().getPeer(nodeId));
        return follower != null && follower.isCaughtUp() && follower.getPeer().isEligibleOwner();
    }

    /** Like {@link #isCaughtUp}, but accepts a degraded follower, which only must not become the owner. */
    boolean canAcknowledge(String nodeId) {
        if (isCaughtUp(nodeId)) {
            return true;
        }
        FollowerProgress follower = findFollower(services.network().getPeer(nodeId));
        return follower != null && follower.isCaughtUp() && follower.getPeer().isDegraded();
    }

    /** Returns whether {@code nodeId} is known to lack entries that the owner has applied. */
    boolean lacksCommittedEntries(String nodeId) {
        FollowerProgress follower = findFollower(services.network().getPeer(nodeId));
        return follower != null && follower.lacksCommittedEntries();
    }

    /** Returns the replicas that could not take part in a commit now. In a new epoch, reachable ones get time to answer. */
    List<String> listLaggingMembers() {
        boolean isNewEpoch = services.context().isWithinLeaseTimeout(startNanos);
        return followers.stream()
                .filter(follower ->
                        voters.contains(follower) && !(isNewEpoch ? follower.isReachable() : follower.isCaughtUp()))
                .map(follower -> follower.getPeer().getNodeId())
                .toList();
    }

    /** Sends what was appended since the last flush, and counts it for this replica once it is fsynced. */
    void flush() {
        long lastIndex = replica.getTail().getLastIndex();
        if (flushedIndex < lastIndex) {
            flushedIndex = lastIndex;
            services.storage().getGroupCommit().runAfterSync(() -> handleLocalSync(lastIndex));
        }
        for (int index = 0; index < followers.size(); index++) {
            followers.get(index).sendEntries();
        }
        if (!confirmations.isEmpty()) {
            long round = confirmations.startRound();
            followers.forEach(follower -> follower.sendConfirm(round));
            if (delegator.isOpen()) {
                delegator.sendCommit(LogPrefix.EMPTY, round);
            }
            if (getQuorumValue(Voter::getCountedRound) >= round) {
                services.context().getLoop().execute(this::completeConfirmations);
            }
        }
    }

    /** Handles timeouts, and returns whether a later review is needed. */
    boolean review() {
        appendRate.sampleRate(services.getNanos(), replica.getTail().getLastIndex());
        boolean pending = partialCommits.isWaiting() || partialRounds.isWaiting();
        pending |= serving && delegator.review();
        for (FollowerProgress follower : followers) {
            pending |= follower.review();
        }
        confirmations.failExpired();
        if (!confirmations.isEmpty()) {
            services.scheduler().markDirty(shard);
            return true;
        }
        return pending;
    }

    void handleLinkReset(Peer peer) {
        FollowerProgress follower = findFollower(peer);
        if (follower != null) {
            follower.handleLinkReset();
        }
        delegator.handleLinkReset(peer);
    }

    /** Exits if a peer knows an entry of this epoch that the owner lacks. Its witnesses may have crashed before they published. */
    private void checkForRollback(LogPrefix prefix) {
        LogTail tail = replica.getTail();
        LogPosition position = prefix.position();
        if (position.epoch() == record.epoch()
                && position.index() >= tail.getBase().index()
                && !tail.containsPrefix(prefix)) {
            throw services.network()
                    .getWitness()
                    .getDetector()
                    .markDiskOld("it lacks its own entry at position=%s of shard=%d".formatted(position, shard));
        }
    }

    /** Handles a response that carries this epoch. */
    void handleResponse(Peer peer, PeerResponse response) {
        if (response instanceof PeerResponse.StoreCommitReply reply) {
            delegator.handleStoreReply(peer, reply);
        } else if (response instanceof PeerResponse.FenceDelegationsReply reply) {
            checkForRollback(reply.commit());
            delegator.handleFenceReply(peer, reply);
        } else {
            handleFollowerResponse(peer, response);
        }
    }

    private void handleFollowerResponse(Peer peer, PeerResponse response) {
        FollowerProgress follower = findFollower(peer);
        if (follower == null) {
            return;
        }
        if (response instanceof PeerResponse.Ack ack) {
            follower.handleAck(ack);
            advanceCommitIndex();
        } else if (response instanceof PeerResponse.ConfirmReply reply) {
            follower.handleConfirmReply(reply.round());
            completeConfirmations();
        } else if (response instanceof PeerResponse.FenceReply reply) {
            checkForRollback(reply.summary().getPrefix(reply.summary().last()));
            follower.handleFenceReply(reply);
        } else if (response instanceof PeerResponse.ProbeRequired) {
            follower.handleProbeRequired();
        }
    }

    void stop() {
        stopped = true;
        if (serving) {
            serving = false;
            services.listener().onServingStopped(shard);
        }
        confirmations.failAll();
    }

    private void handleLocalSync(long index) {
        if (!stopped) {
            localVoter.recordSync(index);
            if (delegator.isOpen() && index > replica.getCommitIndex()) {
                delegator.relayCommit(replica.getTail().getPrefix(index));
            }
            advanceCommitIndex();
        }
    }

    private void advanceCommits() {
        advanceCommitIndex();
        completeConfirmations();
    }

    private void advanceCommitIndex() {
        if (stopped) {
            return;
        }
        // An earlier epoch's entry can be on a quorum and still be replaced, until an entry of this epoch follows it.
        long firstIndex = serving ? replica.getCommitIndex() + 1 : epochStartIndex;
        long quorumIndex = getQuorumValue(Voter::getCountedIndex);
        if (quorumIndex >= firstIndex) {
            services.scheduler().activateShard(shard);
        }
        long commitIndex = partialCommits.admitEntries(firstIndex, quorumIndex);
        if (commitIndex < firstIndex) {
            return;
        }
        replica.advanceCommitIndex(commitIndex);
        if (serving) {
            services.listener().onCommitted(shard, commitIndex);
            return;
        }
        serving = true;
        LogTail tail = replica.getTail();
        EntryBatch unapplied = tail.readBatch(tail.getBase().index(), commitIndex, Long.MAX_VALUE);
        services.listener().onServingStarted(shard, record.epoch(), unapplied.getUserEntries());
    }

    private void completeConfirmations() {
        if (!stopped && (!confirmations.isEmpty() || partialRounds.isWaiting())) {
            confirmations.completeRounds(partialRounds.admitEntries(1, getQuorumValue(Voter::getCountedRound)));
        }
    }

    private long getQuorumValue(ToLongFunction<Voter> getValue) {
        long value = Quorum.getMajorityValue(voters, getValue);
        return nextVoters.isEmpty() ? value : Math.min(value, Quorum.getMajorityValue(nextVoters, getValue));
    }

    private Voter getVoter(String nodeId) {
        return services.context().isLocalNode(nodeId)
                ? localVoter
                : Objects.requireNonNull(findFollower(services.network().getPeer(nodeId)));
    }

    private @Nullable FollowerProgress findFollower(Peer peer) {
        for (int index = 0; index < followers.size(); index++) {
            if (followers.get(index).getPeer() == peer) {
                return followers.get(index);
            }
        }
        return null;
    }
}
