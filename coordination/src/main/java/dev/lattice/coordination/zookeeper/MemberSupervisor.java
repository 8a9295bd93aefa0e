package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.zookeeper.MemberReport.Position;
import dev.lattice.coordination.zookeeper.MemberReport.State;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.health.OutlierDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a coordinator's ZooKeeper server only when that cannot lose a write. A disk may be old without any sign of it,
 * so a member never votes with its disk on its own authority.
 *
 * <ul>
 *   <li>WAITING to JOINING: a write succeeded through the other members, so they hold every acknowledged write.
 *   <li>WAITING to ELECTING: no quorum is serving, and {@link ColdStartPolicy} selects this member.
 *   <li>JOINING to WAITING: the leader was lost before the copy completed.
 *   <li>ELECTING to WAITING: an operator forces a recovery.
 *   <li>JOINING or ELECTING to FOLLOWING or LEADING, and from those to ELECTING: decided by ZooKeeper.
 * </ul>
 */
final class MemberSupervisor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberSupervisor.class);
    private static final long STARTING_POLL_MILLIS = 50;
    private static final long STEADY_POLL_MILLIS = 250;
    private static final Duration STARTING_PERIOD = Duration.ofSeconds(10);
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(2);

    /** Bounds the elections under a load that makes any leader slow. */
    private static final Duration RESIGNATION_INTERVAL = Duration.ofSeconds(30);

    private final MemberAddress self;
    private final MemberDisk disk;
    private final ControlClient controlClient;
    private final ControlClient probeClient;
    private final MemberMonitor monitor;
    private final DiskProbe diskProbe;
    private final ScheduledExecutorService monitorExecutor =
            Executors.newScheduledThreadPool(2, new DefaultThreadFactory("coordinator-monitor", true));
    private final EventLoop loop;
    private final ServerThreads threads = new ServerThreads();
    private final Thread thread = threads.createThread(this::runUntilClosed, "coordinator-supervisor");
    private final CountDownLatch closeSignal = new CountDownLatch(1);
    private volatile Ensemble ensemble;
    private volatile MemberReport report;
    private volatile Set<MemberAddress> lostMembers = Set.of();
    private @Nullable EmbeddedZooKeeper server;
    private long stateStartNanos = System.nanoTime();
    private long lastResignationNanos = System.nanoTime() - RESIGNATION_INTERVAL.toNanos();

    MemberSupervisor(Ensemble ensemble, MemberAddress self, MemberDisk disk, EventLoop loop) throws IOException {
        this.ensemble = ensemble;
        this.self = self;
        this.disk = disk;
        this.loop = loop;
        controlClient = new ControlClient(ensemble);
        probeClient = new ControlClient(ensemble);
        monitor = new MemberMonitor(self, probeClient::requestReport, System::nanoTime);
        diskProbe = new DiskProbe(disk::syncLockFile, System::nanoTime);
        report = createReport(State.WAITING, disk.recoverDatabase(), "starting");
    }

    void start() {
        thread.start();
        monitorExecutor.scheduleWithFixedDelay(diskProbe::probeDisk, 0, DiskProbe.INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        monitorExecutor.scheduleWithFixedDelay(
                () -> monitor.sampleMembers(ensemble.members()),
                0,
                OutlierDetector.SAMPLE_INTERVAL_NANOS,
                TimeUnit.NANOSECONDS);
    }

    /** The disk's state is added here, because a stalled disk can block the thread that updates the report. */
    MemberReport getReport() {
        return report.withDiskFailing(diskProbe.isFailing());
    }

    /** Gives an empty disk a database without records. Does nothing to any other disk. */
    synchronized void initializeDisk() throws IOException {
        if (report.hasEmptyDisk()) {
            disk.initializeDatabase();
            setReport(State.WAITING, disk.recoverDatabase(), "initialized");
        }
    }

    /** Stops a server that is not part of a quorum, so that the report has the position of its disk. */
    synchronized void stopElection() throws IOException, InterruptedException {
        if (server != null && !server.isServing()) {
            stopServer(server, "an operator is forcing a recovery");
        }
    }

    /** Gives every shard in this member's database a new generation. The member must be waiting with data. */
    synchronized void startNewGenerations() throws IOException {
        Position position = report.position();
        if (position == null || !report.hasHistory()) {
            throw new IllegalArgumentException("Cannot rewrite the database of a coordinator with report=" + report);
        }
        ShardRecordRewriter.startNewGenerations(
                disk.getDatabaseDirectory(), position.currentEpoch(), System.currentTimeMillis());
        setReport(State.WAITING, disk.recoverDatabase(), "its shards have new generations");
    }

    /** Lets the next cold start proceed without answers from {@code members}. */
    void setLostMembers(Set<MemberAddress> members) {
        LOGGER.warn("An operator declared coordinators {} lost", members);
        lostMembers = members;
    }

    @Override
    public void close() throws IOException {
        closeSignal.countDown();
        monitorExecutor.shutdown();
        try {
            thread.join();
            if (server != null) {
                server.stop();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        controlClient.close();
        probeClient.close();
    }

    private void runUntilClosed() {
        try {
            do {
                if (report.state() == State.WAITING) {
                    startServerIfSafe();
                } else {
                    checkServer();
                    adoptReplacementIfNeeded();
                }
            } while (!closeSignal.await(getPollIntervalMillis(), TimeUnit.MILLISECONDS));
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException("Coordinator " + self + " cannot continue", exception);
        }
    }

    private long getPollIntervalMillis() {
        return report.state().isServing() || hasElapsed(stateStartNanos, STARTING_PERIOD)
                ? STEADY_POLL_MILLIS
                : STARTING_POLL_MILLIS;
    }

    private void startServerIfSafe() throws IOException {
        Map<MemberAddress, MemberReport> reports = controlClient.fetchReports(ensemble.members().stream()
                .filter(member -> !member.equals(self))
                .toList());
        for (Map.Entry<MemberAddress, MemberReport> peer : reports.entrySet()) {
            // Lists of different lengths have majorities that do not intersect.
            int memberCount = peer.getValue().members().size();
            if (peer.getValue().state() != State.WAITING
                    && memberCount != ensemble.members().size()) {
                synchronized (this) {
                    setReport(
                            State.WAITING,
                            report.position(),
                            "coordinator %s runs with memberCount=%d, not memberCount=%d; the number of coordinators is fixed"
                                    .formatted(
                                            peer.getKey(),
                                            memberCount,
                                            ensemble.members().size()));
                }
                return;
            }
        }
        Optional<Long> quorumClusterId =
                reports.values().stream().anyMatch(peer -> peer.state().isServing())
                        ? writeThroughPeers()
                        : Optional.empty();
        synchronized (this) {
            if (quorumClusterId.isPresent()) {
                if (report.clusterId() != ClusterIdentity.UNKNOWN_ID && report.clusterId() != quorumClusterId.get()) {
                    setReport(
                            State.WAITING,
                            report.position(),
                            "its data directory belongs to clusterId=%d, not to clusterId=%d; give it an empty one"
                                    .formatted(report.clusterId(), quorumClusterId.get()));
                    return;
                }
                setReport(State.JOINING, null, "copying the leader's database");
                disk.moveDatabaseAside();
            } else if (!tryBeginElection(reports)) {
                return;
            }
            server = startServer();
        }
    }

    /** Reports ELECTING if this member may vote with its disk, and otherwise what it waits for. */
    private boolean tryBeginElection(Map<MemberAddress, MemberReport> reports) {
        Position position = report.position();
        reports.put(self, report);
        Optional<String> blocker = ColdStartPolicy.findBlocker(ensemble, self, reports, lostMembers);
        if (blocker.isPresent()) {
            setReport(State.WAITING, position, blocker.get());
            return false;
        }
        setReport(State.ELECTING, null, "cold start from " + position);
        return true;
    }

    /** Returns the quorum's cluster ID. This member's server is stopped, so the write that precedes a read needs a majority of the others. */
    private Optional<Long> writeThroughPeers() {
        var quorumIdentity = new ClusterIdentity();
        try (var store = new ZooKeeperMetadataStore(ensemble, loop, quorumIdentity)) {
            return new BlockingMetadataStore(store, loop)
                    .readTable(MetadataTable.CLUSTER)
                    .map(unused -> quorumIdentity.getClusterId());
        }
    }

    private synchronized void checkServer() throws IOException, InterruptedException {
        EmbeddedZooKeeper runningServer = server;
        if (runningServer == null) {
            return;
        }
        boolean joining = report.state() == State.JOINING;
        if (runningServer.isServing()) {
            if (joining) {
                disk.deletePreviousDatabase();
            }
            lostMembers = Set.of();
            boolean degraded = monitor.isDegraded();
            setReport(
                    runningServer.isLeader() ? State.LEADING : State.FOLLOWING,
                    null,
                    degraded ? "it is slow, so it leaves the clients to the others" : "");
            runningServer.setAcceptingClients(!degraded);
            if (degraded && runningServer.isLeader() && hasElapsed(lastResignationNanos, RESIGNATION_INTERVAL)) {
                lastResignationNanos = System.nanoTime();
                runningServer.resignLeadership();
            }
        } else if (!runningServer.isRunning()
                || (joining && runningServer.isSearchingForLeader() && hasElapsed(stateStartNanos, JOIN_TIMEOUT))) {
            stopServer(runningServer, "its server stopped without a leader");
        } else if (report.state().isServing()) {
            setReport(State.ELECTING, null, "it lost its quorum");
        }
    }

    /** A replacement at a new address can win an election, and this member would then try its old address for good. */
    private void adoptReplacementIfNeeded() throws IOException, InterruptedException {
        if (report.state() != State.ELECTING || !hasElapsed(stateStartNanos, ELECTION_TIMEOUT)) {
            return;
        }
        Optional<List<MemberAddress>> members = MemberReplacement.findNewMembers(controlClient, report);
        synchronized (this) {
            if (members.isPresent() && members.get().contains(self) && server != null) {
                LOGGER.warn(
                        "Coordinator {} continues with coordinators={}; give it that list at its next start",
                        self,
                        members.get());
                ensemble = new Ensemble(members.get(), ensemble.credentials());
                server.stop();
                server = startServer();
                setReport(State.ELECTING, null, "a member has a new address");
            }
        }
    }

    private EmbeddedZooKeeper startServer() throws IOException {
        var abstention = new ElectionAbstention(monitor::isMajorityReachable, System::nanoTime);
        return new EmbeddedZooKeeper(ensemble, self, disk.getDatabaseDirectory(), threads, abstention);
    }

    private void stopServer(EmbeddedZooKeeper runningServer, String reason) throws IOException, InterruptedException {
        runningServer.stop();
        server = null;
        setReport(State.WAITING, disk.recoverDatabase(), reason);
    }

    private void setReport(State state, @Nullable Position position, String detail) {
        if (state != report.state() || !detail.equals(report.detail())) {
            LOGGER.info("Coordinator {} is {}{}", self, state, detail.isEmpty() ? "" : ": " + detail);
        }
        if (state != report.state()) {
            stateStartNanos = System.nanoTime();
        }
        report = createReport(state, position, detail);
    }

    private MemberReport createReport(State state, @Nullable Position position, String detail) {
        long clusterId = server == null ? disk.getClusterId() : server.readClusterId();
        return new MemberReport(
                ensemble.members(),
                state,
                position,
                detail,
                NodeRelease.CURRENT,
                clusterId,
                monitor.listSlowMembers(),
                false);
    }

    private static boolean hasElapsed(long startNanos, Duration duration) {
        return System.nanoTime() - startNanos >= duration.toNanos();
    }
}
