package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.simulation.fault.Fault;
import dev.lattice.simulation.workload.Workload;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FrozenOwnerTest {
    private static final int SCHEDULE_COUNT = 10;

    @Test
    void ownerThatWakesWithQueuedEditsAssignsNoNumberThatAnyoneSees() {
        long deposedAppendCount = 0;
        for (long seed = 0; seed < SCHEDULE_COUNT; seed++) {
            var context = new ScheduleContext(seed);
            var run = new ClusterRun(context, ScheduleSettings.pickRealisticSettings(context.getRandom()));
            String documentId = Workload.getDocumentId(0);
            run.start();
            String ownerId = run.cluster.getRecord(documentId).owner();

            run.faults.injectFault(
                    Fault.SEQUENCER_PAUSE, run.cluster.findSequencer(ownerId).orElseThrow(), Duration.ofSeconds(8));
            run.runFor(Duration.ofSeconds(3));
            assertThat(run.cluster.getRecord(documentId).owner()).isNotEqualTo(ownerId);
            run.runFor(Duration.ofSeconds(6));
            run.finish();

            deposedAppendCount += context.getPathCounts().getOrDefault("log.deposed-owner.append", 0L);
        }
        assertThat(deposedAppendCount)
                .as("edits that a woken owner appended at its old epoch")
                .isPositive();
    }
}
