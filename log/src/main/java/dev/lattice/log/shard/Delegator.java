package dev.lattice.log.shard;

import dev.lattice.log.LogCounter;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.log.witness.Delegation;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets other sequencers witness an ownership's partial commits, so that an absent replica costs the coordinators one
 * write when it leaves and one when it returns. docs/contributors/safety.md has the argument.
 *
 * <pre>
 * CLOSED        -> OPENING   a member is unavailable or keeps being late
 * OPENING       -> OPEN      the coordinators have stored the delegation
 * OPENING, OPEN -> CLOSING   all members keep up, or an in-sync member or a delegate fails
 * CLOSING       -> CLOSED    one delegate has fenced the delegation
 * </pre>
 *
 * Except while CLOSED, every partial commit needs the whole in-sync set, also one that the coordinators witness.
 */
final class Delegator {
    /** A member for which the coordinators witness this many consecutive commits in quick succession is left out. */
    private static final int MAX_PUBLICATION_COUNT = 10;

    /** A change of delegates costs a write to the coordinators, which witness the commits meanwhile. */
    private static final long MIN_DELEGATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private enum Phase {
        CLOSED,
        OPENING,
        OPEN,
        CLOSING
    }

    private final ShardServices services;
    private final NodeContext context;
    private final ShardRecord record;
    private final List<Voter> members;
    private final Runnable advanceCommits;
    private final long startNanos;

    /** The members, and each delegate that has refused a delegation of this epoch. */
    private final Set<String> excludedIds;

    /**
     * The delegates of this epoch that have not answered a fence since. After a resume from a snapshot, one of them may hold
     * the position of an entry that this node has lost, which a takeover would prefer to the entry that replaces it.
     */
    private final Set<Peer> unfencedDelegates = new HashSet<>();

    private Phase phase = Phase.CLOSED;
    private @Nullable Delegation delegation;
    private List<Voter> inSyncMembers = List.of();
    private List<DelegateProgress> delegates = List.of();

    /** The other member of an in-sync set that consists of it and this node. */
    private @Nullable FollowerProgress relayingFollower;

    private long openingStartNanos;
    private LogPrefix sentCommit = LogPrefix.EMPTY;
    private long delegationCount;
    private @Nullable Voter lateMember;
    private int publicationCount;
    private long partialCommitNanos;
    private long closingStartNanos;
    private long nextFenceNanos;

    /** {@code members} are in the order of {@link Quorum#listMembers}. */
    Delegator(ShardServices services, ShardRecord record, List<Voter> members, Runnable advanceCommits) {
        this.services = services;
        this.context = services.context();
        this.record = record;
        this.members = members;
        this.advanceCommits = advanceCommits;
        this.startNanos = services.getNanos();
        this.excludedIds = new HashSet<>(Quorum.listMembers(record));
    }

    boolean isOpen() {
        return phase == Phase.OPEN;
    }

    /** Returns the highest value that a partial commit may have. */
    long getInSyncValue(ToLongFunction<Voter> getValue) {
        return Quorum.getLowestValue(inSyncMembers, getValue);
    }

    /** Returns the value that the in-sync set has reached and every delegate has witnessed. */
    long getWitnessedValue(ToLongFunction<Voter> getValue) {
        return isOpen() ? Math.min(getInSyncValue(getValue), Quorum.getLowestValue(delegates, getValue)) : 0;
    }

    /** Returns whether no delegate answers the fence. Only a takeover by the in-sync set can then end the delegation. */
    boolean needsNewEpoch() {
        return phase == Phase.CLOSING
                && context.clock().getNanosSince(closingStartNanos)
                        > context.settings().leaseTimeoutNanos()
                && getInSyncValue(Voter::getAvailability) > 0;
    }

    /** Asks the delegates to witness {@code commit}, which the in-sync set must have, and {@code round}, which it need not. */
    void sendCommit(LogPrefix commit, long round) {
        if (commit.position().isAfter(sentCommit.position())) {
            sentCommit = commit;
        }
        for (int index = 0; index < delegates.size(); index++) {
            delegates.get(index).sendCommit(commit, round);
        }
    }

