package dev.lattice.log.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.LogSettings;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ReplicaLog;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A simulated cluster of logs. Every commit is checked against the shard's {@link ShardHistory}. */
public final class LogCluster {
    /** Short enough that a few seconds of absence need a catch-up, and a few more a shard copy. */
    public static final LogSettings COMPACTING = LogSettings.DEFAULT.withCompaction(
            TimeUnit.MILLISECONDS.toNanos(300), TimeUnit.SECONDS.toNanos(1), TimeUnit.SECONDS.toNanos(4), 512);

    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final SimulatedCoordinator coordinator;
    private final LogSettings settings;
    private final List<TestNode> nodes = new ArrayList<>();
    private final List<ShardHistory> histories = new ArrayList<>();
    private long lastPayloadId;
    private boolean loadRunning;

    /** Creates the cluster with up to three replicas per shard, on the first nodes. No node is started. */
    public LogCluster(long seed, int nodeCount, int shardCount, LogSettings settings) {
        this.simulation = new Simulation(seed);
        this.network = new SimulatedNetwork(simulation);
        this.coordinator = new SimulatedCoordinator(simulation, network);
        this.settings = settings;
        for (int index = 0; index < nodeCount; index++) {
            nodes.add(new TestNode(this, "node-" + index));
        }
        List<TestNode> replicas = nodes.subList(0, Math.min(3, nodeCount));
        for (int shard = 0; shard < shardCount; shard++) {
            histories.add(new ShardHistory(shard));
            var record = new ShardRecord(shard, 0, "", listNodeIds(replicas), List.of(), 0);
            coordinator.putRecord(MetadataTable.SHARDS, Integer.toString(shard), record);
            setPlan(shard, replicas.get(shard % replicas.size()), replicas);
        }
        coordinator.putRecord(MetadataTable.CLUSTER, ClusterConfig.KEY, new ClusterConfig(7, shardCount));
    }

    /** Returns a cluster in which every node runs, and shard {@code n} is served by node {@code n % 3}. */
    public static LogCluster startCluster(int nodeCount, int shardCount, LogSettings settings) {
        var cluster = new LogCluster(1, nodeCount, shardCount, settings);
        cluster.nodes.forEach(TestNode::start);
        cluster.waitUntil("the first owners", cluster::isSettled);
        cluster.runFor(Duration.ofSeconds(2));
        return cluster;
    }

