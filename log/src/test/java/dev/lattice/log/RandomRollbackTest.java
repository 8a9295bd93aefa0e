package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One machine returns to a snapshot while random sets of nodes, delegates included, are down. Replay one seed with
 * {@code -Dlog.firstSeed=N -Dlog.seedCount=1}.
 */
class RandomRollbackTest {
    static LongStream listSeeds() {
        return RandomFaultTest.listSeeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsCommittedEntriesAndRecovers(long seed) {
        LogCluster cluster = startLoadedCluster(seed);
        SplittableRandom random = cluster.getSimulation().getRandom();
        List<TestNode> nodes = cluster.getNodes();
        TestNode restored = nodes.get(random.nextInt(4));

        runSteps(cluster, random.nextInt(3), restored);
        Runnable restoreSnapshot = random.nextBoolean() ? restored.saveMachine() : restored.saveDiskAndMarker();
        runSteps(cluster, random.nextInt(3), restored);
        cluster.runFor(Duration.ofMillis(random.nextInt(500)));
        // Nodes that crash together publish nothing about each other.
        nodes.stream().filter(node -> node == restored || random.nextInt(4) > 0).forEach(TestNode::kill);
        restoreSnapshot.run();
        restored.enableSupervisor();
        runSteps(cluster, 1 + random.nextInt(4), restored);

        assertClusterRecovers(cluster);
    }

    /** The snapshot has entries only in memory, and the resumed process acts on them while its disk is stalled. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsCommittedEntriesIfResumedProcessNeverSyncs(long seed) {
        LogCluster cluster = startLoadedCluster(seed);
        SplittableRandom random = cluster.getSimulation().getRandom();
        List<TestNode> nodes = cluster.getNodes();
        TestNode restored = nodes.get(random.nextInt(3));
        TestNode absent = nodes.get((nodes.indexOf(restored) + 1 + random.nextInt(2)) % 3);
        if (random.nextBoolean()) {
            absent.kill();
        } else {
            absent.getDisk().setStalled(true);
        }
        cluster.runFor(Duration.ofMillis(random.nextInt(5000)));
        if (random.nextInt(4) > 0) {
            cluster.stopLoad();
        }

        cluster.streamShards().forEach(shard -> restored.getUser().tryAppend(shard, 20));
        Runnable restoreSnapshot = restored.saveMachine();
        cluster.runFor(Duration.ofMillis(random.nextInt(500)));
        nodes.stream().filter(node -> node == restored || random.nextInt(8) > 0).forEach(TestNode::kill);
        absent.kill();
        // Nodes that are no replicas may be delegates.
        nodes.stream().skip(3).filter(node -> random.nextInt(4) > 0).forEach(TestNode::start);
        cluster.runFor(Duration.ofMillis(random.nextInt(3000)));

        restoreSnapshot.run();
        restored.enableSupervisor();
        restored.getDisk().setStalled(true);
        cluster.runFor(Duration.ofMillis(random.nextInt(3000)));
        restored.kill();
        for (TestNode node : List.of(restored, absent)) {
            node.getDisk().setStalled(false);
            node.start();
        }
        cluster.runFor(Duration.ofMillis(random.nextInt(8000)));
        runSteps(cluster, random.nextInt(3), restored);

        assertClusterRecovers(cluster);
    }

    private static LogCluster startLoadedCluster(long seed) {
        var cluster = new LogCluster(seed, 4 + (int) (seed % 3), 3, LogCluster.COMPACTING);
        SplittableRandom random = cluster.getSimulation().getRandom();
        cluster.getNodes().forEach(TestNode::start);
        cluster.waitUntil("the first owners", cluster::isSettled);
        cluster.getNetwork().setDelayRange(Duration.ofNanos(50_000), Duration.ofMillis(1L << random.nextInt(5)));
        cluster.startLoad(Duration.ofMillis(20L << random.nextInt(4)));
        return cluster;
    }

    private static void assertClusterRecovers(LogCluster cluster) {
        endFaults(cluster);
        cluster.assertReplicasConverge();
        assertThat(cluster.streamShards().map(shard -> cluster.getHistory(shard).getEntryCount()))
                .allMatch(entryCount -> entryCount > 0);
    }

    /** Each step ends the faults of the previous one, and takes out one replica and sometimes more, but not {@code restored}. */
    private static void runSteps(LogCluster cluster, int stepCount, TestNode restored) {
        SplittableRandom random = cluster.getSimulation().getRandom();
        for (int step = 0; step < stepCount; step++) {
            endFaults(cluster);
            TestNode absent = cluster.getNode(random.nextInt(3));
            for (TestNode node : cluster.getNodes()) {
                if (node != restored && (node == absent || random.nextInt(6) == 0)) {
                    switch (random.nextInt(3)) {
                        case 0 -> node.kill();
                        case 1 -> node.getProcess().pause();
                        default -> cluster.isolateNode(node);
                    }
                }
            }
            cluster.runFor(Duration.ofMillis(random.nextInt(250 << random.nextInt(6))));
            cluster.getCoordinator().setAvailable(random.nextInt(4) > 0);
            cluster.runFor(Duration.ofMillis(random.nextInt(1000)));
        }
    }

    private static void endFaults(LogCluster cluster) {
        cluster.getNetwork().healPartitions();
        cluster.getCoordinator().setAvailable(true);
        for (TestNode node : cluster.getNodes()) {
            node.start();
            node.getProcess().resume();
        }
    }
}
