package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.ClientSettings;
import dev.lattice.coordination.placement.PlacementSettings;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.log.LogSettings;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.fault.Fault;
import dev.lattice.simulation.fault.SlowFaults;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A busy cell of three sequencers, of which one is lost, degraded or returning. See journal/short-cells.md. */
class ShortCellTest {
    private static final int SHARD_COUNT = 24;
    private static final int FAIR_SHARD_COUNT = SHARD_COUNT / 3;

    /** The editors send about twice as many. */
    private static final int BUSY_ENTRIES_PER_SECOND = 10;

    private static final Duration DELAY_PER_EXTRA_SHARD = Duration.ofMillis(60);

    private final ScheduleContext context = new ScheduleContext(1);
    private final ClusterRun run = new ClusterRun(context, createSettings());
    private final List<SequencerHost> hosts = startCluster();

    @Test
    void survivorOfLostNodeRetainsItsShardsWhileLoadSlowsIt() {
        hosts.get(0).kill();
        run.runFor(Duration.ofSeconds(15));

        delayByLoad(hosts.get(1));
        run.runFor(Duration.ofSeconds(90));

        assertThat(context.getPathCounts()).doesNotContainKey("sequencer.degraded");
    }

    @Test
    void loadedNodeRetainsItsShardsWhilePeerReturnsFromPartition() {
        partitionFirstSequencer();
        delayByLoad(hosts.get(1));
        run.runFor(Duration.ofSeconds(10));

        run.cluster.getNetwork().healPartitions();
        run.runFor(Duration.ofSeconds(60));

        assertThat(context.getPathCounts()).doesNotContainKey("degraded.sequencer-1");
        assertThat(hosts).allMatch(host -> countShards(host) == FAIR_SHARD_COUNT);
    }

    @Test
    void stallingNodeOfCompleteCellIsEvictedButItsLoadedSuccessorIsNot() {
        SlowFaults.pauseRepeatedly(run.cluster, hosts.get(0), Duration.ofMillis(250), Duration.ofMillis(4_750));
        run.runFor(Duration.ofSeconds(12));
        assertThat(countShards(hosts.get(0))).isZero();
        run.runFor(Duration.ofSeconds(15));

        delayByLoad(hosts.get(1));
        run.runFor(Duration.ofSeconds(60));

        assertThat(context.getPathCounts()).doesNotContainKey("degraded.sequencer-1");
    }

    @Test
    void starvedNodeLosesItsShardsWhilePeerReturnsFromPartition() {
        partitionFirstSequencer();
        run.cluster.getNetwork().healPartitions();
        run.runFor(Duration.ofSeconds(6));

        run.faults.injectFault(Fault.SEQUENCER_STARVATION, hosts.get(1), Duration.ofSeconds(60));

        assertThat(run.measureLongestWait(run.workload.getEditors(), Duration.ofSeconds(6)))
                .isLessThan(Duration.ofSeconds(3));
        assertThat(countShards(hosts.get(0))).isPositive();
        assertThat(countShards(hosts.get(1))).isZero();
    }

    private void partitionFirstSequencer() {
        Stream.<Host>concat(hosts.stream().skip(1), run.cluster.getGateways().stream())
                .forEach(host ->
                        run.cluster.getNetwork().partitionHosts(hosts.get(0).getName(), host.getName()));
        run.runFor(Duration.ofSeconds(15));
    }

    /** From now on, the messages of {@code host} to gateways queue for longer with each shard beyond its fair share. */
    private void delayByLoad(SequencerHost host) {
        Duration delay = DELAY_PER_EXTRA_SHARD.multipliedBy(Math.max(0, countShards(host) - FAIR_SHARD_COUNT));
        run.cluster
                .getGateways()
                .forEach(gateway -> run.cluster.getNetwork().delayRoute(host.getName(), gateway.getName(), delay));
        context.getSimulation().schedule(Duration.ofSeconds(1).toNanos(), () -> delayByLoad(host));
    }

    private static long countShards(SequencerHost host) {
        return IntStream.range(0, SHARD_COUNT).filter(host::isServing).count();
    }

    private List<SequencerHost> startCluster() {
        run.start();
        run.workload.stopRequests();
        run.runFor(Duration.ofSeconds(20));
        return run.cluster.getSequencers();
    }

    private static ScheduleSettings createSettings() {
        return new ScheduleSettings(
                3,
                3,
                SHARD_COUNT,
                12,
                12,
                Duration.ofMillis(500),
                ClientSettings.MAX_WINDOW_SIZE,
                false,
                Duration.ofMillis(1),
                Duration.ofMillis(2),
                1 << 20,
                LogSettings.DEFAULT,
                SequencerSettings.DEFAULT.withBusyRate(BUSY_ENTRIES_PER_SECOND),
                PlacementSettings.DEFAULTS,
                UserLimits.DEFAULT,
                new Deployment(1, false, FeatureLevel.HIGHEST));
    }
}
