package dev.lattice.coordination.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.FinalRequestProcessor;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.CommitProcessor;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member's term ends, by a shutdown or the loss of its leader, while a transaction is in progress. */
class TermEndTest {
    private static final byte[] OLD_VALUE = "old".getBytes(UTF_8);
    private static final byte[] NEW_VALUE = "new".getBytes(UTF_8);

    @TempDir
    Path directory;

    /** Without the join, ZooKeeper throws "Committed proposal cached out of order". */
    @Test
    void shutdownWaitsForTransactionThatIsAppliedButNotCached() throws Exception {
        long pausedZxid = 2;
        var pauseSignal = new CompletableFuture<Void>();
        var resumeSignal = new CompletableFuture<Void>();
        var threads = new ServerThreads();
        try (var disk = new MemberDisk(directory)) {
            disk.initializeDatabase();
            var files = new DurableSnapshotLog(disk.getDatabaseDirectory());
            var database = new MemberDatabase(files, threads, () -> false) {
                @Override
                public void addCommittedProposal(Request request) {
                    if (request.zxid == pausedZxid) {
                        pauseSignal.complete(null);
                        resumeSignal.join();
                    }
                    super.addCommittedProposal(request);
                }
            };
            database.loadDataBase();
            List<Request> requests = List.of(createRequest(1, "/a"), createRequest(2, "/b"), createRequest(3, "/c"));
            for (Request request : requests) {
                database.append(request);
            }
            database.commit();
            var shutdown = new FutureTask<Void>(() -> {
                ZooKeeperServer server = createCommittingServer(files, database, requests);
                server.startup();
                pauseSignal.get();
                Thread stoppingThread = Thread.currentThread();
                CompletableFuture.runAsync(() -> {
                    TestEnsemble.waitUntil(
                            () -> !stoppingThread.isAlive() || isJoiningWriters(stoppingThread),
                            "the shutdown waits or has ended");
                    resumeSignal.complete(null);
                });
                server.shutdown();
                return null;
            });

            threads.createThread(shutdown, "shutdown").start();
            shutdown.get();

            assertThat(database.getCommittedLog())
                    .extracting(proposal -> proposal.getZxid())
                    .containsExactly(1L, 2L, 3L);
            database.close();
        }
    }

    /** Without the join, the paused transaction overwrites the later one, and the member serves the old value. */
    @Test
    void commitInProgressAtLossOfLeaderDoesNotOverwriteLaterWrite() throws Exception {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            int leaderIndex = ensemble.findLeader();
            int followerIndex = (leaderIndex + 1) % 3;
            QuorumPeer follower = findPeer(ensemble, followerIndex);
            ZooKeeperServer server = follower.getActiveServer();
            var pausedThread = new CompletableFuture<Thread>();
            var resumeSignal = new CompletableFuture<Void>();
            try {
                try (ZooKeeper client = connectClient(ensemble, leaderIndex)) {
                    client.create("/b", OLD_VALUE, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
                    // The commit thread calls this watcher between the two operations of the next transaction.
                    server.getZKDatabase()
                            .getDataTree()
                            .addWatch(
                                    "/a",
                                    event -> {
                                        pausedThread.complete(Thread.currentThread());
                                        resumeSignal.join();
                                    },
                                    ZooDefs.AddWatchModes.persistent);
                    client.multi(List.of(
                            Op.create("/a", OLD_VALUE, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT),
                            Op.setData("/b", OLD_VALUE, -1)));
                    pausedThread.get();
                    long lastZxid = client.setData("/b", NEW_VALUE, -1).getMzxid();
                    TestEnsemble.waitUntil(
                            () -> server.getTxnLogFactory().getLastLoggedZxid() >= lastZxid,
                            "the follower has logged the later write");
                }

                ensemble.stopMembers(leaderIndex);
                TestEnsemble.waitUntil(
                        () -> isJoiningWriters(follower) || follower.getActiveServer() != server,
                        "the follower waits or has ended its term");
            } finally {
                resumeSignal.complete(null);
            }

            pausedThread.get().join();
            ensemble.readNodeIds(followerIndex);
            assertThat(follower.getActiveServer().getZKDatabase().getData("/b", new Stat(), null))
                    .isEqualTo(NEW_VALUE);
        }
    }

