package dev.lattice.log.storage;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The replicas of one node, with the journal and the store that they share. It has a replica for every shard. */
public final class NodeStorage {
    /** Receives the storage events that concern a shard's owner. */
    public interface Listener {
        void onApplied(int shard, long appliedIndex);

        void onCopyRequired(int shard);
    }

    private final NodeContext context;
    private final EntryApplier entryApplier;
    private final GroupCommit groupCommit;
    private final DelegateStore delegateStore;
    private final StoreWriter storeWriter;
    private final BatchRetention retention;
    private final BackgroundApplier applier;
    private final JournalCompactor compactor;
    private final StorePurger purger;
    private final List<Replica> replicas = new ArrayList<>();
    private @Nullable Listener listener;
    private @Nullable DiskIdentity identity;
    private long unappliedBytes;

    public NodeStorage(NodeContext context, DiskContents contents, EntryApplier entryApplier) {
        this.context = context;
        this.entryApplier = entryApplier;
        int shardCount = contents.replicas().size();
        groupCommit = new GroupCommit(context, contents.writeCounter());
        delegateStore = new DelegateStore(groupCommit, contents);
        storeWriter = new StoreWriter(context);
        retention = new BatchRetention(context, storeWriter);
        applier = new BackgroundApplier(
                context, shardCount, entryApplier, groupCommit, storeWriter, retention, this::reportApplied);
        compactor = new JournalCompactor(context, groupCommit, storeWriter, this::writeCheckpoint);
        purger = new StorePurger(context, storeWriter);
        var observer = new ReplicaObserver();
        for (int shard = 0; shard < shardCount; shard++) {
            var replica = new Replica(shard, contents.replicas().get(shard), groupCommit, observer);
            replicas.add(replica);
            if (replica.getCommitIndex() > 0) {
                retention.addRecoveredRange(shard, replica.getCommitIndex());
            }
        }
    }

    public void setListener(Listener newListener) {
        listener = newListener;
    }

    public List<Replica> getReplicas() {
        return replicas;
    }

    public Replica getReplica(int shard) {
        return replicas.get(shard);
    }

    public EntryApplier getEntryApplier() {
        return entryApplier;
    }

    public GroupCommit getGroupCommit() {
        return groupCommit;
    }

    public DelegateStore getDelegateStore() {
        return delegateStore;
    }

    public StoreWriter getStoreWriter() {
        return storeWriter;
    }

    /** Delays the applies of a busy {@code shard}, so that a peer whose catch-up has ended still connects to its tail. */
    public void holdTail(int shard) {
        applier.holdTail(shard);
    }

    public boolean isStoreLagging() {
        return applier.isLagging();
    }

    public long getUnappliedBytes() {
        return unappliedBytes;
    }

    /** Writes {@code newIdentity}. The first call also writes the recovered state, which later records build on. */
    public void writeIdentity(DiskIdentity newIdentity) {
        boolean first = identity == null;
        identity = newIdentity;
        if (first) {
            compactor.compactJournal();
        } else {
            JournalFormat.writeIdentity(groupCommit.beginOperation(), newIdentity);
        }
    }

    /**
     * Returns whether entries from other nodes must be refused until the disk has caught up. Uncommitted entries alone
     * never cause this, because they may need further entries to commit; their owners bound them.
     */
    public boolean isOverloaded() {
        long maxBytes = context.settings().maxNodeBacklogBytes();
        return groupCommit.getPendingBytes() > maxBytes / 2
                || (unappliedBytes > maxBytes && (storeWriter.isBusy() || storeWriter.isStalled()));
    }

    /** Returns whether the disk fails, or has needed more than {@code timeoutNanos} for the current journal write. */
    public boolean isStalled(long timeoutNanos) {
        return groupCommit.isStalled(timeoutNanos) || storeWriter.isStalled();
    }

    public void handleTick(IntPredicate isBeingCopied) {
        applier.startDueApplies(replicas, unappliedBytes);
        retention.deleteExpiredBatches(isBeingCopied);
        compactor.compactIfDue();
        purger.purgeIfDue(replicas);
        storeWriter.probeFailedStore();
        groupCommit.probeIdleJournal();
    }

    /** Starts no further disk operation. */
    public void close() {
        groupCommit.close();
        storeWriter.close();
    }

    private void writeCheckpoint() {
        JournalFormat.writeIdentity(groupCommit.beginOperation(), Objects.requireNonNull(identity));
        replicas.forEach(Replica::writeCheckpoint);
        delegateStore.writeCheckpoint();
    }

    private void reportApplied(Replica replica) {
        if (listener != null) {
            listener.onApplied(replica.getShard(), replica.getTail().getBase().index());
        }
    }

    private final class ReplicaObserver implements Replica.Observer {
        @Override
        public void onSizeChanged(long deltaBytes) {
            unappliedBytes += deltaBytes;
        }

        @Override
        public void onCommitAdvanced(Replica replica) {
            applier.scheduleApply(replica);
        }

        @Override
        public void onCopyRequired(Replica replica) {
            if (listener != null) {
                listener.onCopyRequired(replica.getShard());
            }
        }
    }
}
