package dev.lattice.sequencer;

import dev.lattice.log.LogEnvironment;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedCrashMarker;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.function.Consumer;

/** One simulated sequencer node on a {@link FakeLog}, with one gateway. */
final class SequencerFixture {
    static final String NODE_ID = "sequencer";

    final Simulation simulation;
    final SimulatedNetwork network;
    final SimulatedCoordinator coordinator;
    final SimulatedDisk disk;
    final SimulatedProcess process;
    final FakeLog log;
    final SequencerNode node;
    final FakeGateway gateway;
    final ClusterLevel clusterLevel;
    private final MeterRegistry metrics = new SimpleMeterRegistry();

    SequencerFixture() {
        this(1, SequencerSettings.DEFAULT);
    }

    SequencerFixture(long seed, SequencerSettings settings) {
        this(seed, settings, disk -> {});
    }

    SequencerFixture(long seed, SequencerSettings settings, Consumer<SimulatedDisk> prepareDisk) {
        simulation = new Simulation(seed);
        network = new SimulatedNetwork(simulation);
        coordinator = new SimulatedCoordinator(simulation, network);
        disk = new SimulatedDisk(simulation);
        prepareDisk.accept(disk);
        process = new SimulatedProcess(simulation, NODE_ID);
        log = new FakeLog(process, disk.getStore());
        var environment = new LogEnvironment(
                NODE_ID,
                NODE_ID,
                "zone",
                "",
                process,
                network.attachProcess(process),
                coordinator.attachProcess(process),
                disk.getJournal(),
                disk.getStore(),
                new SimulatedCrashMarker(),
                disk.createSerialExecutor(process),
                disk.createSerialExecutor(process),
                disk.createParallelExecutor(process),
                metrics);
        clusterLevel = environment.getClusterLevel();
        node = new SequencerNode(environment, log, disk.getBlobStore(), settings);
        node.start();
        runForMillis(10);
        gateway = new FakeGateway(simulation, network, "gateway");
    }

    void runForMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    /** Returns the value of the counter or gauge {@code lattice.sequencer.<name>}. */
    long getMetric(String name) {
        return (long) metrics.get("lattice.sequencer." + name)
                .meter()
                .measure()
                .iterator()
                .next()
                .getValue();
    }
}
