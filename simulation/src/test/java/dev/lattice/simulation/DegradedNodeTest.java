package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.fault.Fault;
import dev.lattice.simulation.fault.SlowFaults;
import dev.lattice.simulation.workload.Workload;
import dev.lattice.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of slow nodes. {@link SingleFaultSchedule} bounds the delays that they cause. */
class DegradedNodeTest {
    private static final Duration FAULT_DURATION = Duration.ofSeconds(60);

    private static final String EVICTIONS = "lattice.sequencer.node.evictions.";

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

        assertOwnsNothing(run, owner, FAULT_DURATION.plusSeconds(4));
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

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void stallingSequencerOwnsNothingFromItsThirdStall(int seed) {
        ClusterRun cell = startRun(seed, 1, 2);
        SequencerHost owner = cell.faults.pickOwner();
        SlowFaults.pauseRepeatedly(cell.cluster, owner, Duration.ofMillis(250), Duration.ofMillis(4_750));
        cell.runFor(Duration.ofSeconds(11));

        assertOwnsNothing(cell, owner, FAULT_DURATION);
        assertThat(cell.context.getPathCounts()).containsEntry(EVICTIONS + "sequencer", 3L);
    }

    @Test
    void recoveredSequencerGivesUpItsProbationToTheNextSlowOne() {
        ClusterRun cell = startRun(1, 1, 3);
        SequencerHost first = cell.faults.pickOwner();
        // Four evictions make the probation 40 s long.
        for (int count = 0; count < 4; count++) {
            cell.runFor(Duration.ofSeconds(40));
            cell.faults.injectFault(Fault.SEQUENCER_STARVATION, first, Duration.ofSeconds(5));
        }
        cell.runFor(Duration.ofSeconds(10));
        SequencerHost second = cell.faults.pickOwner();
        assertThat(second).isNotSameAs(first);

        cell.faults.injectFault(Fault.SEQUENCER_STARVATION, second, FAULT_DURATION);
        cell.runFor(Duration.ofSeconds(5));

        assertOwnsNothing(cell, second, Duration.ofSeconds(30));
        cell.finish();
    }

    @Test
    void worseSequencerReplacesSlowOne() {
        ClusterRun cell = startRun(1, 1, 3);
        cell.faults.injectFault(Fault.SEQUENCER_DELAY, cell.faults.pickOwner(), FAULT_DURATION);
        cell.runFor(Duration.ofSeconds(10));
        SequencerHost worse = cell.faults.pickOwner();

        cell.faults.injectFault(Fault.SEQUENCER_STARVATION, worse, FAULT_DURATION);
        cell.runFor(Duration.ofSeconds(10));

        assertOwnsNothing(cell, worse, Duration.ofSeconds(30));
        cell.finish();
    }

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY_STARVATION", "GATEWAY_DELAY"})
    void slowOneOfTwoGatewaysDoesNotStopEvictionOfSequencer(Fault fault) {
        ClusterRun cell = startRun(1, 1, 2);
        SequencerHost owner = cell.faults.pickOwner();
        cell.faults.injectFault(fault, owner, FAULT_DURATION);
        cell.runFor(Duration.ofSeconds(10));

        cell.faults.injectFault(Fault.SEQUENCER_DELAY, owner, FAULT_DURATION);
        cell.runFor(Duration.ofSeconds(5));

        assertOwnsNothing(cell, owner, Duration.ofSeconds(30));
        cell.finish();
    }

    @Test
    void everyCellLearnsOfSlowGatewayAndOfVanishedOne() {
        ClusterRun cells = startRun(1, 5, 3);
        List<GatewayHost> gateways = cells.cluster.getGateways();
        GatewayHost slow = gateways.get(0);
        GatewayHost vanished = gateways.get(3);
        List<GatewayHost> others = gateways.stream()
                .filter(host -> host != slow && host != vanished)
                .toList();
        assertThat(others)
                .allSatisfy(host -> assertThat(host.listHealthyGatewayIds()).hasSize(15));

        cells.cluster.getNetwork().impairHost(slow.getName(), Duration.ofMillis(150), 0);
        cells.runFor(Duration.ofSeconds(2));
        // A sequencer of the same cell and zone vanishes too, and so never withdraws its list.
        vanished.pause();
        cells.cluster.getSequencers().get(3).pause();
        cells.runFor(Duration.ofSeconds(2));

        assertThat(others)
                .allSatisfy(host -> assertThat(host.listHealthyGatewayIds())
                        .containsExactlyInAnyOrderElementsOf(
                                others.stream().map(GatewayHost::getName).toList()));
    }

