package dev.lattice.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.coordination.ClusterCreator;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.protocol.cluster.ReplicationStatus;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The production {@link Placement} over a model of the sequencers. Each second the model fails over, executes plans and
 * reports statuses. A replica copy takes {@link #copyDurationSeconds}.
 */
final class ModelCluster {
    static final Duration REPLACE_AFTER = Duration.ofSeconds(60);
    static final PlacementSettings SETTINGS = PlacementSettings.DEFAULTS.withReplaceAfter(REPLACE_AFTER);

    final SimulatedCoordinator coordinator;
    final Map<Integer, Integer> shardLoads = new TreeMap<>();
    final Set<String> failedDisks = new TreeSet<>();
    final Set<String> degradedNodes = new HashSet<>();
    /** These report to the coordinators, but receive nothing from their peers. */
    final Set<String> unreachableNodes = new HashSet<>();

    final Map<String, List<Integer>> laggingShardsByNode = new TreeMap<>();

    /** Owners postpone planned handovers to these, as they do for a peer that flaps. */
    final Set<String> postponedNodes = new HashSet<>();

    int copyDurationSeconds = 3;
    int handoverCount;
    int moveCount;
    int maxHandoversInOneSecond;
    int maxCopiesToOneNode;
    /** Each reported load is off by up to this fraction. */
    double loadNoise;

    private final Simulation simulation = new Simulation(1);
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final Map<String, NodeRecord> nodes = new TreeMap<>();
    private final Set<String> runningNodes = new TreeSet<>();
    private final Map<Integer, Integer> copySeconds = new HashMap<>();
    private final Map<String, Integer> receivedPageCounts = new HashMap<>();
    private boolean coordinatorAvailable = true;

    /** Creates a cluster with one node in each of {@code zones}, named n0, n1 and so on. */
    ModelCluster(int shardCount, List<String> zones) {
        coordinator = new SimulatedCoordinator(simulation, new SimulatedNetwork(simulation));
        zones.forEach(zone -> startNode("n" + nodes.size(), zone));
        var process = new SimulatedProcess(simulation, "placement");
        MetadataStore store = coordinator.attachProcess(process);
        new ClusterCreator(process, store, zones.size(), shardCount)
                .createCluster(
                        Duration.ofSeconds(1),
                        result -> assertThat(result.status()).isEqualTo(ClusterCreator.Status.CREATED));
        new Placement(process, store, SETTINGS, metrics, () -> true).start();
        runSeconds(20);
    }

    /** @param location a zone, or {@code CELL/ZONE} */
    void startNode(String nodeId, String location) {
        NodeRecord previous = nodes.get(nodeId);
        int zoneIndex = location.indexOf('/') + 1;
        var record = new NodeRecord(
                nodeId,
                nodeId,
                location.substring(zoneIndex),
                previous == null ? 1 : previous.incarnation() + 1,
                -1,
                location.substring(0, Math.max(0, zoneIndex - 1)));
        nodes.put(nodeId, record);
        runningNodes.add(nodeId);
        coordinator.putRecord(MetadataTable.NODES, nodeId, record);
    }

    void stopNode(String nodeId) {
        runningNodes.remove(nodeId);
    }

    void setIntent(String nodeId, NodeIntent.Action action) {
        coordinator.putRecord(MetadataTable.INTENTS, nodeId, new NodeIntent(nodeId, action));
    }

    void setCoordinatorAvailable(boolean available) {
        coordinatorAvailable = available;
        coordinator.setAvailable(available);
    }

    void runSeconds(long secondCount) {
        for (int second = 0; second < secondCount; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            if (coordinatorAvailable) {
                executePlans();
                runningNodes.forEach(this::reportStatus);
            }
        }
    }

    List<ShardRecord> getShards() {
        return coordinator.getRecords(MetadataTable.SHARDS).values().stream()
                .map(Versioned::value)
                .sorted(Comparator.comparingInt(ShardRecord::shard))
                .toList();
    }

    List<Integer> getOwnedShards(String nodeId) {
        return getShards().stream()
                .filter(shard -> shard.owner().equals(nodeId))
                .map(ShardRecord::shard)
                .toList();
    }

    long countReplicas(String nodeId) {
        return getShards().stream()
                .filter(shard -> shard.replicas().contains(nodeId))
                .count();
    }

    long countZones(ShardRecord shard) {
        return shard.replicas().stream()
                .map(nodeId -> Objects.requireNonNull(nodes.get(nodeId)).zone())
                .distinct()
                .count();
    }

    /** Returns how many shards have their replicas in each combination of cells, such as "x" or "xy". */
    Map<String, Long> countShardsByCells() {
        return getShards().stream()
                .collect(Collectors.groupingBy(
                        shard -> shard.replicas().stream()
                                .map(nodeId -> Objects.requireNonNull(nodes.get(nodeId))
                                        .cell())
                                .distinct()
                                .sorted()
                                .collect(Collectors.joining()),
                        Collectors.counting()));
    }

    double getGauge(String name) {
        return metrics.get("lattice.coordination." + name).gauge().value();
    }

    double getPlanChangeCount() {
        return metrics.counter("lattice.coordination.plan.changes").count();
    }

    private void executePlans() {
        int previousHandoverCount = handoverCount;
        var copyCounts = new HashMap<String, Integer>();
        var plans = coordinator.getRecords(MetadataTable.PLANS);
        for (ShardRecord shard : getShards()) {
            ShardPlan plan = Objects.requireNonNull(plans.get(Integer.toString(shard.shard())))
                    .value();
            assertThat(plan.targetReplicas())
                    .doesNotHaveDuplicates()
                    .contains(plan.preferredOwner())
                    .hasSizeGreaterThanOrEqualTo(shard.replicas().size());
            List<String> replicas = copyReplica(shard, plan, copyCounts);
            String owner = selectOwner(shard, plan, replicas);
            if (!owner.equals(shard.owner()) || !replicas.equals(shard.replicas())) {
                coordinator.putRecord(
                        MetadataTable.SHARDS,
                        Integer.toString(shard.shard()),
                        new ShardRecord(shard.shard(), shard.epoch() + 1, owner, replicas, List.of(), 0));
            }
        }
        maxHandoversInOneSecond = Math.max(maxHandoversInOneSecond, handoverCount - previousHandoverCount);
    }

    private List<String> copyReplica(ShardRecord shard, ShardPlan plan, Map<String, Integer> copyCounts) {
        var newReplicas = new ArrayList<>(plan.targetReplicas());
        newReplicas.removeAll(shard.replicas());
        if (newReplicas.size() != 1
                || !isWorking(newReplicas.get(0))
                || unreachableNodes.contains(newReplicas.get(0))
                || !hasQuorum(shard)) {
            copySeconds.remove(shard.shard());
            return shard.replicas();
        }
        maxCopiesToOneNode = Math.max(maxCopiesToOneNode, copyCounts.merge(newReplicas.get(0), 1, Integer::sum));
        receivedPageCounts.merge(newReplicas.get(0), 1, Integer::sum);
        if (copySeconds.merge(shard.shard(), 1, Integer::sum) < copyDurationSeconds
                || degradedNodes.contains(newReplicas.get(0))) {
            return shard.replicas();
        }
        copySeconds.remove(shard.shard());
        moveCount++;
        return plan.targetReplicas();
    }

    private String selectOwner(ShardRecord shard, ShardPlan plan, List<String> replicas) {
        List<String> candidates = replicas.stream()
                .filter(nodeId -> isWorking(nodeId) && !degradedNodes.contains(nodeId))
                .toList();
        if (!hasQuorum(shard)) {
            return shard.owner();
        }
        if (candidates.contains(plan.preferredOwner()) && !postponedNodes.contains(plan.preferredOwner())) {
            handoverCount += isWorking(shard.owner()) && !shard.owner().equals(plan.preferredOwner()) ? 1 : 0;
            return plan.preferredOwner();
        }
        return candidates.contains(shard.owner())
                ? shard.owner()
                : candidates.get(simulation.getRandom().nextInt(candidates.size()));
    }

    private void reportStatus(String nodeId) {
        List<Integer> servedShards = getShards().stream()
                .filter(shard -> shard.owner().equals(nodeId) && hasQuorum(shard))
                .map(ShardRecord::shard)
                .toList();
        var loads = new TreeMap<>(shardLoads);
        loads.keySet().retainAll(servedShards);
        loads.replaceAll((shard, load) ->
                (int) (load * (1 + loadNoise * simulation.getRandom().nextDouble(-1, 1))));
        coordinator.putRecord(
                MetadataTable.STATUSES,
                nodeId,
                new NodeStatus(
                        nodeId,
                        1,
                        0,
                        false,
                        isWorking(nodeId),
                        servedShards,
                        List.of(),
                        loads,
                        Map.of(),
                        List.copyOf(degradedNodes),
                        List.of(),
                        NodeRelease.CURRENT,
                        Map.of(),
                        Map.of(),
                        List.of(),
                        new ReplicationStatus(
                                Map.of(),
                                List.of(),
                                List.of(),
                                Map.copyOf(laggingShardsByNode),
                                receivedPageCounts.getOrDefault(nodeId, 0),
                                0)));
    }

    private boolean hasQuorum(ShardRecord shard) {
        return 2 * shard.replicas().stream().filter(this::isWorking).count()
                > shard.replicas().size();
    }

    private boolean isWorking(String nodeId) {
        return runningNodes.contains(nodeId) && !failedDisks.contains(nodeId);
    }
}