    /** Otherwise the member would win the election with a transaction that its files lack. */
    @Test
    void transactionThatWasAppliedButNotLoggedLeavesNoGapInFiles() throws Exception {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum()) {
            ensemble.writeNode("saved");
            QuorumPeer peer = findPeer(ensemble, 0);
            ZooKeeperServer server = peer.getActiveServer();
            endTermWithUnloggedTransaction(server);

            TestEnsemble.waitUntil(() -> peer.getActiveServer() != server, "the term has ended");
            ensemble.writeNode("later");

            assertThat(peer.getActiveServer().getZKDatabase().getNode("/unlogged"))
                    .isNull();
            assertThat(ensemble.readNodeIds(0)).containsExactly("later", "saved");
            ensemble.stopMembers(0);
            try (var disk = new MemberDisk(ensemble.getDataDirectory(0))) {
                assertThat(disk.recoverDatabase()).isNotNull();
            }
        }
    }

    @Test
    void clusterIdRemainsKnownWhileTreeIsDiscarded() throws Exception {
        var isReachable = new AtomicBoolean(true);
        try (var ensemble = new TestEnsemble(directory, 1, null)) {
            EmbeddedZooKeeper member =
                    ensemble.startServer(0, new ServerThreads(), new ElectionAbstention(isReachable::get, () -> 0));
            try {
                try (var admin = new ClusterAdmin(ensemble.getEnsemble())) {
                    admin.putRecord(MetadataTable.CLUSTER, ClusterConfig.KEY, new ClusterConfig(77, 1));
                }
                assertThat(member.readClusterId()).isEqualTo(77);
                isReachable.set(false);
                ZooKeeperServer server = findPeer(ensemble, 0).getActiveServer();

                endTermWithUnloggedTransaction(server);

                TestEnsemble.waitUntil(() -> !server.getZKDatabase().isInitialized(), "the tree is discarded");
                assertThat(member.readClusterId()).isEqualTo(77);
            } finally {
                member.stop();
            }
        }
    }

    @Test
    void stopsServerThatLeaderStartedAfterItsShutdown() throws Exception {
        var threads = new ServerThreads();
        try (var ensemble = new TestEnsemble(directory, 1, null)) {
            EmbeddedZooKeeper member = ensemble.startServer(0, threads, new ElectionAbstention(() -> true, () -> 0));
            TestEnsemble.waitUntil(member::isServing, "the member leads");
            ZooKeeperServer server = findPeer(ensemble, 0).getActiveServer();
            member.stop();
            ((LeaderZooKeeperServer) server).createSessionTracker();
            var lateStart = new FutureTask<>(server::startup, null);
            threads.createThread(lateStart, "late-start").start();
            lateStart.get();
            assertThat(server.isRunning()).isTrue();

            member.stop();

            assertThat(server.isRunning()).isFalse();
        }
    }

    private static void endTermWithUnloggedTransaction(ZooKeeperServer server) {
        // The server's monitor delays the next election until the transaction is applied.
        synchronized (server) {
            server.shutdown();
            long zxid = server.getZKDatabase().getDataTreeLastProcessedZxid() + 1;
            server.processTxn(createRequest(zxid, "/unlogged"));
        }
    }

    /** Returns a server whose start commits {@code requests}, through the processors of a quorum member. */
    private static ZooKeeperServer createCommittingServer(
            FileTxnSnapLog files, MemberDatabase database, List<Request> requests) {
        return new ZooKeeperServer(files, 200, -1, -1, -1, database, "") {
            @Override
            protected void setupRequestProcessors() {
                var processor =
                        new CommitProcessor(new FinalRequestProcessor(this), "1", true, getZooKeeperServerListener());
                firstProcessor = processor;
                processor.start();
                requests.forEach(processor::commit);
            }
        };
    }

    private static Request createRequest(long zxid, String path) {
        var header = new TxnHeader(0, 0, zxid, 0, ZooDefs.OpCode.create);
        var transaction = new CreateTxn(path, OLD_VALUE, ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
        return new Request(0, 0, ZooDefs.OpCode.create, header, transaction, zxid);
    }

    private static boolean isJoiningWriters(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(ServerThreads.class.getName()));
    }

    private static QuorumPeer findPeer(TestEnsemble ensemble, int index) {
        int port = ensemble.getEnsemble().members().get(index).clientPort();
        return Thread.getAllStackTraces().keySet().stream()
                .filter(QuorumPeer.class::isInstance)
                .map(QuorumPeer.class::cast)
                .filter(peer -> peer.getClientPort() == port)
                .findFirst()
                .orElseThrow();
    }

    private static ZooKeeper connectClient(TestEnsemble ensemble, int index) throws IOException {
        return new ZooKeeper(
                ensemble.getEnsemble().members().get(index).toString(), ZooKeeperSession.TIMEOUT_MILLIS, event -> {});
    }
}