    @Test
    void eachCellEvictsItsOwnSlowSequencer() {
        ClusterRun cells = startRun(1, 2, 3);
        List<SequencerHost> slowHosts = List.of(
                cells.cluster.getSequencers().get(0),
                cells.cluster.getSequencers().get(3));
        assertThat(slowHosts).map(SequencerHost::getCell).doesNotHaveDuplicates();

        slowHosts.forEach(host -> cells.cluster.getNetwork().impairHost(host.getName(), Duration.ofMillis(150), 0));
        cells.runFor(Duration.ofSeconds(5));

        for (SequencerHost host : slowHosts) {
            assertOwnsNothing(cells, host, Duration.ofSeconds(5));
        }
        assertThat(cells.context.getPathCounts()).containsEntry(EVICTIONS + "sequencer", 6L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_400, 3_000, 20_000})
    void outageAfterOneShortPauseEvictsNoGateway(int outageMillis) {
        ClusterRun cell = startRun(1, 1, 6);
        GatewayHost gateway = cell.cluster.getGateways().get(0);
        gateway.pause();
        cell.runFor(Duration.ofMillis(300));
        gateway.resume();
        cell.runFor(Duration.ofSeconds(3));

        gateway.pause();
        cell.runFor(Duration.ofMillis(outageMillis));
        gateway.resume();
        cell.runFor(Duration.ofSeconds(10));

        assertThat(cell.context.getPathCounts()).doesNotContainKey(EVICTIONS + "gateway");
    }

    /** The sequencer reports the gateway as slow until its link counts as silent. */
    @Test
    void sequencerThatStopsReceivingFromGatewayDoesNotDegradeIt() {
        ClusterRun cell = startRun(1, 1, 3);
        GatewayHost gateway = cell.cluster.getGateways().get(0);
        for (int count = 0; count < 2; count++) {
            gateway.pause();
            cell.runFor(Duration.ofMillis(300));
            gateway.resume();
            cell.runFor(Duration.ofSeconds(2));
        }

        cell.cluster
                .getNetwork()
                .blockRoute(
                        gateway.getName(), cell.cluster.getSequencers().get(0).getName());

        for (int count = 0; count < 100; count++) {
            cell.runFor(Duration.ofMillis(50));
            assertThat(gateway.isDegraded()).isFalse();
        }
    }

    @Test
    void outsideObserversEvictSequencerOfCellWithoutGateways() {
        ClusterRun cells = startRun(1, 4, 2);
        SequencerHost owner = cells.faults.pickOwner();
        cells.cluster.getGateways().stream()
                .filter(host -> host.getCell().equals(owner.getCell()))
                .forEach(GatewayHost::kill);
        cells.runFor(Duration.ofSeconds(2));

        cells.faults.injectFault(Fault.SEQUENCER_DELAY, owner, FAULT_DURATION);
        cells.runFor(Duration.ofSeconds(5));

        assertOwnsNothing(cells, owner, Duration.ofSeconds(10));
    }

    @Test
    void gatewayWithIdleLinksToOtherCellsNoticesThatItIsCutOff() {
        ClusterRun cells = startRun(1, 5, 3);
        List<GatewayHost> gateways = cells.cluster.getGateways();
        for (SequencerHost sequencer : cells.cluster.getSequencers()) {
            gateways.forEach(host -> cells.cluster.getNetwork().partitionHosts(host.getName(), sequencer.getName()));
        }
        cells.runFor(Duration.ofMillis(1_600));

        assertThat(gateways).noneMatch(GatewayHost::isReady);
    }

    @Test
    void messagesPerCellHardlyGrowWithTheCluster() {
        assertThat(measureFramesPerSecond(8) / 8).isLessThan(1.15 * measureFramesPerSecond(2) / 2);
    }

