package dev.lattice.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.coordination.ClusterCreator.Result;
import dev.lattice.coordination.ClusterCreator.Status;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCreatorTest {
    private static final int SHARD_COUNT = 32;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCoordinator coordinator =
            new SimulatedCoordinator(simulation, new SimulatedNetwork(simulation));

    @Test
    void namesRegisteredSequencersWhenTooFewAppear() {
        registerNodes("a", "b");

        assertThat(createCluster(SHARD_COUNT))
                .isEqualTo(new Result(Status.FAILED, "2 of 3 sequencers have registered: [a, b]"));
        assertThat(coordinator.getRecords(MetadataTable.SHARDS)).isEmpty();
    }

    @Test
    void changesNothingInExistingCluster() {
        registerNodes("a", "b", "c");
        assertThat(createCluster(SHARD_COUNT).status()).isEqualTo(Status.CREATED);
        var expectedConfig = coordinator.getRecords(MetadataTable.CLUSTER);

        assertThat(createCluster(2 * SHARD_COUNT).status()).isEqualTo(Status.ALREADY_EXISTS);

        assertThat(coordinator.getRecords(MetadataTable.CLUSTER)).isEqualTo(expectedConfig);
        assertThat(coordinator.getRecords(MetadataTable.SHARDS)).hasSize(SHARD_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SHARD_COUNT, SHARD_COUNT + 5})
    void completesInterruptedCreation(int writtenRecordCount) {
        registerNodes("a", "b", "c");
        simulation.addInvariant(() -> assertThat(
                        coordinator.getRecords(MetadataTable.CLUSTER).isEmpty() || countRecords() == 2 * SHARD_COUNT)
                .as("the configuration is written last")
                .isTrue());
        SimulatedProcess process = startCreator(SHARD_COUNT, result -> {});
        simulation.runUntil(() -> countRecords() >= writtenRecordCount, Duration.ofSeconds(5));
        process.kill();
        coordinator.setAvailable(false);
        simulation.schedule(TimeUnit.SECONDS.toNanos(2), () -> coordinator.setAvailable(true));
        registerNodes("d");

        assertThat(createCluster(SHARD_COUNT).status()).isEqualTo(Status.CREATED);

        var plans = coordinator.getRecords(MetadataTable.PLANS);
        assertThat(coordinator.getRecords(MetadataTable.SHARDS))
                .hasSize(SHARD_COUNT)
                .allSatisfy((key, shard) -> {
                    ShardPlan plan = Objects.requireNonNull(plans.get(key)).value();
                    assertThat(shard.value())
                            .isEqualTo(new ShardRecord(plan.shard(), 0, "", plan.targetReplicas(), List.of(), 0));
                    assertThat(plan.targetReplicas())
                            .hasSize(3)
                            .doesNotHaveDuplicates()
                            .contains(plan.preferredOwner());
                });
    }

    @Test
    void refusesFewerShardsThanInterruptedCreationWrote() {
        registerNodes("a", "b", "c");
        coordinator.putRecord(MetadataTable.SHARDS, "40", new ShardRecord(40, 0, "", List.of("a"), List.of(), 0));

        assertThat(createCluster(SHARD_COUNT).detail()).contains("more than shardCount=32");
    }

    private int countRecords() {
        return coordinator.getRecords(MetadataTable.SHARDS).size()
                + coordinator.getRecords(MetadataTable.PLANS).size();
    }

    private void registerNodes(String... nodeIds) {
        for (String nodeId : nodeIds) {
            coordinator.putRecord(MetadataTable.NODES, nodeId, new NodeRecord(nodeId, nodeId, nodeId, 1, -1));
        }
    }

    private SimulatedProcess startCreator(int shardCount, Consumer<Result> callback) {
        var process = new SimulatedProcess(simulation, "admin");
        new ClusterCreator(process, coordinator.attachProcess(process), 3, shardCount)
                .createCluster(Duration.ofSeconds(10), callback);
        return process;
    }

    private Result createCluster(int shardCount) {
        var results = new ArrayList<Result>();
        startCreator(shardCount, results::add);
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(results).hasSize(1);
        return results.get(0);
    }
}
