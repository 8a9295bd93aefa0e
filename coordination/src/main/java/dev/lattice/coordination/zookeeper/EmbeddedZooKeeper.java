package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.SyncRequestProcessor;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;

/** One run of a ZooKeeper server in this process. */
final class EmbeddedZooKeeper {
    private static final int TICK_MILLIS = 200;
    /** Followers replace a silent leader after 1.4 s. */
    private static final int SYNC_LIMIT_TICKS = 7;
    /** A follower has 4 s to copy the leader's database, which is under 1 MB at 256 shards. */
    private static final int INIT_LIMIT_TICKS = 20;

    private static final int FAST_LEADER_ELECTION = 3;
    private static final int MAX_CONNECTIONS_PER_HOST = 2_000;

    private final ElectionAbstention abstention;
    private final QuorumPeer peer;
    private final MemberDatabase database;
    private final ServerThreads threads;
    private volatile @Nullable ZooKeeperServer lastLeaderServer;
    private volatile long clusterId = ClusterIdentity.UNKNOWN_ID;

    /** Call on a thread of {@code threads}. */
    EmbeddedZooKeeper(
            Ensemble ensemble,
            MemberAddress self,
            Path databaseDirectory,
            ServerThreads threads,
            ElectionAbstention abstention)
            throws IOException {
        this.threads = threads;
        this.abstention = abstention;
        configureProcess();
        boolean secure = ensemble.credentials() != null;
        if (ensemble.credentials() != null) {
            ZooKeeperTls.configureServer(ensemble.credentials());
        }
        var servers = new HashMap<Long, QuorumServer>();
        for (MemberAddress member : ensemble.members()) {
            long serverId = getServerId(ensemble, member);
            servers.put(
                    serverId,
                    new QuorumServer(serverId, member.resolveQuorumAddress(), member.resolveElectionAddress()));
        }
        ServerCnxnFactory connections = ServerCnxnFactory.createFactory();
        connections.configure(self.resolveClientAddress(), MAX_CONNECTIONS_PER_HOST, -1, secure);
        var files = new DurableSnapshotLog(databaseDirectory);
        peer =
                new QuorumPeer(
                        servers,
                        databaseDirectory.toFile(),
                        databaseDirectory.toFile(),
                        FAST_LEADER_ELECTION,
                        getServerId(ensemble, self),
                        TICK_MILLIS,
                        INIT_LIMIT_TICKS,
                        SYNC_LIMIT_TICKS,
                        SYNC_LIMIT_TICKS,
                        connections) {
                    @Override
                    protected Election makeLEStrategy() {
                        database.discardUnloggedChanges();
                        abstention.waitUntilEligible();
                        return super.makeLEStrategy();
                    }

                    @Override
                    protected synchronized void setLeader(Leader leader) {
                        super.setLeader(leader);
                        if (leader != null) {
                            lastLeaderServer = getActiveServer();
                        }
                    }

                    @Override
                    public void setAcceptedEpoch(long epoch) throws IOException {
                        super.setAcceptedEpoch(epoch);
                        files.syncDirectory();
                    }

                    @Override
                    public void setCurrentEpoch(long epoch) throws IOException {
                        super.setCurrentEpoch(epoch);
                        files.syncDirectory();
                    }
                };
        peer.getTxnFactory().close();
        peer.setTxnFactory(files);
        database = new MemberDatabase(files, threads, () -> peer.getSyncMode() == QuorumPeer.SyncMode.SNAP);
        peer.setZKDatabase(database);
        peer.setSslQuorum(secure);
        peer.setMultiAddressEnabled(false);
        peer.setMultiAddressReachabilityCheckEnabled(false);
        peer.setMaxSessionTimeout(ZooKeeperSession.TIMEOUT_MILLIS);
        peer.initConfigInZKDatabase();
        peer.initialize();
        peer.start();
    }

