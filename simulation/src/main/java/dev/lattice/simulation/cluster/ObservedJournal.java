package dev.lattice.simulation.cluster;

import dev.lattice.log.storage.DiskIdentity;
import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.JournalFormat;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.ReplicaState;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.CommitCheck;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Reports what a node's journal has fsynced to the {@link CommitCheck}, and counts the replica states in it. */
final class ObservedJournal implements Journal, JournalFormat.Visitor {
    private final ScheduleContext context;
    private final CommitCheck commitCheck;
    private final String nodeId;
    private final Journal journal;
    private final Map<Integer, String> stateNames = new HashMap<>();
    private final Map<Integer, LogPosition> lastPositions = new HashMap<>();
    private long syncCount;

    ObservedJournal(ScheduleContext context, CommitCheck commitCheck, String nodeId, Journal journal) {
        this.context = context;
        this.commitCheck = commitCheck;
        this.nodeId = nodeId;
        this.journal = journal;
    }

    long getSyncCount() {
        return syncCount;
    }

    @Override
    public void replayRecords(RecordVisitor visitor) {
        journal.replayRecords(visitor);
    }

    @Override
    public void appendRecord(long recordNumber, byte[] record) {
        journal.appendRecord(recordNumber, record);
        syncCount++;
        JournalFormat.readRecord(record, this);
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
        String name =
                state.needsCopy() ? "needs-copy" : state.verification().name().toLowerCase(Locale.ROOT);
        String previousName = stateNames.put(shard, name);
        if (previousName != null && !previousName.equals(name)) {
            context.countPath("log.replica." + previousName + "-to-" + name);
            context.traceEvent(nodeId + " has shard=" + shard + " in " + state);
        }
    }

    @Override
    public void visitEntries(int shard, EntryBatch batch) {
        batch.entries().forEach(entry -> commitCheck.recordSync(nodeId, shard, entry));
        LogPosition previousLast = lastPositions.put(shard, batch.getLastPosition());
        if (previousLast != null
                && !batch.entries().isEmpty()
                && batch.previous().index() < previousLast.index()
                && batch.entries().get(0).epoch() > previousLast.epoch()) {
            context.countPath("log.suffix-truncated");
        }
    }
}