    /**
     * Sends {@code commit}, which this node has synced, to the delegates of other zones through the in-sync follower. That
     * saves the round trip which {@link #sendCommit} begins after the follower's acknowledgement.
     */
    void relayCommit(LogPrefix commit) {
        if (relayingFollower == null) {
            return;
        }
        for (int index = 0; index < delegates.size(); index++) {
            DelegateProgress delegate = delegates.get(index);
            Peer peer = delegate.getPeer();
            if (!peer.getZone().equals(context.environment().zone())) {
                relayingFollower.sendRelay(new PeerRequest.RelayCommit(
                        context.getNodeId(), peer.getNodeId(), delegate.createRequest(commit, 0)));
            }
        }
    }

    /** Keeps the delegation open, because a member has missed the timeout of a commit. */
    void recordLateMember() {
        partialCommitNanos = services.getNanos();
    }

    /** Counts a write to the coordinators for a commit that {@code member} lacks. */
    void countPublication(Voter member) {
        publicationCount = member == lateMember && hasRecentPartialCommit() ? publicationCount + 1 : 1;
        lateMember = member;
        partialCommitNanos = services.getNanos();
    }

    /** Records a commit that needed no witness. A member that only stalls now and then stays in the in-sync set. */
    void resetPublicationCount() {
        publicationCount = 0;
    }

    /** Opens or closes the delegation if that is due, and returns whether a later review is needed. */
    boolean review() {
        if (phase == Phase.CLOSED) {
            return openIfDue();
        }
        boolean allAvailable = Quorum.getLowestValue(members, Voter::getAvailability) > 0;
        if ((allAvailable && !hasRecentPartialCommit() && !hasRecoveringMember())
                || delegates.stream().anyMatch(delegate -> !delegate.getPeer().isEligibleOwner())
                || hasSlowDelegate()) {
            closeDelegation();
        }
        if (phase == Phase.CLOSING && services.getNanos() >= nextFenceNanos) {
            sendFences();
        }
        return phase == Phase.CLOSING || members.stream().allMatch(Voter::isReachable);
    }

    void closeDelegation() {
        if (phase == Phase.OPENING || phase == Phase.OPEN) {
            phase = Phase.CLOSING;
            closingStartNanos = services.getNanos();
            services.scheduler().activateShard(record.shard());
            sendFences();
        }
    }

    /** Requests on the link may be lost, so no later one may be assumed to follow them. */
    void handleLinkReset(Peer peer) {
        if (delegates.stream().anyMatch(delegate -> delegate.getPeer() == peer)) {
            closeDelegation();
        }
    }

    void handleStoreReply(Peer peer, PeerResponse.StoreCommitReply reply) {
        if (!isOpen() || reply.number() != delegationCount) {
            return;
        }
        if (!reply.accepted()) {
            excludedIds.add(peer.getNodeId());
            closeDelegation();
            return;
        }
        for (DelegateProgress delegate : delegates) {
            if (delegate.getPeer() == peer) {
                delegate.handleReply(reply);
            }
        }
        advanceCommits.run();
    }

    /** The caller has checked that the owner's log contains the delegate's commit. */
    void handleFenceReply(Peer peer, PeerResponse.FenceDelegationsReply reply) {
        if (reply.number() <= delegationCount) {
            return;
        }
        if (unfencedDelegates.remove(peer) && phase == Phase.CLOSED) {
            openIfDue();
            return;
        }
        if (phase != Phase.CLOSING || !getDelegation().isWitnessedBy(peer.getNodeId(), reply.firstIncarnation())) {
            return;
        }
        // An owner that has resumed from a snapshot has forgotten the commits that it has sent since.
        services.network().getWitness().withdrawDelegation(getDelegation(), sentCommit.selectLater(reply.commit()));
        phase = Phase.CLOSED;
        inSyncMembers = List.of();
        delegates = List.of();
        publicationCount = 0;
        // A successor shares the write that withdraws this delegation.
        openIfDue();
        advanceCommits.run();
    }

