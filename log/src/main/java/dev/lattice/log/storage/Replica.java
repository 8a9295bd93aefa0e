package dev.lattice.log.storage;

import dev.lattice.log.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one shard log. Changes take effect in memory at once and join the open group commit, so a
 * message that reveals one must wait for {@link GroupCommit#runAfterSync}.
 */
public final class Replica {
    /** The result of {@link #mergeEntries}. */
    public enum MergeResult {
        MERGED,
        /** The tail does not contain the position before the entries. */
        UNMATCHED,
        /** The entries contradict committed ones, which only a forced recovery can cause. */
        DIVERGED
    }

    /** Observes the replicas of a node. */
    interface Observer {
        void onSizeChanged(long deltaBytes);

        void onCommitAdvanced(Replica replica);

        void onCopyRequired(Replica replica);
    }

    private final int shard;
    private final LogTail tail;
    private final GroupCommit groupCommit;
    private final Observer observer;
    private ReplicaHealth health;

    /** The promise, and the durable part of {@link #health}. */
    private ReplicaState state;

    private long commitIndex;
    private long reportedBytes;
    private boolean isDamageTolerated;
    private long lastIndexAtCheckpoint = Long.MAX_VALUE;

    Replica(int shard, DiskContents.StoredReplica stored, GroupCommit groupCommit, Observer observer) {
        this.shard = shard;
        this.tail = stored.tail();
        this.state = stored.state();
        this.health = ReplicaHealth.recoverFrom(state, stored.copyCursor());
        this.commitIndex = tail.getBase().index();
        this.groupCommit = groupCommit;
        this.observer = observer;
        reportSize();
    }

    public int getShard() {
        return shard;
    }

    public LogTail getTail() {
        return tail;
    }

    public ReplicaState getState() {
        return state;
    }

    /** See {@link ReplicaSummary#isIntact}. */
    public boolean isIntact() {
        return createSummary().isIntact();
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    /** Returns how often the log was replaced. Background work that started under another count is obsolete. */
    public long getResetCount() {
        return health.resetCount();
    }

    public @Nullable CopyCursor getCopyCursor() {
        return health.copyCursor();
    }

    public void setCopyCursor(CopyCursor cursor) {
        setHealth(health.advanceCopy(cursor));
    }

    /** Returns the committed entries of users that the store may not reflect yet, or none while a copy is needed. */
    public List<LogEntry> listUnappliedEntries() {
        return state.needsCopy()
                ? List.of()
                : tail.readBatch(tail.getBase().index(), commitIndex, Long.MAX_VALUE)
                        .getUserEntries();
    }

    public ReplicaSummary createSummary() {
        return new ReplicaSummary(state, tail.getPosition(commitIndex), tail.getLastPosition());
    }

    /** Promises {@code epoch} to {@code owner}. Returns false if a higher epoch, or another owner, has the promise. */
    public boolean promiseEpoch(long epoch, String owner) {
        if (epoch > state.promisedEpoch()
                || (epoch == state.promisedEpoch() && state.promisedOwner().isEmpty())) {
            setState(state.withPromise(epoch, owner));
        }
        return epoch == state.promisedEpoch() && owner.equals(state.promisedOwner());
    }

    /** Lets the replica count toward a quorum. It must hold everything that it may have acknowledged. */
    public void markVerified() {
        setHealth(health.markVerified());
    }

    /** Records a start without proof that the disk is current. */
    public void markUnverified() {
        setHealth(health.markUnverified());
    }

    /** Records that the replica has lost, or is about to lose, entries that it acknowledged. */
    public void markStale() {
        setHealth(health.markStale());
    }

    /** Drops the entries that the store does not reflect, and with them every claim to be complete. */
    public void dropUnappliedEntries() {
        markStale();
        resetLog(tail.getPrefix(tail.getBase().index()));
    }

    /** Appends an entry of this node's own epoch and returns its index. */
    public long appendEntry(long epoch, byte[] payload) {
        var entry = new LogEntry(epoch, tail.getLastIndex() + 1, payload);
        overwriteEntries(new EntryBatch(tail.getLastPosition(), List.of(entry)));
        return entry.index();
    }

    /** Adds the entries that are missing, and truncates the tail only where it contradicts {@code batch}. */
    public MergeResult mergeEntries(EntryBatch batch) {
        long matchIndex = batch.previous().index();
        if (!tail.containsPosition(batch.previous())) {
            boolean committed = matchIndex >= tail.getBase().index() && matchIndex <= commitIndex;
            return committed ? MergeResult.DIVERGED : MergeResult.UNMATCHED;
        }
        for (LogEntry entry : batch.entries()) {
            if (!tail.containsEntry(entry)) {
                break;
            }
            matchIndex++;
        }
        if (matchIndex < batch.getLastIndex()) {
            if (matchIndex < commitIndex) {
                return MergeResult.DIVERGED;
            }
            overwriteEntries(batch.sliceAfter(matchIndex));
        }
        return MergeResult.MERGED;
    }

    public void advanceCommitIndex(long index) {
        if (index > tail.getLastIndex()) {
            throw new IllegalStateException("Cannot commit index=%d of shard=%d beyond lastIndex=%d"
                    .formatted(index, shard, tail.getLastIndex()));
        }
        if (index > commitIndex) {
            commitIndex = index;
            observer.onCommitAdvanced(this);
        }
    }

    /** Takes the replica out of service. Its data stays until a peer has begun to send a replacement. */
    public void requireCopy() {
        isDamageTolerated = false;
        if (!health.needsCopy()) {
            setHealth(health.markDamaged());
            observer.onCopyRequired(this);
        }
    }

    /** Returns a damaged replica to service as it is, unless a copy has begun to replace it. */
    public void acceptDamagedState() {
        if (health.contents() == ReplicaHealth.Contents.DAMAGED && tail.getLastIndex() > 0) {
            setHealth(health.acceptDamage());
            isDamageTolerated = true;
            observer.onCommitAdvanced(this);
        }
    }

    /** Returns whether the replica is in service although some of its partitions may be unreadable. Not durable. */
    public boolean isDamageTolerated() {
        return isDamageTolerated;
    }

    public void setDamageTolerated(boolean isTolerated) {
        isDamageTolerated = isTolerated && !health.needsCopy();
    }

    /** Drops the log. The caller deletes the stored state, but only after this change is fsynced. */
    public void discardLog() {
        requireCopy();
        setHealth(health.discardLog(tail.getLastPosition()));
        resetLog(LogPrefix.EMPTY);
    }

    /** Returns the replica to service, once the store durably holds the shard's state at {@code applied}. */
    public void restoreLog(LogPrefix applied) {
        setHealth(health.restoreLog());
        resetLog(applied);
    }

    void discardAppliedEntries(long appliedIndex) {
        tail.discardThrough(appliedIndex);
        reportSize();
    }

    /** Writes whatever the records before the previous checkpoint hold and the store does not. */
    void writeCheckpoint() {
        long lastIndex = tail.getLastIndex();
        long appliedIndex = tail.getBase().index();
        JournalFormat.writeState(groupCommit.beginOperation(), shard, state);
        // Without entries, the operation still records the last position, which exposes a store that lost writes.
        long afterIndex = appliedIndex < lastIndexAtCheckpoint ? appliedIndex : lastIndex;
        JournalFormat.writeEntries(
                groupCommit.beginOperation(), shard, tail.readBatch(afterIndex, lastIndex, Long.MAX_VALUE));
        lastIndexAtCheckpoint = lastIndex;
    }

    private void resetLog(LogPrefix prefix) {
        LogPosition base = prefix.position();
        commitIndex = base.index();
        tail.resetTo(base);
        tail.setBaseChecksum(prefix.checksum());
        overwriteEntries(new EntryBatch(base, List.of()));
    }

    private void overwriteEntries(EntryBatch batch) {
        tail.overwriteEntries(batch);
        JournalFormat.writeEntries(groupCommit.beginOperation(), shard, batch);
        // Catch-up can deliver entries of an epoch whose fence has not arrived. They fence earlier owners as well.
        long lastEpoch = tail.getEpoch(tail.getLastIndex());
        if (lastEpoch > state.promisedEpoch()) {
            setState(state.withPromise(lastEpoch, ""));
        }
        reportSize();
    }

    private void setHealth(ReplicaHealth newHealth) {
        health = newHealth;
        setState(state.withHealth(health));
    }

    private void setState(ReplicaState newState) {
        if (!newState.equals(state)) {
            state = newState;
            JournalFormat.writeState(groupCommit.beginOperation(), shard, state);
        }
    }

    private void reportSize() {
        observer.onSizeChanged(tail.getSizeBytes() - reportedBytes);
        reportedBytes = tail.getSizeBytes();
    }
}
