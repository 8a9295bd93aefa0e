package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.runtime.LevelMigration;
import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LevelMigrationTest {
    private static final Duration TEST_DURATION = Duration.ofSeconds(30);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCoordinator coordinator =
            new SimulatedCoordinator(simulation, new SimulatedNetwork(simulation));
    private final AtomicInteger doneCount = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void raisesStoppedCluster(int level) {
        storeLevel(level);
        storeStatus();

        createMigration("a").raiseLevel(doneCount::incrementAndGet);
        createMigration("b").raiseLevel(doneCount::incrementAndGet);
        simulation.runFor(TEST_DURATION);

        assertThat(readLevel()).isEqualTo(FeatureLevel.LOWEST);
        assertThat(doneCount).hasValue(2);
    }

    @Test
    void refusesLevelThatThisReleaseDoesNotSupport() {
        storeLevel(FeatureLevel.HIGHEST + 1);

        createMigration("a").checkLevel(doneCount::incrementAndGet);

        assertThatThrownBy(() -> simulation.runFor(TEST_DURATION)).hasStackTraceContaining("upgrade this node");
        assertThat(doneCount).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesToJoinRunningCluster(boolean raisesLevel) {
        storeLevel(3);
        storeStatusPeriodically();

        if (raisesLevel) {
            createMigration("a").raiseLevel(doneCount::incrementAndGet);
        } else {
            createMigration("a").checkLevel(doneCount::incrementAndGet);
        }

        assertThatThrownBy(() -> simulation.runFor(TEST_DURATION))
                .hasStackTraceContaining("The sequencers [old] run at featureLevel=3");
        assertThat(doneCount).hasValue(0);
        assertThat(readLevel()).isEqualTo(3);
    }

    @Test
    void joinsClusterThatAnotherNodeHasRaised() {
        storeLevel(3);
        createMigration("a").raiseLevel(doneCount::incrementAndGet);
        simulation.runFor(Duration.ofSeconds(1));

        storeLevel(FeatureLevel.HIGHEST);
        storeStatusPeriodically();
        simulation.runFor(TEST_DURATION);

        assertThat(readLevel()).isEqualTo(FeatureLevel.HIGHEST);
        assertThat(doneCount).hasValue(1);
    }

    @Test
    void checkLeavesLevelOfStoppedCluster() {
        storeLevel(3);

        createMigration("a").checkLevel(doneCount::incrementAndGet);
        simulation.runFor(TEST_DURATION);

        assertThat(readLevel()).isEqualTo(3);
        assertThat(doneCount).hasValue(1);
    }

    private LevelMigration createMigration(String host) {
        var process = new SimulatedProcess(simulation, host);
        return new LevelMigration(process, coordinator.attachProcess(process));
    }

    private void storeLevel(int level) {
        coordinator.putRecord(MetadataTable.CLUSTER, ClusterConfig.KEY, FakeLog.CONFIG.withFeatureLevel(level));
    }

    private int readLevel() {
        return Objects.requireNonNull(
                        coordinator.getRecords(MetadataTable.CLUSTER).get(ClusterConfig.KEY))
                .value()
                .featureLevel();
    }

    private void storeStatusPeriodically() {
        storeStatus();
        simulation.schedule(Duration.ofSeconds(2).toNanos(), this::storeStatusPeriodically);
    }

    private void storeStatus() {
        var status = new NodeStatus(
                "old",
                1,
                simulation.getNanoTime(),
                false,
                true,
                List.of(),
                List.of(),
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                NodeRelease.INITIAL,
                Map.of(),
                Map.of(),
                List.of(),
                null);
        coordinator.putRecord(MetadataTable.STATUSES, "old", status);
    }
}