    private boolean openIfDue() {
        // A joint record lasts for one commit, and its successor needs the coordinators anyway.
        if (!record.nextReplicas().isEmpty()
                || !context.environment().getClusterLevel().isEnabled(Feature.DELEGATED_WITNESSES)) {
            return false;
        }
        List<Voter> inSync = members.stream().filter(this::isInSync).toList();
        if (inSync.size() == members.size() || 2 * inSync.size() <= members.size()) {
            return false;
        }
        // A reachable member gets time to answer in a new epoch.
        if (context.isWithinLeaseTimeout(startNanos) && members.stream().allMatch(Voter::isReachable)) {
            return true;
        }
        List<String> inSyncIds = inSync.stream()
                .map(member -> record.replicas().get(members.indexOf(member)))
                .toList();
        List<Peer> peers = DelegateSelector.selectDelegates(services, inSyncIds, excludedIds);
        if (peers.stream().anyMatch(unfencedDelegates::contains)) {
            if (services.getNanos() >= nextFenceNanos) {
                sendFences(peers);
            }
            return true;
        }
        if (!peers.isEmpty()) {
            openDelegation(inSync, inSyncIds, peers);
        }
        return isOpening();
    }

    /** Such a member is often late although this shard's replica is current, and each commit would wait for it. */
    private boolean hasRecoveringMember() {
        return services.listPeers(record.replicas()).stream().anyMatch(Peer::isRecovering);
    }

    private boolean hasSlowDelegate() {
        return isOpen()
                && context.clock().getNanosSince(openingStartNanos) > MIN_DELEGATION_NANOS
                && delegates.stream()
                        .anyMatch(delegate -> DelegateSelector.isSlow(services, delegate.getPeer(), excludedIds));
    }

    private boolean isOpening() {
        return phase == Phase.OPENING;
    }

    private void openDelegation(List<Voter> inSync, List<String> inSyncIds, List<Peer> peers) {
        var opened = new Delegation(
                record.shard(),
                record.epoch(),
                ++delegationCount,
                inSyncIds,
                peers.stream()
                        .map(peer -> new Delegation.Delegate(peer.getNodeId(), peer.getIncarnation()))
                        .toList());
        phase = Phase.OPENING;
        delegation = opened;
        unfencedDelegates.addAll(peers);
        openingStartNanos = services.getNanos();
        inSyncMembers = inSync;
        List<FollowerProgress> followers = inSync.stream()
                .filter(FollowerProgress.class::isInstance)
                .map(FollowerProgress.class::cast)
                .toList();
        relayingFollower = followers.size() == 1 ? followers.get(0) : null;
        delegates = peers.stream()
                .map(peer -> new DelegateProgress(peer, opened, peer.getIncarnation()))
                .toList();
        context.incrementCounter(LogCounter.DELEGATIONS, 1);
        services.network().getWitness().publishDelegation(opened, () -> {
            if (isOpening() && opened.number() == delegationCount) {
                phase = Phase.OPEN;
                advanceCommits.run();
            }
        });
    }

    private boolean isInSync(Voter member) {
        return member.getAvailability() > 0
                && !(member == lateMember && publicationCount >= MAX_PUBLICATION_COUNT && hasRecentPartialCommit());
    }

    private boolean hasRecentPartialCommit() {
        return context.isWithinLeaseTimeout(partialCommitNanos);
    }

    private void sendFences() {
        sendFences(delegates.stream().map(DelegateProgress::getPeer).toList());
    }

    private void sendFences(List<Peer> peers) {
        nextFenceNanos = services.getNanos() + context.settings().getRetryDelayNanos();
        var fence = new PeerRequest.FenceDelegations(record.shard(), record.epoch(), delegationCount + 1);
        peers.forEach(peer -> peer.scheduleRequest(fence));
    }

    private Delegation getDelegation() {
        return Objects.requireNonNull(delegation);
    }
}
