package dev.lattice.log.shard;

import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.runtime.storage.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes a replica that has moved away. The promised epoch stays, so the node never accepts an earlier owner. */
final class ReplicaRemoval {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRemoval.class);

    private final ShardServices services;
    private final Replica replica;
    private long lastNeededNanos;
    private boolean deleting;

    ReplicaRemoval(ShardServices services, Replica replica) {
        this.services = services;
        this.replica = replica;
        this.lastNeededNanos = services.getNanos();
    }

    /** Delays the deletion. An owner can fence a learner before the learner's watch reports the plan. */
    void postponeRemoval() {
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
        if (!deleting && unusedNanos > services.context().settings().getLinkTimeoutNanos()) {
            deleteReplica();
        }
        return true;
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
            replica.restoreLog(LogPosition.START);
        }
    }

    private void retryDeletion() {
        deleting = false;
        postponeRemoval();
    }
}
