package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.ClientSettings;
import dev.lattice.coordination.placement.PlacementSettings;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.log.LogSettings;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateWitnessTest {
    private static final ScheduleSettings ONE_SHARD = new ScheduleSettings(
            4,
            2,
            1,
            1,
            4,
            Duration.ofMillis(300),
            ClientSettings.MAX_WINDOW_SIZE,
            false,
            Duration.ofMillis(1),
            Duration.ofMillis(1),
            1 << 20,
            LogSettings.DEFAULT,
            SequencerSettings.DEFAULT,
            PlacementSettings.DEFAULTS,
            UserLimits.DEFAULT,
            Deployment.DEFAULT);

    /** Under a delegation the coordinators get no observations, so the start finds no evidence of the rollback. */
    @Test
    void sequencerThatStartsFromSnapshotExitsWhenPausedWitnessesResume() {
        var context = new ScheduleContext(1);
        var run = new ClusterRun(context, ONE_SHARD);
        run.start();
        ShardRecord record = run.cluster.getRecord(Workload.getDocumentId(0));
        SequencerHost restored = run.cluster.findSequencer(record.owner()).orElseThrow();
        List<SequencerHost> witnesses = run.cluster.getSequencers().stream()
                .filter(host -> host != restored)
                .toList();
        SequencerHost absent = witnesses.stream()
                .filter(host -> record.replicas().contains(host.getName()))
                .findFirst()
                .orElseThrow();
        absent.kill();
        run.runFor(Duration.ofSeconds(3));
        Runnable restoreSnapshot = restored.takeSnapshot(false);
        run.runFor(Duration.ofSeconds(2));

        witnesses.forEach(SequencerHost::pause);
        restoreSnapshot.run();
        run.runFor(Duration.ofSeconds(1));
        assertThat(context.getPathCounts()).doesNotContainKey("log.rollback-exit");
        witnesses.forEach(SequencerHost::resume);
        run.runFor(Duration.ofSeconds(1));
        absent.start();
        run.finish();

        assertThat(context.getPathCounts()).containsEntry("log.rollback-exit", 1L);
    }
}
