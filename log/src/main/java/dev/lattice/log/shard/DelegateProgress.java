package dev.lattice.log.shard;

import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.log.witness.Delegation;

/** The owner's side of one delegate. Its match index is that of a stored position, not of stored entries. */
final class DelegateProgress extends Voter {
    private final Peer peer;
    private final Delegation delegation;
    private final long incarnation;
    private long sentIndex;
    private long sentRound;
    private long matchIndex;
    private long confirmedRound;

    DelegateProgress(Peer peer, Delegation delegation, long incarnation) {
        this.peer = peer;
        this.delegation = delegation;
        this.incarnation = incarnation;
    }

    Peer getPeer() {
        return peer;
    }

    @Override
    boolean isVerified() {
        return true;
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

    void sendCommit(LogPrefix commit, long round) {
        long index = commit.position().index();
        if ((sentIndex < index || sentRound < round) && peer.isWritable()) {
            sentIndex = Math.max(sentIndex, index);
            sentRound = Math.max(sentRound, round);
            peer.scheduleRequest(createRequest(commit, round));
        }
    }

    PeerRequest.StoreCommit createRequest(LogPrefix commit, long round) {
        return new PeerRequest.StoreCommit(
                delegation.shard(), delegation.epoch(), delegation.number(), incarnation, round, commit);
    }

    void handleReply(PeerResponse.StoreCommitReply reply) {
        matchIndex = Math.max(matchIndex, reply.index());
        confirmedRound = Math.max(confirmedRound, reply.round());
    }
}
