package dev.lattice.simulation.cluster;

import dev.lattice.log.LogEntry;
import dev.lattice.log.OwnershipListener;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.CommitCheck;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Stands between a sequencer and its log, and reports each commit to the {@link CommitCheck} before the sequencer. */
final class ObservedLog implements ReplicatedLog {
    private record ServedEpoch(long epoch, ArrayDeque<LogEntry> uncommittedEntries) {}

    private final ScheduleContext context;
    private final CommitCheck commitCheck;
    private final String nodeId;
    private final ReplicatedLog log;
    private final Map<Integer, ServedEpoch> servedEpochs = new HashMap<>();

    ObservedLog(ScheduleContext context, CommitCheck commitCheck, String nodeId, ReplicatedLog log) {
        this.context = context;
        this.commitCheck = commitCheck;
        this.nodeId = nodeId;
        this.log = log;
    }

    @Override
    public void start(OwnershipListener listener) {
        log.start(new ObservingListener(listener));
    }

    @Override
    public long append(int shard, byte[] payload) {
        long index = log.append(shard, payload);
        ServedEpoch served = Objects.requireNonNull(servedEpochs.get(shard));
        served.uncommittedEntries().add(new LogEntry(served.epoch(), index, payload));
        if (commitCheck.isSuperseded(shard, served.epoch())) {
            context.countPath("log.deposed-owner.append");
        }
        return index;
    }

    @Override
    public boolean canAppend(int shard) {
        return log.canAppend(shard);
    }

    @Override
    public boolean isStoreLagging() {
        return log.isStoreLagging();
    }

    @Override
    public boolean hasQuorum(int shard) {
        return log.hasQuorum(shard);
    }

    @Override
    public void confirmEpoch(int shard, Consumer<Boolean> callback) {
        ServedEpoch served = servedEpochs.get(shard);
        if (served == null || !commitCheck.isSuperseded(shard, served.epoch())) {
            log.confirmEpoch(shard, callback);
            return;
        }
        context.countPath("log.deposed-owner.read");
        log.confirmEpoch(shard, confirmed -> {
            if (confirmed) {
                throw new AssertionError(
                        "nodeId=%s confirmed epoch=%d of shard=%d after its successor had begun to serve"
                                .formatted(nodeId, served.epoch(), shard));
            }
            callback.accept(false);
        });
    }

    @Override
    public long getRecoveryEpoch(int shard) {
        return log.getRecoveryEpoch(shard);
    }

    @Override
    public long getCommitIndex(int shard) {
        return log.getCommitIndex(shard);
    }

    @Override
    public List<LogEntry> listUnappliedEntries(int shard) {
        return log.listUnappliedEntries(shard);
    }

    @Override
    public long getResetCount(int shard) {
        return log.getResetCount(shard);
    }

    @Override
    public void reportCorruption(int shard) {
        log.reportCorruption(shard);
    }

    @Override
    public Set<String> listLiveNodes() {
        return log.listLiveNodes();
    }

    @Override
    public long getCommitLatencyNanos() {
        return log.getCommitLatencyNanos();
    }

    @Override
    public void setDegradedNodes(List<String> nodeIds) {
        if (!nodeIds.isEmpty()) {
            context.countPath("sequencer.degraded");
        }
        nodeIds.forEach(degradedId -> context.countPath("degraded." + degradedId));
        context.traceEvent(nodeId + " judges these sequencers degraded: " + nodeIds);
        log.setDegradedNodes(nodeIds);
    }

    @Override
    public Health getHealth() {
        return log.getHealth();
    }

    @Override
    public void stop(Runnable onStopped) {
        log.stop(onStopped);
    }

    private final class ObservingListener implements OwnershipListener {
        private final OwnershipListener listener;

        ObservingListener(OwnershipListener listener) {
            this.listener = listener;
        }

        @Override
        public void onClusterJoined(ClusterConfig config) {
            commitCheck.recordJoin(nodeId);
            listener.onClusterJoined(config);
        }

        @Override
        public void onServingStarted(int shard, long epoch, List<LogEntry> unappliedEntries) {
            commitCheck.recordServingStart(nodeId, shard, epoch);
            servedEpochs.put(shard, new ServedEpoch(epoch, new ArrayDeque<>()));
            unappliedEntries.forEach(entry -> commitCheck.recordCommit(shard, entry));
            listener.onServingStarted(shard, epoch, unappliedEntries);
        }

        @Override
        public void onCommitted(int shard, long commitIndex) {
            ArrayDeque<LogEntry> entries =
                    Objects.requireNonNull(servedEpochs.get(shard)).uncommittedEntries();
            while (!entries.isEmpty() && entries.element().index() <= commitIndex) {
                commitCheck.recordOwnCommit(shard, entries.remove());
            }
            listener.onCommitted(shard, commitIndex);
        }

        @Override
        public void onApplied(int shard, long appliedIndex) {
            listener.onApplied(shard, appliedIndex);
        }

        @Override
        public void onServingStopped(int shard) {
            context.recordTransition(nodeId, "stops serving shard=" + shard);
            if (!Objects.requireNonNull(servedEpochs.remove(shard))
                    .uncommittedEntries()
                    .isEmpty()) {
                context.countPath("log.stopped-with-uncommitted-entries");
            }
            listener.onServingStopped(shard);
        }
    }
}
