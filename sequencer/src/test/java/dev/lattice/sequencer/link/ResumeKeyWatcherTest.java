package dev.lattice.sequencer.link;

import static dev.lattice.protocol.cluster.MetadataTable.RESUME_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.ResumeKeyRecord;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResumeKeyWatcherTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCoordinator coordinator =
            new SimulatedCoordinator(simulation, new SimulatedNetwork(simulation));

    @ParameterizedTest
    @CsvSource({"false, 02, 1", "true, 03, 2"})
    void reportsLatestRotationAfterLostWrite(boolean rotatesAgain, String expectedSecret, int expectedVersion) {
        List<Versioned<ResumeKeyRecord>> reports = new ArrayList<>();
        var process = new SimulatedProcess(simulation, "sequencer");
        new ResumeKeyWatcher().start(process, coordinator.attachProcess(process), reports::add);
        rotateKey("01");
        Runnable rollBack = coordinator.takeSnapshot();
        rotateKey("02");

        rollBack.run();
        if (rotatesAgain) {
            rotateKey("03");
        }
        simulation.runFor(Duration.ofSeconds(1));

        var expected = new Versioned<>(new ResumeKeyRecord(expectedSecret), expectedVersion);
        assertThat(reports).endsWith(expected);
        assertThat(coordinator.getRecords(RESUME_KEYS).values()).containsExactly(expected);
    }

    private void rotateKey(String hexSecret) {
        coordinator.putRecord(RESUME_KEYS, ResumeKeyRecord.KEY, new ResumeKeyRecord(hexSecret));
        simulation.runFor(Duration.ofSeconds(1));
    }
}