    @Test
    void collectionPausesAndNoisyMachinesMoveNothing() {
        ClusterRun cell = startRun(1, 1, 3);
        RandomGenerator random = cell.context.getRandom();
        // A round trip crosses the network twice, so its p99 is above 40 ms.
        cell.cluster.setMaxNetworkDelay(Duration.ofMillis(24));
        Stream.concat(cell.cluster.getSequencers().stream(), cell.cluster.getGateways().stream())
                .forEach(host -> SlowFaults.pauseRepeatedly(
                        cell.cluster, host, Duration.ofMillis(60), Duration.ofMillis(random.nextInt(500, 5_000))));
        cell.runFor(Duration.ofMinutes(3));

        assertThat(cell.context.getPathCounts()).doesNotContainKeys("sequencer.degraded", "lattice.gateway.moves");
    }

    @ParameterizedTest
    @CsvSource({"2000, true", "4000, true", "20000, true", "2000, false", "4000, false", "20000, false"})
    void returnOfLostZoneEvictsNoGatewayAndNoOwner(int outageMillis, boolean isPause) {
        ClusterRun cell = startRun(outageMillis, 1, 6);
        List<Host> hosts = Stream.<Host>concat(
                        cell.cluster.getSequencers().stream(), cell.cluster.getGateways().stream())
                .toList();
        List<Host> zone = List.of(hosts.get(0), hosts.get(3), hosts.get(4));
        for (Host lost : zone) {
            if (isPause) {
                lost.pause();
            } else {
                hosts.stream()
                        .filter(host -> !zone.contains(host))
                        .forEach(host -> cell.cluster.getNetwork().partitionHosts(lost.getName(), host.getName()));
            }
        }
        cell.runFor(Duration.ofMillis(outageMillis));

        zone.forEach(Host::resume);
        cell.cluster.getNetwork().healPartitions();

        for (int count = 0; count < 300; count++) {
            cell.runFor(Duration.ofMillis(50));
            assertThat(cell.cluster.getGateways()).noneMatch(GatewayHost::isDegraded);
        }
        assertThat(cell.context.getPathCounts()).doesNotContainKeys("degraded.sequencer-1", "degraded.sequencer-2");
    }

    @Test
    void lossyGatewayBecomesUnready() {
        run.start();
        run.faults.injectFault(Fault.GATEWAY_PACKET_LOSS, run.faults.pickOwner(), FAULT_DURATION);

        run.waitUntil(
                "a degraded gateway",
                Duration.ofSeconds(10),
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

    /** Starts cells of three sequencers and {@code gatewayCount} gateways each. */
    private static ClusterRun startRun(long seed, int cellCount, int gatewayCount) {
        var runContext = new ScheduleContext(seed);
        var deployment = new Deployment(cellCount, cellCount > 1, FeatureLevel.HIGHEST);
        var newRun = new ClusterRun(
                runContext,
                ScheduleSettings.pickRealisticSettings(runContext.getRandom(), deployment, 3, gatewayCount));
        newRun.start();
        newRun.runFor(Duration.ofSeconds(5));
        return newRun;
    }

    private static void assertOwnsNothing(ClusterRun activeRun, SequencerHost host, Duration duration) {
        for (int second = 0; second < duration.toSeconds(); second++) {
            assertThat(IntStream.range(0, activeRun.cluster.getSettings().shardCount()))
                    .as("shards at second=%d", second)
                    .noneMatch(host::isServing);
            activeRun.runFor(Duration.ofSeconds(1));
        }
    }

    /** Returns the frames between gateways and sequencers of an idle cluster with ten gateways in each cell. */
    private static double measureFramesPerSecond(int cellCount) {
        ClusterRun cells = startRun(1, cellCount, 10);
        cells.workload.stopRequests();
        cells.workload.stopTyping();
        SimulatedNetwork network = cells.cluster.getNetwork();
        long startCount = network.countFrames("gateway-", "sequencer-");
        cells.runFor(Duration.ofSeconds(5));
        return (network.countFrames("gateway-", "sequencer-") - startCount) / 5.0;
    }
}
