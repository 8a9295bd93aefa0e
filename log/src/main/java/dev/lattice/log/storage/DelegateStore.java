package dev.lattice.log.storage;

import java.util.Map;
import java.util.TreeMap;

/** The commits that this node witnesses for other owners. Each change joins the next group commit. */
public final class DelegateStore {
    private final GroupCommit groupCommit;
    private final Map<Integer, DelegateState> statesByShard;
    private long firstIncarnation;

    DelegateStore(GroupCommit groupCommit, DiskContents contents) {
        this.groupCommit = groupCommit;
        this.statesByShard = new TreeMap<>(contents.delegateStates());
        this.firstIncarnation = contents.firstDelegateIncarnation();
    }

    /** Returns the incarnation since which the disk is not known to have lost a write. */
    public long getFirstIncarnation() {
        return firstIncarnation;
    }

    /** Records that the disk may lack what the starts before {@code incarnation} have witnessed. */
    public void markOld(long incarnation) {
        firstIncarnation = incarnation;
        JournalFormat.writeFirstDelegateIncarnation(groupCommit.beginOperation(), incarnation);
    }

    /** Stores {@code commit} unless a later one is stored. Returns false if the delegation is fenced. */
    public boolean storeCommit(int shard, long epoch, long number, LogPrefix commit) {
        DelegateState state = getState(shard);
        if (!state.acceptsDelegation(epoch, number)) {
            return false;
        }
        if (commit.position().isAfter(state.commit().position())) {
            putState(shard, new DelegateState(state.minEpoch(), state.minNumber(), commit));
        }
        return true;
    }

    /** Fences the delegations before {@code (epoch, number)}, and returns the highest stored commit. */
    public LogPrefix fenceDelegations(int shard, long epoch, long number) {
        DelegateState state = getState(shard);
        if (state.acceptsDelegation(epoch, number)) {
            putState(shard, new DelegateState(epoch, number, state.commit()));
        }
        return state.commit();
    }

    void writeCheckpoint() {
        if (firstIncarnation > 0) {
            markOld(firstIncarnation);
        }
        statesByShard.forEach(this::writeState);
    }

    private DelegateState getState(int shard) {
        return statesByShard.getOrDefault(shard, DelegateState.EMPTY);
    }

    private void putState(int shard, DelegateState state) {
        statesByShard.put(shard, state);
        writeState(shard, state);
    }

    private void writeState(int shard, DelegateState state) {
        JournalFormat.writeDelegateState(groupCommit.beginOperation(), shard, state);
    }
}
