package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.testkit.SimulatedCoordinator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Six sequencers are 15 ms apart, and each stops as those of journal/noisy-hosts.md did. Node 0 owns the shard. */
class NoisyHostTest {
    private static final int MEASURED_MILLIS = 600_000;

    private record PendingEntry(long index, int appendMillis) {}

    private final LogCluster cluster = new LogCluster(1, 6, 1, LogSettings.DEFAULT);
    private final TestNode owner = cluster.getNode(0);

    @Test
    void stallsOfFollowersCostFewWaitsAndNoDelegation() {
        startCluster();
        cluster.getNodes().forEach(this::scheduleStall);

        List<Integer> latencies = measureCommitMillis();

        assertThat(latencies.get(latencies.size() * 99 / 100)).isLessThan(100);
        assertThat(owner.getCount("witness.delegations")).isZero();
        assertThat(owner.getCount("witness.publications")).isLessThan(4L * MEASURED_MILLIS / 1000);
    }

    private void startCluster() {
        for (TestNode node : cluster.getNodes()) {
            for (TestNode peer : cluster.getNodes()) {
                cluster.getNetwork().delayRoute(node.getNodeId(), peer.getNodeId(), Duration.ofNanos(7_500_000));
            }
            // A write takes one round trip to the leading coordinator, and one from there to a quorum.
            cluster.getNetwork().delayRoute(node.getNodeId(), SimulatedCoordinator.HOST, Duration.ofMillis(15));
            cluster.getNetwork().delayRoute(SimulatedCoordinator.HOST, node.getNodeId(), Duration.ofMillis(15));
            node.start();
        }
        cluster.waitUntil("the first owner", cluster::isSettled);
        cluster.runFor(Duration.ofSeconds(2));
    }

    /** A node waits for a core for a third of the time, and collects garbage for about 110 ms every 3 s. */
    private void scheduleStall(TestNode node) {
        var random = cluster.getSimulation().getRandom();
        double stallMillis = random.nextInt(200) == 0 ? random.nextDouble(20, 200) : 5 * random.nextExponential();
        cluster.getSimulation().schedule(toNanos(10 * random.nextExponential()), () -> {
            node.getProcess().pause();
            cluster.getSimulation().schedule(toNanos(stallMillis), () -> {
                node.getProcess().resume();
                scheduleStall(node);
            });
        });
    }

    /** Appends an entry in each millisecond in which the owner runs, and returns the sorted times until their commits. */
    private List<Integer> measureCommitMillis() {
        var pendingEntries = new ArrayDeque<PendingEntry>();
        var latencies = new ArrayList<Integer>();
        for (int nowMillis = 0; nowMillis < MEASURED_MILLIS; nowMillis++) {
            if (owner.isServing(0)) {
                pendingEntries.add(new PendingEntry(
                        owner.getUser().tryAppend(0, 20).orElseThrow().index(), nowMillis));
            }
            cluster.runFor(Duration.ofMillis(1));
            while (!pendingEntries.isEmpty()
                    && pendingEntries.element().index() <= owner.getLog().getCommitIndex(0)) {
                latencies.add(nowMillis + 1 - pendingEntries.remove().appendMillis());
            }
        }
        latencies.sort(null);
        return latencies;
    }

    private static long toNanos(double millis) {
        return (long) (millis * TimeUnit.MILLISECONDS.toNanos(1));
    }
}