    /** Sets the options that ZooKeeper reads only from global state. */
    static void configureProcess() {
        // The default, System.exit, waits for the shutdown hook, which joins the thread that called it.
        ServiceUtils.setSystemExitProcedure(exitCode ->
                reportFatalFailure(new IllegalStateException("ZooKeeper cannot continue: exitCode=" + exitCode)));
        // By default a server with an empty database votes, and can elect a leader that lacks acknowledged writes.
        System.setProperty("zookeeper.db.autocreate", "false");
        System.setProperty("zookeeper.admin.enableServer", "false");
        System.setProperty("zookeeper.4lw.commands.whitelist", "");
        System.setProperty(ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());
        System.setProperty("zookeeper.maxCnxns", "0");
        System.setProperty("zookeeper.commitProcessor.numWorkerThreads", "1");
        // Otherwise a single coordinator logs its configuration as an error.
        QuorumPeerConfig.setStandaloneEnabled(false);
        // The default backoff between election messages grows to 60 s.
        System.setProperty("zookeeper.fastleader.maxNotificationInterval", "800");
        // Closing a TLS socket to a silent leader blocks for its read timeout, which would delay the election as long.
        System.setProperty("zookeeper.learner.closeSocketAsync", "true");
        // Bounds the transactions that a start replays, and the size of each log file.
        System.setProperty("zookeeper.snapCount", "20000");
        SyncRequestProcessor.setSnapSizeInBytes(DurableSnapshotLog.MAX_LOG_BYTES);
        // The padding counts toward that limit. Its system property is read too early, when an empty disk is
        // initialized.
        FileTxnLog.setPreallocSize(DurableSnapshotLog.MAX_LOG_BYTES / 8);
    }

    /** Halts a node's process. ZooKeeper's threads have handlers of their own, which only log. */
    static void reportFatalFailure(RuntimeException failure) {
        Thread thread = Thread.currentThread();
        thread.getThreadGroup().uncaughtException(thread, failure);
    }

    boolean isRunning() {
        return peer.isAlive();
    }

    boolean isSearchingForLeader() {
        return peer.getPeerState() == QuorumPeer.ServerState.LOOKING;
    }

    /** Returns the last known ID while the tree is empty, as it is until a discarded one is reloaded. */
    long readClusterId() {
        long storedId = DatabaseCheck.readClusterId(database.getDataTree());
        if (storedId != ClusterIdentity.UNKNOWN_ID) {
            clusterId = storedId;
        }
        return clusterId;
    }

    boolean isLeader() {
        return peer.getPeerState() == QuorumPeer.ServerState.LEADING;
    }

    /** Returns whether the server is synchronized with a quorum and accepts clients. */
    boolean isServing() {
        ZooKeeperServer server = peer.getActiveServer();
        return peer.getZabState() == QuorumPeer.ZabState.BROADCAST && server != null && server.isRunning();
    }

    /** Closes and refuses client connections, or accepts them again. The server must be serving, and still votes. */
    void setAcceptingClients(boolean accepting) {
        peer.setZooKeeperServer(accepting ? peer.getActiveServer() : null);
        if (!accepting) {
            peer.closeAllConnections();
        }
    }

    /** Makes the others elect a leader, which this member then follows. A leader ends its term once its server has stopped. */
    void resignLeadership() {
        ZooKeeperServer server = peer.getActiveServer();
        if (server != null) {
            abstention.recordResignation();
            server.shutdown();
        }
    }

    /** Returns once the server has stopped using its database directory. */
    void stop() throws InterruptedException {
        peer.shutdown();
        peer.join();
        // A leader shuts down only once, which may have been just before it started its server.
        ZooKeeperServer leaderServer = lastLeaderServer;
        if (leaderServer != null) {
            // The files are closed, and only a full shutdown does not replay them.
            leaderServer.shutdown(/* fullyShutDown= */ true);
        }
        threads.joinWriters();
    }

    private static long getServerId(Ensemble ensemble, MemberAddress member) {
        return ensemble.members().indexOf(member) + 1L;
    }
}
