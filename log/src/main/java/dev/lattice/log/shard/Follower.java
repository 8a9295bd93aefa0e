package dev.lattice.log.shard;

import dev.lattice.log.LogEntry;
import dev.lattice.log.storage.GroupCommit;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.ReplicaState;
import dev.lattice.log.storage.ReplicaSummary;
import dev.lattice.log.transport.InboundLink;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A replica's side of the protocol: answers the requests of owners and claimants. */
final class Follower {
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ShardServices services;
    private final Replica replica;
    private final int shard;
    private @Nullable Runnable refusedPreVote;
    private long idleFromNanos = Long.MIN_VALUE;
    private boolean catchingUp;

    Follower(ShardServices services, Replica replica) {
        this.services = services;
        this.replica = replica;
        this.shard = replica.getShard();
        this.catchingUp = services.directory().getRecord(shard).epoch() > 0;
    }

    /** Returns whether the replica has yet to reach its owner's commit index, after a start or an order to catch up. */
    boolean isCatchingUp() {
        return catchingUp;
    }

    /** Returns whether no owner has recently sent an entry other than the start of an epoch. */
    boolean isIdle() {
        return services.getNanos() >= idleFromNanos;
    }

    void markCaughtUp() {
        catchingUp = false;
    }

    void handlePreVote(InboundLink link, PeerRequest.PreVote preVote) {
        ShardRecord record = services.directory().getRecord(shard);
        if (preVote.record().value().epoch() < record.epoch()) {
            link.sendResponse(new PeerResponse.NewerRecord(services.directory().getVersionedRecord(shard)));
            return;
        }
        // A recorded owner that asks has restarted or given up, so its lease does not count against it.
        boolean vacant = record.owner().equals(link.getNodeId()) || services.isClaimable(shard, link.getNodeId());
        if (record.replicas().contains(link.getNodeId())) {
            refusedPreVote = vacant ? null : () -> handlePreVote(link, preVote);
        }
        boolean behind = preVote.lastIndex() < replica.getTail().getBase().index();
        boolean granted = vacant && !behind && services.health().isDiskHealthy();
        if (granted && preVote.lastIndex() == replica.getTail().getLastIndex()) {
            markCaughtUp();
        }
        var vote = new PeerResponse.Vote(
                shard,
                record.epoch(),
                granted,
                vacant && behind,
                ReplicaSummary.createAnswer(replica),
                replica.isDamageTolerated());
        link.sendResponse(vote);
    }

    /**
     * Answers again the last pre-vote that the lease made this replica refuse. Replicas notice a failure up to a tick
     * apart, and the claimant would otherwise wait for its next attempt.
     */
    void handleLeaseExpiry() {
        Runnable preVote = refusedPreVote;
        refusedPreVote = null;
        if (preVote != null) {
            preVote.run();
        }
    }

    void handleFence(InboundLink link, ShardRecord record) {
        long epoch = record.epoch();
        ShardRecord known = services.directory().getRecord(shard);
        // Two records share an epoch if the coordinators have lost one. This replica's entries belong to the known one.
        if ((known.epoch() != epoch || known.equals(record)) && replica.promiseEpoch(epoch, link.getNodeId())) {
            link.sendAfterSync(new PeerResponse.FenceReply(
                    shard, epoch, services.storage().isOverloaded(), ReplicaSummary.createAnswer(replica)));
        } else {
            link.sendResponse(new PeerResponse.Superseded(shard, epoch));
        }
    }

    void handleAppend(InboundLink link, PeerRequest.Append append) {
        if (!checkEpoch(link, append.epoch())) {
            return;
        }
        if (replica.getState().needsCopy()
                || services.storage().isOverloaded()
                || replica.mergeEntries(append.batch()) != Replica.MergeResult.MERGED) {
            link.sendResponse(new PeerResponse.ProbeRequired(shard, append.epoch()));
            return;
        }
        List<LogEntry> entries = append.batch().entries();
        if (!entries.isEmpty() && entries.get(entries.size() - 1).payload().length > 0) {
            idleFromNanos = services.getNanos() + IDLE_TIMEOUT_NANOS;
        }
        long matchIndex = append.batch().getLastIndex();
        replica.advanceCommitIndex(Math.min(append.commitIndex(), matchIndex));
        if (matchIndex >= append.commitIndex()) {
            markCaughtUp();
        }
        if (!replica.getState().isVerified()
                && append.verificationIndex() > 0
                && matchIndex >= append.verificationIndex()) {
            replica.markVerified();
        }
        link.sendAfterSync(new PeerResponse.Ack(
                shard, append.epoch(), matchIndex, replica.getState().isVerified()));
    }

    /** Drops a relay whose entries this replica lacks. The owner also asks the delegate itself, after the acknowledgement. */
    void handleRelay(InboundLink link, PeerRequest.RelayCommit relay) {
        if (checkEpoch(link, relay.request().epoch())
                && replica.getState().isVerified()
                && replica.getTail().containsPrefix(relay.request().commit())) {
            Peer delegate = services.network().getPeer(relay.delegateId());
            GroupCommit groupCommit = services.storage().getGroupCommit();
            groupCommit.runAfterSync(() -> {
                if (delegate.isWritable()) {
                    delegate.scheduleRequest(relay);
                }
            });
            groupCommit.requestSync();
        }
    }

    void handleCatchUp(InboundLink link, PeerRequest.CatchUp catchUp) {
        if (!checkEpoch(link, catchUp.epoch())) {
            return;
        }
        catchingUp = true;
        if (catchUp.diverged()) {
            services.transfers().handleDivergence(replica);
        }
        services.transfers()
                .startCatchUp(
                        replica,
                        link.getNodeId(),
                        () -> link.sendResponse(new PeerResponse.ProbeRequired(shard, catchUp.epoch())));
    }

    void handleConfirm(InboundLink link, PeerRequest.Confirm confirm) {
        if (checkEpoch(link, confirm.epoch()) && replica.getState().isVerified()) {
            link.sendResponse(new PeerResponse.ConfirmReply(shard, confirm.epoch(), confirm.round()));
        }
    }

    /** Makes the owner look at this replica again. The owner of an idle shard sends nothing that could be refused. */
    void requestProbe() {
        ReplicaState state = replica.getState();
        InboundLink link = services.network().findInboundLink(state.promisedOwner());
        if (link != null) {
            link.sendResponse(new PeerResponse.ProbeRequired(shard, state.promisedEpoch()));
        }
    }

    /** Returns whether the sender holds the promise for {@code epoch}, and tells it otherwise. */
    private boolean checkEpoch(InboundLink link, long epoch) {
        ReplicaState state = replica.getState();
        if (epoch == state.promisedEpoch() && link.getNodeId().equals(state.promisedOwner())) {
            return true;
        }
        link.sendResponse(new PeerResponse.Superseded(shard, epoch));
        return false;
    }
}
