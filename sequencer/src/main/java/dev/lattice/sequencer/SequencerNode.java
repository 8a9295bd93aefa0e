package dev.lattice.sequencer;

import dev.lattice.log.LogEntry;
import dev.lattice.log.LogEnvironment;
import dev.lattice.log.OwnershipListener;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.storage.BlobStore;
import dev.lattice.sequencer.admin.AdminSession;
import dev.lattice.sequencer.comment.CommentWorkers;
import dev.lattice.sequencer.conflict.ConflictWorkers;
import dev.lattice.sequencer.document.ActiveDocuments;
import dev.lattice.sequencer.link.GatewayRoster;
import dev.lattice.sequencer.link.ImportQueue;
import dev.lattice.sequencer.link.KeyedRequests;
import dev.lattice.sequencer.link.LiveService;
import dev.lattice.sequencer.link.RequestSession;
import dev.lattice.sequencer.link.ResumeKeyWatcher;
import dev.lattice.sequencer.link.RevocationRelay;
import dev.lattice.sequencer.link.SequencerHealth;
import dev.lattice.sequencer.link.ServiceContext;
import dev.lattice.sequencer.link.ShardDirectory;
import dev.lattice.sequencer.shard.SequencerMetrics;
import dev.lattice.sequencer.shard.ServedShards;
import dev.lattice.store.FeatureLevelStore;
import dev.lattice.store.RevocationStore;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer role: orders the edits of the documents whose shards {@code log} owns, and serves them to gateways. Every
 * method is called on the node's event loop.
 */
public final class SequencerNode {
    private final LogEnvironment environment;
    private final ReplicatedLog log;
    private final SequencerSettings settings;
    private final RevocationStore revocationStore;
    private @Nullable ClusterMember member;
    private boolean stopping;

    public SequencerNode(
            LogEnvironment environment, ReplicatedLog log, BlobStore revocationFiles, SequencerSettings settings) {
        this.environment = environment;
        this.log = log;
        this.settings = settings;
        this.revocationStore = new RevocationStore(environment, revocationFiles);
    }

    /** Starts the log. Gateways are served once it has joined the cluster. */
    public void start() {
        log.start(new LogListener());
    }

    /** Hands over every shard, then calls {@code onStopped}, after which the event loop may be shut down. */
    public void stop(Runnable onStopped) {
        stopping = true;
        if (member != null) {
            member.statusReporter().reportStopping();
        }
        log.stop(onStopped);
    }

    /** Returns whether the node has joined, its peers reach it and all its replicas count, so that another node may restart. */
    public boolean isReady() {
        return findUnreadyReason().isEmpty();
    }

    /** Returns why the node is not {@linkplain #isReady ready}. */
    public Optional<String> findUnreadyReason() {
        if (member == null || stopping) {
            return Optional.of(stopping ? "it is stopping" : "it has not joined the cluster");
        }
        ReplicatedLog.Health health = log.getHealth();
        if (!health.diskHealthy()) {
            return Optional.of("its disk is stalled, full or failing");
        }
        if (!health.unrepairableShards().containsAll(health.unverifiedShards())) {
            return Optional.of(health.unverifiedShards().size() + " of its replicas have not caught up");
        }
        if (health.laggingReplicaCount() > 0) {
            return Optional.of(
                    health.laggingReplicaCount() + " of its replicas are behind their owners or cut off from them");
        }
        return health.reachedByPeers() ? Optional.empty() : Optional.of("a running peer has not connected to it");
    }

    /** The parts that need the cluster's configuration. */
    private record ClusterMember(ServedShards shards, ShardDirectory directory, StatusReporter statusReporter) {}

    private final class LogListener implements OwnershipListener {
        @Override
        public void onClusterJoined(ClusterConfig config) {
            var metrics = new SequencerMetrics(environment.metrics());
            var shards = new ServedShards(environment, log, config, settings, metrics);
            var activeDocuments = new ActiveDocuments(
                    environment.loop(), settings, environment.getClusterLevel(), environment.metrics());
            var directory = new ShardDirectory(environment, log, config, shards);
            var context = new ServiceContext(
                    environment.nodeId(),
                    environment.loop(),
                    settings,
                    shards,
                    activeDocuments,
                    new ConflictWorkers(
                            environment.loop(),
                            environment.getClusterLevel(),
                            settings,
                            activeDocuments,
                            metrics,
                            environment.metrics()),
                    new CommentWorkers(environment.loop(), environment.getClusterLevel()),
                    directory,
                    new RevocationRelay(environment.loop(), environment.metadata(), revocationStore),
                    new KeyedRequests(shards),
                    new ImportQueue(environment.loop(), log::isStoreLagging, shards.getImportCredits()::hasCredit),
                    metrics);
            var health = new SequencerHealth(environment, settings, log, directory, shards.getStampClock());
            var gateways = new GatewayRoster(environment.loop());
            var statusReporter = new StatusReporter(environment, log, shards, activeDocuments, health, gateways);
            health.setChangeListener(statusReporter::reportChange);
            member = new ClusterMember(shards, directory, statusReporter);
            var liveService = new LiveService(context, health, gateways);
            new ResumeKeyWatcher().start(environment.loop(), environment.metadata(), liveService::setResumeKey);
            liveService.start(environment.network());
            environment.network().listen(Network.Service.REQUEST, link -> new RequestSession(context, link));
            environment
                    .network()
                    .listen(
                            Network.Service.ADMIN,
                            link -> new AdminSession(
                                    environment,
                                    log,
                                    shards,
                                    health::countGateways,
                                    gateways,
                                    context.revocations(),
                                    link));
            statusReporter.start();
            new FeatureLevelStore(environment).start();
        }

        @Override
        public void onServingStarted(int shard, long epoch, List<LogEntry> unappliedEntries) {
            getMember().shards().startServing(shard, epoch, unappliedEntries);
            announceOwnership(shard);
        }

        @Override
        public void onCommitted(int shard, long commitIndex) {
            getMember().shards().handleCommit(shard, commitIndex);
        }

        @Override
        public void onApplied(int shard, long appliedIndex) {
            getMember().shards().handleApply(shard, appliedIndex);
        }

        @Override
        public void onServingStopped(int shard) {
            // Gateways get the new route first, so that they do not resubscribe here.
            getMember().shards().stopServing(shard, () -> announceOwnership(shard));
        }

        private void announceOwnership(int shard) {
            getMember().directory().refreshRoute(shard);
            getMember().statusReporter().reportChange();
        }

        private ClusterMember getMember() {
            return Objects.requireNonNull(member, "The log has not joined the cluster");
        }
    }
}
