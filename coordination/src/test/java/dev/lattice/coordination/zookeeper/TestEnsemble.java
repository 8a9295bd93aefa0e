package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.placement.PlacementSettings;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.netty.ClusterCredentials;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.PortRange;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** Real coordinators on free loopback ports, all in the test's process. */
final class TestEnsemble implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Path directory;
    private final NettyEventLoop loop = new NettyEventLoop("test");
    private final Map<Integer, CoordinatorNode> nodes = new TreeMap<>();
    private final List<ZooKeeperMetadataStore> stores = new ArrayList<>();
    private final List<MemberAddress> members = new ArrayList<>();
    private final @Nullable ClusterCredentials credentials;
    private final PortRange ports = PortRange.reserveRange();
    private int nextPort = ports.getBasePort();

    TestEnsemble(Path directory, int memberCount, @Nullable ClusterCredentials credentials) {
        this.directory = directory;
        this.credentials = credentials;
        while (members.size() < memberCount) {
            members.add(allocateAddress());
        }
    }

    static void waitUntil(BooleanSupplier condition, String description) {
        var deadline = new Deadline(TIMEOUT);
        while (!condition.getAsBoolean()) {
            deadline.pauseOrFail(description);
        }
    }

    Ensemble getEnsemble() {
        return new Ensemble(members, credentials);
    }

    Path getDataDirectory(int index) {
        return directory.resolve("coordinator-" + index);
    }

    /** Changes the member list that later starts and connections use. */
    void assignNewAddress(int index) {
        members.set(index, allocateAddress());
    }

    /** Extends the member list that later starts and connections use. */
    void addMember() {
        members.add(allocateAddress());
    }

    void startAllMembers() {
        startMembers(IntStream.range(0, members.size()).toArray());
    }

    /** Starts and initializes every member, and waits until all of them serve. */
    TestEnsemble createQuorum() {
        startAllMembers();
        try (var admin = new EnsembleAdmin(getEnsemble())) {
            admin.initializeMembers(new Deadline(TIMEOUT));
        }
        waitUntilReady();
        return this;
    }

    void startMembers(int... indexes) {
        for (int index : indexes) {
            var settings = new CoordinatorSettings(
                    getEnsemble(), members.get(index).toString(), getDataDirectory(index), PlacementSettings.DEFAULTS);
            nodes.put(index, CoordinatorNode.start(settings, loop, new SimpleMeterRegistry()));
        }
    }

    /** Starts a member's ZooKeeper server on a new database, without a supervisor. The caller stops it. */
    EmbeddedZooKeeper startServer(int index, ServerThreads threads, ElectionAbstention abstention) throws Exception {
        try (var disk = new MemberDisk(getDataDirectory(index))) {
            disk.initializeDatabase();
            var start = new FutureTask<>(() -> new EmbeddedZooKeeper(
                    getEnsemble(), members.get(index), disk.getDatabaseDirectory(), threads, abstention));
            threads.createThread(start, "start").start();
            return start.get();
        }
    }

    void stopMembers(int... indexes) {
        for (int index : indexes) {
            Objects.requireNonNull(nodes.remove(index)).close();
        }
    }

    /** Restarts a member, and returns an action that restarts it with the disk that it has now. */
    Runnable takeSnapshot(int index) {
        Path snapshot = directory.resolve("snapshot-" + index);
        restartWithCopy(index, getDataDirectory(index), snapshot);
        return () -> restartWithCopy(index, snapshot, getDataDirectory(index));
    }

    private void restartWithCopy(int index, Path source, Path target) {
        stopMembers(index);
        try {
            FileOperations.deleteTree(target);
            FileUtils.copyDirectory(source.toFile(), target.toFile());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        startMembers(index);
        waitUntilReady();
    }

    void waitUntilReady() {
        waitUntil(() -> nodes.values().stream().allMatch(CoordinatorNode::isReady), "every running member is ready");
    }

    int findLeader() {
        return nodes.entrySet().stream()
                .filter(entry -> entry.getValue().isLeader())
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    MemberReport fetchReport(int index) {
        try (var admin = new EnsembleAdmin(getEnsemble())) {
            return Objects.requireNonNull(admin.fetchReports().get(members.get(index)));
        }
    }

    BlockingMetadataStore openStore() {
        return openStore(getEnsemble());
    }

    BlockingMetadataStore openStore(Ensemble ensemble) {
        var store = new ZooKeeperMetadataStore(ensemble, loop);
        stores.add(store);
        return new BlockingMetadataStore(store, loop);
    }

    /** Registers a sequencer, and returns once the write is acknowledged. */
    void writeNode(String nodeId) {
        try (var admin = new ClusterAdmin(getEnsemble())) {
            admin.putRecord(MetadataTable.NODES, nodeId, new NodeRecord(nodeId, "127.0.0.1:1", nodeId, 1, -1));
        }
    }

    /** Returns the registered sequencers as one member serves them. */
    Set<String> readNodeIds(int index) {
        try (var admin = new ClusterAdmin(new Ensemble(List.of(members.get(index)), credentials))) {
            return admin.readTable(MetadataTable.NODES).keySet();
        }
    }

    @Override
    public void close() {
        stores.forEach(ZooKeeperMetadataStore::close);
        nodes.values().forEach(CoordinatorNode::close);
        loop.close();
        ports.close();
    }

    private MemberAddress allocateAddress() {
        var address = new MemberAddress("127.0.0.1", nextPort);
        nextPort = address.getControlPort() + 1;
        return address;
    }
}
