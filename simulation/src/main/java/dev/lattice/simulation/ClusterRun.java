package dev.lattice.simulation;

import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.cluster.SimulatedCluster;
import dev.lattice.simulation.cluster.StoredReplicas;
import dev.lattice.simulation.fault.Fault;
import dev.lattice.simulation.fault.FaultInjector;
import dev.lattice.simulation.workload.Editor;
import dev.lattice.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A cluster under load, and the phases that every schedule begins and ends with. A violation throws. */
final class ClusterRun {
    /** After any number of overlapping faults. It covers the client's longest backoff and timeouts. */
    private static final Duration USER_RECOVERY_TIMEOUT = Duration.ofSeconds(20);

    /** Covers the replacement of a lost machine, and the copies that follow. */
    private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(60);

    /** A client returns to its preferred gateway within 60 s, and may be redirected from there. */
    private static final Duration ROUTING_TIMEOUT = Duration.ofSeconds(65);

    private static final Duration MAX_RETURN_DELAY = Duration.ofSeconds(60);
    private static final Duration PROBATION_TIMEOUT = Duration.ofSeconds(640);
    private static final Duration CONVERGENCE_TIME = Duration.ofSeconds(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration WAIT_SAMPLE_INTERVAL = Duration.ofMillis(10);

    final ScheduleContext context;
    final SimulatedCluster cluster;
    final Workload workload;
    final FaultInjector faults;

    /** Whether {@link #start} adds consumers of the change feed. */
    boolean hasBackend;

    ClusterRun(ScheduleContext context, ScheduleSettings settings) {
        this.context = context;
        cluster = new SimulatedCluster(context, settings);
        workload = new Workload(cluster);
        faults = new FaultInjector(cluster, workload);
    }

    /** Creates the cluster and the documents, and returns once every editor is typing. */
    void start() {
        context.traceEvent(cluster.getSettings().toString());
        cluster.start();
        waitUntil("cluster creation", REPAIR_TIMEOUT, cluster::isHealthy);
        workload.start();
        waitForUsers();
        if (hasBackend) {
            workload.startBackend();
        }
        cluster.getSequencers().forEach(SequencerHost::takeBackup);
    }

    /** Ends all faults, and requires progress, repair, convergence, identical replicas, no abandoned part and routing by document, in that order. */
    void finish() {
        faults.endFaults();
        context.traceEvent("All faults have ended");
        // A restart of the only gateway would be a new fault. The second wait covers the recovery from it.
        cluster.setOutageAllowed(false);
        waitForUsers();
        cluster.setOutageAllowed(true);
        workload.stopRequests();
        waitUntil("the repair of the cluster", REPAIR_TIMEOUT, () -> scrubCluster() && cluster.areShardsInCells());
        waitForUsers();
        workload.stopTyping();
        runFor(CONVERGENCE_TIME);
        workload.checkConvergence();
        for (DocumentHistory history : cluster.getCommitCheck().listHistories()) {
            history.checkIntents();
            if (history.hasPendingCheck()) {
                workload.readDocumentWithoutEditors(history);
            }
            waitUntil(
                    "the conflict checks of " + history.getDocumentId(),
                    CONVERGENCE_TIME,
                    () -> !history.hasPendingCheck());
            if (history.checkConflicts() > 0) {
                context.countPath("check.conflicts");
            }
            waitUntil("every replica of " + history.getDocumentId(), REPAIR_TIMEOUT, () -> isFullyStored(history));
            listReplicas(history).forEach(replicas -> replicas.checkDocument(history));
        }
        waitUntil("the expiry of abandoned uploads", REPAIR_TIMEOUT, this::areUploadsExpired);
        waitForRoutes();
        if (hasBackend) {
            checkFeeds();
        }
        checkBackgroundFailures();
    }

    private void checkFeeds() {
        cluster.raiseFeatureLevel();
        long startNanos = context.getNanoTime();
        workload.drainFeeds();
        waitUntil(
                "the consumers of the change feed",
                USER_RECOVERY_TIMEOUT,
                () -> workload.areFeedsCurrentAsOf(startNanos));
        workload.checkFeeds();
    }

    /** A gateway on probation refuses the clients that return to it, so their time starts when no gateway is degraded. */
    private void waitForRoutes() {
        waitUntil(
                "the end of every probation",
                PROBATION_TIMEOUT,
                () -> areEditorsRouted() || cluster.getGateways().stream().noneMatch(GatewayHost::isDegraded));
        long startNanos = context.getNanoTime();
        List<Editor> editors = workload.getEditors();
        List<Duration> timeouts = editors.stream()
                .map(editor -> ROUTING_TIMEOUT.plus(
                        MAX_RETURN_DELAY.multipliedBy((1L << editor.countReturnDelayDoublings()) - 1)))
                .toList();
        for (Duration timeout : new TreeSet<>(timeouts)) {
            waitUntil(
                    "every editor's move to its cell",
                    timeout.minusNanos(context.getNanoTime() - startNanos),
                    () -> areEditorsRouted()
                            || IntStream.range(0, editors.size())
                                    .allMatch(index -> editors.get(index).isRouted()
                                            || timeouts.get(index).compareTo(timeout) > 0));
        }
    }

    private boolean areEditorsRouted() {
        return !cluster.usesCells() || workload.getEditors().stream().allMatch(Editor::isRouted);
    }

    void runFor(Duration duration) {
        context.getSimulation().runFor(duration);
    }

    /** Runs the cluster for {@code duration}, and returns the longest time that one of {@code editors} has waited. */
    Duration measureLongestWait(List<Editor> editors, Duration duration) {
        long maxWaitNanos = 0;
        for (long count = duration.dividedBy(WAIT_SAMPLE_INTERVAL); count > 0; count--) {
            runFor(WAIT_SAMPLE_INTERVAL);
            long nowNanos = context.getNanoTime();
            for (Editor editor : editors) {
                maxWaitNanos = Math.max(maxWaitNanos, nowNanos - Math.min(nowNanos, editor.getOutstandingSinceNanos()));
            }
        }
        return Duration.ofNanos(maxWaitNanos);
    }

    void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = context.getNanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (context.getNanoTime() >= deadlineNanos) {
                throw createTimeoutError(description, timeout);
            }
            runFor(POLL_INTERVAL);
        }
    }

    private AssertionError createTimeoutError(String description, Duration timeout) {
        return new AssertionError("Waited %d s for %s\n%s\n%s"
                .formatted(timeout.toSeconds(), description, cluster.describeState(), workload.describeState()));
    }

    /** Returns a value on which two runs of one seed must agree. */
    int computeFingerprint() {
        return Objects.hash(
                context.getSimulation().getScheduledEventCount(),
                cluster.getCommitCheck().listHistories().stream()
                        .map(DocumentHistory::computeHash)
                        .toList());
    }

    private void waitForUsers() {
        long startNanos = context.getNanoTime();
        waitUntil("progress of every user", USER_RECOVERY_TIMEOUT, () -> workload.isCurrentAsOf(startNanos));
    }

    /** Reports damage that no read has found, and returns whether the cluster is healthy and undamaged. */
    private boolean scrubCluster() {
        if (!cluster.isHealthy()) {
            return false;
        }
        List<SequencerHost> damagedHosts =
                cluster.getSequencers().stream().filter(this::hasDamagedReplica).toList();
        damagedHosts.forEach(SequencerHost::reportDamagedShards);
        return damagedHosts.isEmpty();
    }

    private boolean hasDamagedReplica(SequencerHost host) {
        return !host.getStoredReplicas().listDamagedShards().isEmpty();
    }

    private boolean isFullyStored(DocumentHistory history) {
        return listReplicas(history).stream().allMatch(replicas -> replicas.isCurrent(history));
    }

    private boolean areUploadsExpired() {
        return cluster.getCommitCheck().listAbsentHistories().stream()
                .allMatch(history -> !history.getUploads().isUnfinished() && isFullyStored(history));
    }

    private List<StoredReplicas> listReplicas(DocumentHistory history) {
        return cluster.getRecord(history.getDocumentId()).replicas().stream()
                .map(nodeId -> cluster.findSequencer(nodeId).orElseThrow().getStoredReplicas())
                .toList();
    }

    /** A sequencer turns an exception of a background task into a retryable error, which would hide a bug. */
    private void checkBackgroundFailures() {
        Map<String, Long> counts = context.getPathCounts();
        if (counts.containsKey("lattice.sequencer.storage.read.failures")
                && !counts.containsKey("fault." + Fault.CORRUPT_STORE.getName())) {
            throw new AssertionError("A background task failed although no stored value was damaged");
        }
    }
}