    public static List<String> listNodeIds(List<TestNode> nodes) {
        return nodes.stream().map(TestNode::getNodeId).toList();
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public SimulatedCoordinator getCoordinator() {
        return coordinator;
    }

    public List<TestNode> getNodes() {
        return nodes;
    }

    public TestNode getNode(int index) {
        return nodes.get(index);
    }

    public IntStream streamShards() {
        return IntStream.range(0, histories.size());
    }

    public ShardHistory getHistory(int shard) {
        return histories.get(shard);
    }

    public ShardRecord getRecord(int shard) {
        return readRecord(MetadataTable.SHARDS, Integer.toString(shard));
    }

    public List<Long> listEpochs() {
        return streamShards().mapToObj(shard -> getRecord(shard).epoch()).toList();
    }

    public <T> T readRecord(MetadataTable<T> table, String key) {
        return Objects.requireNonNull(coordinator.getRecords(table).get(key)).value();
    }

    public void setPlan(int shard, TestNode preferredOwner, List<TestNode> targetReplicas) {
        var plan = new ShardPlan(shard, preferredOwner.getNodeId(), listNodeIds(targetReplicas));
        coordinator.putRecord(MetadataTable.PLANS, Integer.toString(shard), plan);
    }

    /** Continues {@code shard} from the logs that the active nodes report, as {@code admin force-recover} does. */
    public void forceRecovery(int shard) {
        runFor(Duration.ofNanos(settings.getLinkTimeoutNanos()));
        var logs = new TreeMap<String, ReplicaLog>();
        for (TestNode node : nodes) {
            ReplicaLog log = node.isActive()
                    ? node.getLog().getHealth().replication().ownerlessLogs().get(shard)
                    : null;
            if (log != null) {
                logs.put(node.getNodeId(), log);
            }
        }
        coordinator.putRecord(
                MetadataTable.SHARDS, Integer.toString(shard), getRecord(shard).createForcedRecovery(logs));
    }

    public void partitionNodes(TestNode first, TestNode second) {
        network.partitionHosts(first.getNodeId(), second.getNodeId());
    }

    /** Cuts {@code node} off from the other nodes, but not from the coordinators. */
    public void isolateNode(TestNode node) {
        nodes.forEach(other -> partitionNodes(node, other));
    }

    public boolean isServed(int shard) {
        return nodes.stream().anyMatch(node -> node.isServing(shard));
    }

    /** Returns whether every running node is verified, and every shard is served as its plan says. */
    public boolean isSettled() {
        for (int shard = 0; shard < histories.size(); shard++) {
            if (!isServed(shard)) {
                return false;
            }
        }
        return nodes.stream().allMatch(node -> !node.isRunning() || node.isVerified())
                && streamShards().allMatch(this::isPlanMet);
    }

    /** Appends to every served shard at random times, {@code meanInterval} apart, until {@link #stopLoad}. */
    public void startLoad(Duration meanInterval) {
        loadRunning = true;
        generateLoad(meanInterval.toNanos());
    }

    public void stopLoad() {
        loadRunning = false;
    }

    /** Appends entries through whichever node serves {@code shard}, and waits until they are committed. */
    public void commitEntries(int shard, int entryCount) {
        for (int count = 0; count < entryCount; count++) {
            waitUntil("an owner with a quorum", () -> findOwner(shard).isPresent());
            int previousCount = getHistory(shard).getEntryCount();
            assertThat(findOwner(shard).orElseThrow().getUser().tryAppend(shard, 100))
                    .isPresent();
            waitUntil("a commit", () -> getHistory(shard).getEntryCount() > previousCount);
        }
    }

    /** Runs for {@code duration} and returns the longest time for which any shard committed nothing. */
    public Duration measureLongestPause(Duration duration) {
        int[] entryCounts =
                streamShards().map(shard -> getHistory(shard).getEntryCount()).toArray();
        long[] commitMillis = new long[entryCounts.length];
        long longestMillis = 0;
        for (long nowMillis = 10; nowMillis <= duration.toMillis(); nowMillis += 10) {
            runFor(Duration.ofMillis(10));
            for (int shard = 0; shard < entryCounts.length; shard++) {
                longestMillis = Math.max(longestMillis, nowMillis - commitMillis[shard]);
                if (getHistory(shard).getEntryCount() > entryCounts[shard]) {
                    entryCounts[shard] = getHistory(shard).getEntryCount();
                    commitMillis[shard] = nowMillis;
                }
            }
        }
        return Duration.ofMillis(longestMillis);
    }

    public Optional<TestNode> findOwner(int shard) {
        return nodes.stream()
                .filter(node -> node.isServing(shard) && node.getLog().hasQuorum(shard))
                .findFirst();
    }

    public void runFor(Duration duration) {
        simulation.runFor(duration);
    }

    /** Runs until {@code condition} holds, which is tested every few simulated milliseconds, and returns the time. */
    public Duration waitUntil(String description, BooleanSupplier condition) {
        Duration step = Duration.ofMillis(5);
        Duration elapsed = Duration.ZERO;
        while (!condition.getAsBoolean()) {
            if (elapsed.compareTo(WAIT_TIMEOUT) > 0) {
                throw new AssertionError("Timed out waiting for " + description + ": " + describeState());
            }
            simulation.runFor(step);
            elapsed = elapsed.plus(step);
        }
        return elapsed;
    }

    /** Checks that every shard makes progress, and that each of its replicas then stores exactly the history. */
    public void assertReplicasConverge() {
        stopLoad();
        waitUntil("the cluster to settle", this::isSettled);
        streamShards().forEach(shard -> commitEntries(shard, 1));
        runFor(Duration.ofNanos(2 * settings.applyIntervalNanos()).plusSeconds(1));
        streamShards().forEach(shard -> {
            for (TestNode node : nodes) {
                if (getRecord(shard).replicas().contains(node.getNodeId()) && node.isRunning()) {
                    waitUntil(
                            "the store of " + node.getNodeId(),
                            () -> node.readStoredEntries(shard)
                                    .equals(getHistory(shard).getEntries()));
                }
            }
        });
    }

    LogSettings getSettings() {
        return settings;
    }

    long createPayloadId() {
        return ++lastPayloadId;
    }

    private boolean isPlanMet(int shard) {
        ShardPlan plan = readRecord(MetadataTable.PLANS, Integer.toString(shard));
        ShardRecord record = getRecord(shard);
        return record.owner().equals(plan.preferredOwner())
                && record.nextReplicas().isEmpty()
                && new HashSet<>(record.replicas()).equals(new HashSet<>(plan.targetReplicas()))
                && getHistory(shard).getServedEpoch() == record.epoch()
                && findOwner(shard).map(TestNode::getNodeId).equals(Optional.of(record.owner()));
    }

    private void generateLoad(long meanIntervalNanos) {
        if (!loadRunning) {
            return;
        }
        SplittableRandom random = simulation.getRandom();
        for (int shard = 0; shard < histories.size(); shard++) {
            for (TestNode node : nodes) {
                if (node.isServing(shard)) {
                    node.getUser().tryAppend(shard, random.nextInt(50) == 0 ? 2000 : 20);
                    if (random.nextInt(5) == 0) {
                        node.getUser().confirmEpoch(shard, confirmed -> {});
                    }
                }
            }
        }
        simulation.schedule(random.nextLong(2 * meanIntervalNanos), () -> generateLoad(meanIntervalNanos));
    }

    private String describeState() {
        var description = new StringBuilder();
        streamShards()
                .limit(8)
                .forEach(shard -> description
                        .append('\n')
                        .append(getRecord(shard))
                        .append(readRecord(MetadataTable.PLANS, Integer.toString(shard))));
        for (TestNode node : nodes) {
            description.append('\n').append(node.getNodeId()).append(": ");
            description.append(node.isActive() ? node.getLog().getHealth() : "inactive");
            description
                    .append(" serving=")
                    .append(streamShards().filter(node::isServing).boxed().toList());
        }
        return description.toString();
    }
}
