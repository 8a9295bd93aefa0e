package dev.lattice.log.shard;

import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.ReplicaSummary;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.log.transport.PeerRequest;
import dev.lattice.log.transport.PeerResponse;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a replica that has moved away, once all its successors have shown that they hold its entries and know of no damage.
 * A quorum is not enough, because after restarts only a successor that was copied with gaps may know of them. The record
 * alone proves nothing, because the coordinators can lose writes. The promised epoch stays, so the node never accepts an
 * earlier owner.
 */
final class ReplicaRemoval {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRemoval.class);

    private final ShardServices services;
    private final Replica replica;
    private final Set<String> provenSuccessors = new HashSet<>();
    private long lastNeededNanos;
    private long nextPollNanos;
    private boolean member;
    private boolean retentionLogged;
    private boolean deleting;

    ReplicaRemoval(ShardServices services, Replica replica) {
        this.services = services;
        this.replica = replica;
        this.lastNeededNanos = services.getNanos();
        this.member = replica.getTail().getLastIndex() > 0;
        handleRecordChange();
    }

    /** A replica that has moved away stops counting at once, because a record that was rolled back would name it again. */
    void handleRecordChange() {
        provenSuccessors.clear();
        boolean wasMember = member;
        member = Quorum.isMember(getRecord(), services.context().getNodeId());
        if (wasMember && !member) {
            replica.markStale();
        }
    }

    void handleVote(String nodeId, PeerResponse.Vote vote) {
        ReplicaSummary successor = vote.summary();
        if (successor.isIntact()
                && !vote.damaged()
                && !replica.getTail().getLastPosition().isAfter(successor.committed())
                && replica.getCommitIndex() <= successor.committed().index()) {
            provenSuccessors.add(nodeId);
        }
    }

    /** Delays the deletion. An owner can fence a learner before the learner's watch reports the plan. */
    void postponeRemoval() {
        provenSuccessors.clear();
        lastNeededNanos = services.getNanos();
    }

    /** Deletes the replica of a shard of which this node is no member, and returns whether work remains. */
    boolean review() {
        int shard = replica.getShard();
        ShardPlan plan = services.directory().getPlan(shard);
        boolean hasData =
                replica.getTail().getLastIndex() > 0 || replica.getState().needsCopy();
        if (!hasData
                || plan == null
                || plan.targetReplicas().contains(services.context().getNodeId())) {
            return false;
        }
        long unusedNanos = services.getNanos()
                - Math.max(lastNeededNanos, services.directory().getChangeNanos(shard));
        if (deleting || unusedNanos <= services.context().settings().getLinkTimeoutNanos()) {
            return true;
        }
        if (precedesForcedRecovery()) {
            logRetention();
            return false;
        }
        if (provenSuccessors.containsAll(Quorum.listMembers(getRecord()))) {
            deleteReplica();
        } else if (services.getNanos() >= nextPollNanos) {
            pollSuccessors();
        }
        return true;
    }

    /** Returns whether the successors' logs may lack this replica's entries although they end at a higher position. */
    private boolean precedesForcedRecovery() {
        LogPosition last = replica.getTail().getLastPosition();
        return last.index() > 0 && last.epoch() < getRecord().recoveryEpoch();
    }

    private void logRetention() {
        if (!retentionLogged) {
            retentionLogged = true;
            LOGGER.warn(
                    "Keeping the unused replica of shard={} at position={}, because recoveryEpoch={} may have dropped its entries",
                    replica.getShard(),
                    replica.getTail().getLastPosition(),
                    getRecord().recoveryEpoch());
        }
    }

    /** Any answer to a pre-vote describes the sender's log. */
    private void pollSuccessors() {
        provenSuccessors.clear();
        nextPollNanos = services.getNanos() + services.context().settings().leaseTimeoutNanos();
        var preVote = new PeerRequest.PreVote(
                services.directory().getVersionedRecord(replica.getShard()),
                replica.getTail().getLastIndex());
        services.listPeers(Quorum.listMembers(getRecord())).forEach(peer -> peer.sendRequest(preVote));
    }

    private ShardRecord getRecord() {
        return services.directory().getRecord(replica.getShard());
    }

    private void deleteReplica() {
        LOGGER.info("Deleting the replica of shard={}, which has moved away", replica.getShard());
        deleting = true;
        services.transfers().cancelTransfer(replica.getShard());
        replica.markStale();
        replica.discardLog();
        long resetCount = replica.getResetCount();
        var batch = new WriteBatch();
        StoreFormat.deleteShard(batch, replica.getShard());
        // A copy that starts meanwhile waits for a later sync, so its writes follow this deletion.
        services.storage()
                .getGroupCommit()
                .runAfterSync(() -> services.storage()
                        .getStoreWriter()
                        .writeBatch(batch, true, () -> finishDeletion(resetCount), this::retryDeletion));
    }

    private void finishDeletion(long resetCount) {
        deleting = false;
        if (replica.getResetCount() == resetCount) {
            replica.restoreLog(LogPrefix.EMPTY);
        }
    }

    private void retryDeletion() {
        deleting = false;
        postponeRemoval();
    }
}
