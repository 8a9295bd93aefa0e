package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckPacerTest {
    @ParameterizedTest
    @CsvSource({"1, 9", "2, 18", "500, 600"})
    void pausesInProportionToEachReadUpToALimit(long readMillis, long expectedIntervalMillis) {
        var simulation = new Simulation(1);
        var loop = new SimulatedProcess(simulation, "sequencer");
        var pacer = new CheckPacer(loop);
        long firstNanos = loop.getNanoTime();
        List<Long> startMillis = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            pacer.addRead(onRead -> {
                startMillis.add(Math.round((loop.getNanoTime() - firstNanos) / 1e6));
                loop.schedule(TimeUnit.MILLISECONDS.toNanos(readMillis), onRead);
            });
        }
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(startMillis).containsExactly(0L, expectedIntervalMillis, 2 * expectedIntervalMillis);
    }

    @ParameterizedTest
    @CsvSource({"99, 0", "350, 3", "3000, 30", "60000, 30"})
    void skipsOnePausePerIdleIntervalUpToALimit(long idleMillis, int expectedSkipCount) {
        var simulation = new Simulation(1);
        var loop = new SimulatedProcess(simulation, "sequencer");
        var pacer = new CheckPacer(loop);
        simulation.runFor(Duration.ofMillis(idleMillis));
        long firstNanos = loop.getNanoTime();
        List<Long> startMillis = new ArrayList<>();
        for (int index = 0; index <= 40; index++) {
            pacer.addRead(onRead -> {
                startMillis.add(Math.round((loop.getNanoTime() - firstNanos) / 1e6));
                loop.schedule(TimeUnit.MILLISECONDS.toNanos(20), onRead);
            });
        }

        simulation.runFor(Duration.ofSeconds(5));

        assertThat(startMillis.get(40)).isEqualTo(40 * 20 + (40 - expectedSkipCount) * 100);
    }
}
