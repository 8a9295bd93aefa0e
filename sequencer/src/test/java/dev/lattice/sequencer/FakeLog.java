package dev.lattice.sequencer;

import dev.lattice.log.LogEntry;
import dev.lattice.log.OwnershipListener;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.ReplicationStatus;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.store.DocumentApplier;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A one-shard log on one node, whose commits, applies, epoch confirmations and failovers a test controls. */
final class FakeLog implements ReplicatedLog {
    static final ClusterConfig CONFIG = new ClusterConfig(42, 1);

    private final EventLoop loop;
    private final KeyValueStore store;
    private final List<LogEntry> entries = new ArrayList<>();
    private final List<Consumer<Boolean>> confirmations = new ArrayList<>();
    private @Nullable OwnershipListener listener;
    private long epoch;
    private int commitIndex;
    private int appliedIndex;
    private boolean serving;

    /** Without a quorum nothing commits and no epoch is confirmed. */
    boolean hasQuorum = true;

    long recoveryEpoch;

    boolean commitsEntries = true;
    boolean appliesEntries = true;
    boolean admitsEntries = true;
    long resetCount;
    int corruptionReportCount;
    List<String> degradedNodeIds = List.of();

    FakeLog(EventLoop loop, KeyValueStore store) {
        this.loop = loop;
        this.store = store;
    }

    @Override
    public void start(OwnershipListener newListener) {
        listener = newListener;
        loop.execute(() -> {
            newListener.onClusterJoined(CONFIG);
            startServing();
            advanceLog();
        });
    }

    @Override
    public long append(int shard, byte[] payload) {
        if (!canAppend(shard)) {
            throw new IllegalStateException("append was called although canAppend is false");
        }
        entries.add(new LogEntry(epoch, entries.size() + 1, payload));
        return entries.size();
    }

    @Override
    public boolean canAppend(int shard) {
        return serving && admitsEntries;
    }

    @Override
    public boolean isStoreLagging() {
        return false;
    }

    @Override
    public boolean hasQuorum(int shard) {
        return serving && hasQuorum;
    }

    @Override
    public long getCommitIndex(int shard) {
        return commitIndex;
    }

    @Override
    public List<LogEntry> listUnappliedEntries(int shard) {
        return List.copyOf(entries.subList(appliedIndex, commitIndex));
    }

    @Override
    public long getResetCount(int shard) {
        return resetCount;
    }

    @Override
    public long getRecoveryEpoch(int shard) {
        return recoveryEpoch;
    }

    @Override
    public void confirmEpoch(int shard, Consumer<Boolean> callback) {
        confirmations.add(callback);
    }

    @Override
    public void reportCorruption(int shard) {
        corruptionReportCount++;
    }

    @Override
    public Set<String> listLiveNodes() {
        return Set.of(SequencerFixture.NODE_ID, "second", "third");
    }

    @Override
    public long getCommitLatencyNanos() {
        return 7_000_000;
    }

    @Override
    public void setDegradedNodes(List<String> nodeIds) {
        degradedNodeIds = nodeIds;
    }

    @Override
    public Health getHealth() {
        return new Health(true, List.of(), List.of(), 0, true, ReplicationStatus.EMPTY);
    }

    @Override
    public void stop(Runnable onStopped) {
        loop.execute(() -> {
            stopServing();
            onStopped.run();
        });
    }

    int getRecordCount() {
        return entries.size();
    }

    List<LogRecord> listRecords() {
        return entries.stream().map(entry -> LogRecord.decode(entry.payload())).toList();
    }

    int getUncommittedCount() {
        return entries.size() - commitIndex;
    }

    long getCommittedSeq(String documentId) {
        for (int index = commitIndex - 1; index >= 0; index--) {
            if (LogRecord.decode(entries.get(index).payload()) instanceof LogRecord.Numbered record
                    && record.documentId().equals(documentId)) {
                return record.seq();
            }
        }
        return 0;
    }

    /** Starts a new epoch, whose log keeps the first {@code survivingCount} uncommitted records. */
    void failOver(int survivingCount) {
        stopServing();
        commitIndex += survivingCount;
        entries.subList(commitIndex, entries.size()).clear();
        hasQuorum = true;
        startServing();
    }

    /** Commits a record of another owner, while this node does not serve. */
    void replicateRecord(LogRecord record) {
        entries.add(new LogEntry(epoch, ++commitIndex, record.encode()));
    }

    void startServing() {
        serving = true;
        getListener().onServingStarted(0, ++epoch, listUnappliedEntries(0));
    }

    void stopServing() {
        serving = false;
        getListener().onServingStopped(0);
        answerConfirmations(false);
    }

    private void advanceLog() {
        RandomGenerator random = loop.getRandom();
        if (serving && hasQuorum) {
            answerConfirmations(true);
            if (commitsEntries && getUncommittedCount() > 0) {
                commitIndex += random.nextInt(getUncommittedCount()) + 1;
                getListener().onCommitted(0, commitIndex);
            }
        }
        if (appliesEntries && appliedIndex < commitIndex && random.nextInt(20) == 0) {
            applyEntries(random.nextBoolean() ? commitIndex : random.nextInt(appliedIndex, commitIndex) + 1);
        }
        loop.schedule(random.nextLong(500_000, 3_000_000), this::advanceLog);
    }

    /** The store reflects the entries some time before the listener hears of it, as on a real node. */
    private void applyEntries(int lastIndex) {
        var batch = new WriteBatch();
        new DocumentApplier().applyEntries(0, entries.subList(appliedIndex, lastIndex), store, batch);
        StoreFormat.putAppliedPrefix(
                batch, 0, new LogPrefix(new LogPosition(epoch, lastIndex), LogPrefix.UNKNOWN_CHECKSUM));
        store.write(batch, true);
        appliedIndex = lastIndex;
        loop.schedule(10_000_000, () -> {
            if (serving) {
                getListener().onApplied(0, lastIndex);
            }
        });
    }

    private void answerConfirmations(boolean confirmed) {
        List<Consumer<Boolean>> callbacks = List.copyOf(confirmations);
        confirmations.clear();
        callbacks.forEach(callback -> callback.accept(confirmed));
    }

    private OwnershipListener getListener() {
        return Objects.requireNonNull(listener);
    }
}
