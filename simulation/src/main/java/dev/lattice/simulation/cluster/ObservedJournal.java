package dev.lattice.simulation.cluster;

import dev.lattice.log.storage.DelegateState;
import dev.lattice.log.storage.DiskIdentity;
import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.JournalFormat;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.ReplicaState;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.CommitCheck;
import dev.lattice.simulation.check.ReplicaCheck;
import java.util.List;
import java.util.Locale;

/** Reports what a node's journal has fsynced to the checks, and counts the changes of replica states in it. */
final class ObservedJournal implements Journal, JournalFormat.Visitor {
    private final ScheduleContext context;
    private final CommitCheck commitCheck;
    private final String nodeId;
    private final Journal journal;
    private final List<ReplicaCheck> replicaChecks;
    private long syncCount;
    private boolean syncedSinceStart;
    private boolean rolledBack;

    ObservedJournal(SimulatedCluster cluster, String nodeId, Journal journal) {
        this.context = cluster.getContext();
        this.commitCheck = cluster.getCommitCheck();
        this.nodeId = nodeId;
        this.journal = journal;
        replicaChecks =
                commitCheck.createReplicaChecks(nodeId, cluster.getSettings().shardCount());
    }

    long getSyncCount() {
        return syncCount;
    }

    /** A process that has returned to a snapshot may write anything, but no commit may rest on what it writes. */
    void setRolledBack(boolean newRolledBack) {
        rolledBack = newRolledBack;
    }

    @Override
    public void replayRecords(RecordVisitor visitor) {
        syncedSinceStart = false;
        journal.replayRecords(visitor);
    }

    @Override
    public void appendRecord(long recordNumber, byte[] record) {
        if (rolledBack) {
            journal.appendRecord(recordNumber, record);
            return;
        }
        // One record is in flight at a time, so this one shows that the node saw the previous one complete.
        if (syncedSinceStart) {
            replicaChecks.forEach(ReplicaCheck::recordAcknowledgement);
        }
        journal.appendRecord(recordNumber, record);
        syncCount++;
        syncedSinceStart = true;
        JournalFormat.readRecord(record, this);
        replicaChecks.forEach(ReplicaCheck::checkVerification);
    }

    @Override
    public void discardRecordsBefore(long recordNumber) {
        journal.discardRecordsBefore(recordNumber);
        context.countPath("log.journal.compacted");
    }

    @Override
    public void discardAllRecords() {
        journal.discardAllRecords();
        context.countPath("log.journal.damage-detected");
    }

    @Override
    public void visitIdentity(DiskIdentity identity) {}

    @Override
    public void visitState(int shard, ReplicaState state) {
        ReplicaState previous = replicaChecks.get(shard).getState();
        replicaChecks.get(shard).recordState(state);
        if (previous != null && !previous.equals(state)) {
            context.recordTransition(nodeId, "has shard=" + shard + " in " + state);
            if (!describeState(previous).equals(describeState(state))) {
                context.countPath("log.replica." + describeState(previous) + "-to-" + describeState(state));
            }
        }
    }

    @Override
    public void visitEntries(int shard, EntryBatch batch) {
        batch.entries().forEach(entry -> commitCheck.recordSync(nodeId, shard, entry));
        LogPosition previousLast = replicaChecks.get(shard).getLastPosition();
        replicaChecks.get(shard).recordLastPosition(batch.getLastPosition());
        if (!batch.entries().isEmpty()
                && batch.previous().index() < previousLast.index()
                && batch.entries().get(0).epoch() > previousLast.epoch()) {
            context.countPath("log.suffix-truncated");
        }
    }

    @Override
    public void visitDelegateState(int shard, DelegateState state) {
        commitCheck.recordDelegatedCommit(shard, state.commit().position());
        if (state.minEpoch() > 0) {
            context.countPath(
                    state.minNumber() == 0 ? "log.delegate.fenced-by-takeover" : "log.delegate.fenced-by-owner");
        }
    }

    private static String describeState(ReplicaState state) {
        return state.needsCopy() ? "needs-copy" : state.verification().name().toLowerCase(Locale.ROOT);
    }
}
