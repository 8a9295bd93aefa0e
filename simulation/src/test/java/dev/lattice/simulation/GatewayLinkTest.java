package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.workload.Editor;
import dev.lattice.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How the links between sequencers and gateways delay typists. */
class GatewayLinkTest {
    private static final Duration MAX_WAIT = Duration.ofMillis(200);

    private final ScheduleContext context = new ScheduleContext(1);
    private final ClusterRun run = new ClusterRun(
            context,
            ScheduleSettings.pickRealisticSettings(
                    context.getRandom(), new Deployment(1, false, FeatureLevel.HIGHEST), 3, 4));

    @BeforeEach
    void startCluster() {
        run.start();
        run.workload.stopRequests();
        run.runFor(Duration.ofSeconds(5));
    }

    @Test
    void typistAvoidsSlowLinkFromOwnerToItsGateway() {
        Editor editor = run.workload.getEditors().get(0);
        String owner = run.cluster.getRecord(Workload.getDocumentId(0)).owner();

        run.cluster.getNetwork().delayRoute(owner, editor.getGatewayName(), Duration.ofMillis(400));
        run.runFor(Duration.ofSeconds(10));

        assertThat(measureLongestWait(List.of(editor))).isLessThan(MAX_WAIT);
    }

    /** Four links at 10 Mbit/s take as long as 400 at 1 Gbit/s. */
    @Test
    void sequencerRestartWithManyRevocationsDelaysNoTypist() {
        IntStream.range(0, 25_000)
                .mapToObj(index -> new StoredRevocation("u".repeat(250) + index, "deal", 1, StoredRevocation.OPERATOR))
                .collect(Collectors.groupingBy(stored -> RevocationBucket.createKey(stored.toRevocation())))
                .forEach((key, bucket) -> run.cluster
                        .getCoordinator()
                        .putRecord(MetadataTable.REVOCATIONS, key, new RevocationBucket(bucket)));
        run.runFor(Duration.ofSeconds(5));

        for (SequencerHost host : run.cluster.getSequencers()) {
            run.cluster.getNetwork().limitBandwidth(host.getName(), 1_250_000, 1_250_000);
            host.stop();
            host.start();
            assertThat(measureLongestWait(run.workload.getEditors())).isLessThan(MAX_WAIT);
            assertThat(host.isReady()).isTrue();
        }
    }

    @Test
    void pasteIsSavedAfterOwnerLosesAllPackets() {
        assertThat(measurePasteWait(0)).isLessThan(Duration.ofSeconds(10));
    }

    @Test
    @ExpectedToFail(
            value = "core-5: a sequencer that loses only full-size packets keeps its shards",
            withExceptions = AssertionError.class)
    void pasteIsSavedAfterOwnerLosesLargePackets() {
        assertThat(measurePasteWait(1_400)).isLessThan(Duration.ofSeconds(10));
    }

    private Duration measurePasteWait(int maxFrameBytes) {
        run.workload.stopTyping();
        run.runFor(Duration.ofSeconds(5));
        Editor editor = run.workload.getEditors().get(0);
        String owner = run.cluster.getRecord(Workload.getDocumentId(0)).owner();
        run.cluster.getNetwork().limitFrameBytes(owner, maxFrameBytes);
        editor.pasteText(3_000);
        return measureLongestWait(List.of(editor));
    }

    /** Runs the cluster for 15 s. */
    private Duration measureLongestWait(List<Editor> editors) {
        return run.measureLongestWait(editors, Duration.ofSeconds(15));
    }
}
