package dev.lattice.sequencer.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.StagedContent;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportCreditsTest {
    private static final int STEP_MILLIS = 50;

    /** After this time, the import queue refuses a request. */
    private static final int WAIT_TIMEOUT_MILLIS = 5_000;

    private final Simulation simulation = new Simulation(1);
    private final ImportCredits credits = new ImportCredits(new SimulatedProcess(simulation, "sequencer"));

    @ParameterizedTest
    @ValueSource(ints = {2_000, 6_000, 8_000})
    void slowArchiverLimitsTheRateOfCreationsButCausesNoTimeout(int roundMillis) {
        int waitMillis = 0;
        for (int round = 0; round < 5; round++) {
            credits.grantCredit(this, ImportCredits.MIN_CREDIT_BYTES, true);
            long appendedBytes = 0;
            for (int millis = 0; millis < roundMillis; millis += STEP_MILLIS) {
                waitMillis += STEP_MILLIS;
                if (credits.hasCredit()) {
                    credits.consumeBytes(StagedContent.PART_BYTES);
                    appendedBytes += StagedContent.PART_BYTES;
                    waitMillis = 0;
                }
                assertThat(waitMillis).isLessThan(WAIT_TIMEOUT_MILLIS);
                simulation.runFor(Duration.ofMillis(STEP_MILLIS));
            }
            assertThat(appendedBytes).isLessThanOrEqualTo(roundMillis < WAIT_TIMEOUT_MILLIS ? 2 << 20 : 3 << 20);
        }
    }
}
