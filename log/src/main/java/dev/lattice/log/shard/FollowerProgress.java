package dev.lattice.log.shard;

import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogTail;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.ReplicaSummary;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;

/**
 * The owner's side of replication to one peer.
 *
 * <pre>
 * WAITING -> PROBING       a fence is sent
 * PROBING -> REPLICATING   the reported log connects to the owner's memory
 * PROBING -> WAITING       the peer is overloaded, or was told to catch up
 * any     -> WAITING       the link was reset, an append was refused, or unsent entries left the owner's memory
 * </pre>
 */
final class FollowerProgress extends Voter {
    private enum Phase {
        WAITING,
        PROBING,
        REPLICATING
    }

    private final ShardServices services;
    private final Replica replica;
    private final Peer peer;
    private final PeerRequest.Fence fence;
    private final long epoch;
    private Phase phase = Phase.WAITING;
    private long nextProbeNanos;
    private long sentIndex;
    private long sentCommitIndex;
    private long sentRound;
    private long matchIndex;
    private long confirmedRound;
    private long verificationIndex;
    private boolean verified;
    private boolean appendRequired;
    private boolean lacksCommittedEntries;

    FollowerProgress(ShardServices services, Replica replica, Peer peer, PeerRequest.Fence fence) {
        this.services = services;
        this.replica = replica;
        this.peer = peer;
        this.fence = fence;
        this.epoch = fence.record().value().epoch();
    }

    Peer getPeer() {
        return peer;
    }

    @Override
    boolean isVerified() {
        return verified;
    }

    @Override
    boolean isReachable() {
        return peer.isReachable();
    }

    @Override
    long getMatchIndex() {
        return matchIndex;
    }

    @Override
    long getConfirmedRound() {
        return confirmedRound;
    }

    @Override
    long getTimeliness() {
        return peer.isDegraded() ? 0 : getAvailability();
    }

    @Override
    long getMinRoundTripNanos() {
        return peer.getMinRoundTripNanos();
    }

    /** Returns whether the peer could take over by fetching only entries that the owner has in memory. */
    boolean isCaughtUp() {
        return phase == Phase.REPLICATING
                && verified
                && peer.isReachable()
                && matchIndex > 0
                && matchIndex >= replica.getTail().getBase().index();
    }

    /** Returns whether the last probe on the current link has shown that the peer needs a catch-up or a copy. */
    boolean lacksCommittedEntries() {
        return lacksCommittedEntries && peer.isReachable();
    }

    /** Probes the peer if that is due, and returns whether a later review is needed. */
    boolean review() {
        if (phase == Phase.WAITING && peer.isConnected()) {
            if (services.getNanos() < nextProbeNanos) {
                return true;
            }
            phase = Phase.PROBING;
            peer.sendRequest(fence);
        } else if (phase == Phase.REPLICATING && peer.isWritable()) {
            // Followers need the commit index only to apply, so it waits for an append or for this tick.
            appendRequired |= sentCommitIndex < replica.getCommitIndex();
            if (appendRequired || sentIndex < replica.getTail().getLastIndex()) {
                services.scheduler().markDirty(replica.getShard());
            }
        }
        return false;
    }

    void handleLinkReset() {
        verified = false;
        lacksCommittedEntries = false;
        matchIndex = 0;
        scheduleProbe(0);
    }

    void handleProbeRequired() {
        // Refusals of pipelined appends precede the answer to the probe that the first of them caused.
        if (phase != Phase.PROBING) {
            scheduleProbe(0);
            review();
        }
    }

    void handleFenceReply(PeerResponse.FenceReply reply) {
        if (phase != Phase.PROBING) {
            return;
        }
        ReplicaSummary summary = reply.summary();
        LogTail tail = replica.getTail();
        verified = summary.state().isVerified();
        matchIndex = 0;
        sentRound = 0;
        LogPosition shared = findSharedPosition(summary);
        lacksCommittedEntries = summary.state().needsCopy() || !tail.containsPosition(shared);
        if (reply.overloaded()) {
            scheduleProbe(services.context().settings().getRetryDelayNanos());
        } else if (lacksCommittedEntries) {
            boolean diverged = !tail.containsPosition(shared)
                    && shared.index() >= tail.getBase().index();
            peer.sendRequest(new PeerRequest.CatchUp(replica.getShard(), epoch, diverged));
            peer.recordCatchUp();
            scheduleProbe(services.context().settings().getRetryDelayNanos());
        } else {
            phase = Phase.REPLICATING;
            sentIndex = shared.index();
            appendRequired = true;
            // Uncommitted entries are included: an earlier start of the peer may have acknowledged them.
            verificationIndex = verified ? 0 : tail.getLastIndex();
        }
        services.scheduler().markDirty(replica.getShard());
    }

    void handleAck(PeerResponse.Ack ack) {
        if (phase == Phase.REPLICATING) {
            matchIndex = Math.max(matchIndex, ack.matchIndex());
            verified = ack.verified();
        }
    }

    void handleConfirmReply(long round) {
        confirmedRound = Math.max(confirmedRound, round);
    }

    /** Queues the entries that the peer lacks, while its link has room. */
    void sendEntries() {
        LogTail tail = replica.getTail();
        while (phase == Phase.REPLICATING && (appendRequired || sentIndex < tail.getLastIndex()) && peer.isWritable()) {
            if (sentIndex < tail.getBase().index()) {
                scheduleProbe(0);
                return;
            }
            EntryBatch batch = tail.readBatch(
                    sentIndex,
                    tail.getLastIndex(),
                    services.context().settings().batchBytes());
            sentIndex = batch.getLastIndex();
            sentCommitIndex = replica.getCommitIndex();
            appendRequired = false;
            peer.queueRequest(
                    new PeerRequest.Append(replica.getShard(), epoch, sentCommitIndex, verificationIndex, batch));
        }
    }

    /** Only a replicating peer has passed the probe that exposes a resumed owner. */
    void sendRelay(PeerRequest.RelayCommit relay) {
        if (phase == Phase.REPLICATING && peer.isWritable()) {
            peer.scheduleRequest(relay);
        }
    }

    void sendConfirm(long round) {
        if (sentRound < round && verified && peer.isReachable()) {
            sentRound = round;
            peer.queueRequest(new PeerRequest.Confirm(replica.getShard(), epoch, round));
        }
    }

    /** A restarted peer has forgotten its commit index, so it can hold the applied entries and a suffix that was replaced. */
    private LogPosition findSharedPosition(ReplicaSummary summary) {
        LogTail tail = replica.getTail();
        if (tail.containsPrefix(summary.getPrefix(summary.last()))) {
            return summary.last();
        }
        return summary.containsPrefix(tail.getPrefix(tail.getBase().index())) ? tail.getBase() : summary.committed();
    }

    private void scheduleProbe(long delayNanos) {
        phase = Phase.WAITING;
        nextProbeNanos = services.getNanos() + delayNanos;
        services.scheduler().activateShard(replica.getShard());
    }
}
