package dev.lattice.log;

import dev.lattice.log.cluster.Registration;
import dev.lattice.log.shard.ShardHost;
import dev.lattice.protocol.cluster.ReplicationStatus;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The fenced, replicated log of one sequencer. This class drives its life cycle; {@link ShardHost} does the work. */
public final class LogNode implements ReplicatedLog {
    private record JoinedNode(ShardHost host, Registration.Result registration) {}

    private final NodeContext context;
    private final EntryApplier applier;
    private @Nullable Registration registration;
    private @Nullable JoinedNode joined;
    private @Nullable Shutdown shutdown;
    private boolean stopped;

    public LogNode(LogEnvironment environment, LogSettings settings, EntryApplier applier) {
        this.context = new NodeContext(environment, settings, new LeaseClock(environment.loop(), settings));
        this.applier = applier;
    }

    @Override
    public void start(OwnershipListener listener) {
        if (registration != null) {
            throw new IllegalStateException("The log of nodeId=" + context.getNodeId() + " was already started");
        }
        registration = new Registration(context, applier, result -> joinCluster(result, listener));
        registration.start();
        handleTick();
    }

    @Override
    public long append(int shard, byte[] payload) {
        if (payload.length == 0) {
            throw new IllegalArgumentException("Cannot append an empty payload to shard=" + shard);
        }
        return getHost().appendEntry(shard, payload);
    }

    @Override
    public boolean canAppend(int shard) {
        return joined != null && joined.host().canAppend(shard);
    }

    @Override
    public boolean isStoreLagging() {
        return joined != null && joined.host().isStoreLagging();
    }

    @Override
    public boolean hasQuorum(int shard) {
        return joined != null && joined.host().hasQuorum(shard);
    }

    @Override
    public long getCommitIndex(int shard) {
        return getHost().getReplica(shard).getCommitIndex();
    }

    @Override
    public List<LogEntry> listUnappliedEntries(int shard) {
        return getHost().getReplica(shard).listUnappliedEntries();
    }

    @Override
    public long getResetCount(int shard) {
        return getHost().getReplica(shard).getResetCount();
    }

    @Override
    public long getRecoveryEpoch(int shard) {
        return getHost().getRecoveryEpoch(shard);
    }

    @Override
    public void confirmEpoch(int shard, Consumer<Boolean> callback) {
        getHost().confirmEpoch(shard, callback);
    }

    @Override
    public void reportCorruption(int shard) {
        getHost().reportCorruption(shard);
    }

    @Override
    public Set<String> listLiveNodes() {
        return getHost().listLiveNodes();
    }

    @Override
    public long getCommitLatencyNanos() {
        return getHost().getCommitLatencyNanos();
    }

    @Override
    public void setDegradedNodes(List<String> nodeIds) {
        getHost().setDegradedNodes(nodeIds);
    }

    @Override
    public Health getHealth() {
        return joined == null
                ? new Health(true, List.of(), List.of(), 0, false, ReplicationStatus.EMPTY)
                : new Health(
                        joined.host().getNodeHealth().isDiskHealthy(),
                        joined.host().listUnverifiedShards(),
                        joined.host().listUnrepairableShards(),
                        joined.host().countLaggingReplicas(),
                        joined.host().isReachedByPeers(),
                        joined.host().createReplicationStatus());
    }

    @Override
    public void stop(Runnable onStopped) {
        if (stopped || shutdown != null) {
            throw new IllegalStateException("The log of nodeId=" + context.getNodeId() + " was already stopped");
        }
        if (joined != null) {
            shutdown = new Shutdown(context, joined.host(), joined.registration(), () -> {
                stopped = true;
                onStopped.run();
            });
            return;
        }
        stopped = true;
        if (registration != null) {
            registration.cancel();
        }
        context.getLoop().execute(onStopped);
    }

    private void joinCluster(Registration.Result result, OwnershipListener listener) {

        var host = new ShardHost(context, result, listener);
        joined = new JoinedNode(host, result);
        listener.onClusterJoined(result.config());
        host.start();
    }

    private void handleTick() {
        if (stopped) {
            return;
        }
        context.getLoop().schedule(context.settings().tickIntervalNanos(), this::handleTick);
        context.clock().recordTick();
        if (shutdown != null) {
            shutdown.handleTick();
        } else if (joined != null) {
            joined.host().handleTick();
        }
    }

    private ShardHost getHost() {
        if (joined == null) {
            throw new IllegalStateException("nodeId=" + context.getNodeId() + " has not joined the cluster");
        }
        return joined.host();
    }
}
