package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.fault.Fault;
import dev.lattice.simulation.workload.Workload;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What becomes of slow nodes. {@link SingleFaultSchedule} bounds the delays that they cause. */
class DegradedNodeTest {
    private static final Duration FAULT_DURATION = Duration.ofSeconds(60);

    private final ScheduleContext context = new ScheduleContext(1);
    private final ClusterRun run = new ClusterRun(context, ScheduleSettings.pickRealisticSettings(context.getRandom()));

    @ParameterizedTest
    @EnumSource(names = {"SEQUENCER_STARVATION", "SEQUENCER_DELAY", "SLOW_DISK"})
    void slowSequencerOwnsNothingWhileItIsSlow(Fault fault) {
        run.start();
        run.runFor(Duration.ofSeconds(5));
        SequencerHost owner = run.faults.pickOwner();
        run.faults.injectFault(fault, owner, FAULT_DURATION);
        run.runFor(Duration.ofSeconds(5));

        for (int second = 5; second < FAULT_DURATION.toSeconds() + 9; second++) {
            assertThat(IntStream.range(0, run.cluster.getSettings().shardCount()))
                    .as("shards at second=%d", second)
                    .noneMatch(owner::isServing);
            run.runFor(Duration.ofSeconds(1));
        }
        run.finish();
    }

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY_STARVATION", "GATEWAY_DELAY"})
    void slowGatewayIsUnreadyAndUnlistedUntilItsProbationEnds(Fault fault) {
        run.start();
        run.faults.injectFault(fault, run.faults.pickOwner(), FAULT_DURATION);
        run.runFor(Duration.ofSeconds(5));
        GatewayHost slowGateway = run.cluster.getGateways().stream()
                .filter(gateway -> !gateway.isReady())
                .findFirst()
                .orElseThrow();
        int gatewayCount = run.cluster.getGateways().size();

        run.runFor(FAULT_DURATION.plusSeconds(4));
        assertThat(slowGateway.isReady()).isFalse();
        assertThat(run.cluster.getGateways())
                .allSatisfy(gateway -> assertThat(gateway.listHealthyGatewayIds())
                        .hasSize(gatewayCount - 1)
                        .doesNotContain(slowGateway.getName()));

        run.runFor(Duration.ofSeconds(4));
        assertThat(run.cluster.getGateways())
                .allMatch(gateway ->
                        gateway.isReady() && gateway.listHealthyGatewayIds().size() == gatewayCount);
        run.finish();
    }

    @Test
    void lossyGatewayBecomesUnready() {
        run.start();
        run.faults.injectFault(Fault.GATEWAY_PACKET_LOSS, run.faults.pickOwner(), FAULT_DURATION);

        run.waitUntil(
                "a degraded gateway",
                Duration.ofSeconds(20),
                () -> run.cluster.getGateways().stream().anyMatch(GatewayHost::isDegraded));

        assertThat(context.getPathCounts()).doesNotContainKey("sequencer.degraded");
        run.finish();
    }

    @Test
    void uniformSlownessMovesNothing() {
        run.start();
        long epoch = run.cluster.getRecord(Workload.getDocumentId(0)).epoch();
        run.cluster.setMaxNetworkDelay(Duration.ofMillis(150));
        run.cluster.getSequencers().forEach(host -> host.getDisk().setMaxDelay(Duration.ofMillis(100)));
        run.runFor(FAULT_DURATION);

        assertThat(run.cluster.getRecord(Workload.getDocumentId(0)).epoch()).isEqualTo(epoch);
        assertThat(context.getPathCounts()).doesNotContainKeys("sequencer.degraded", "lattice.gateway.moves");
    }
}
