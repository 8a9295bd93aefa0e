package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition leaves no side with a joint quorum, while a shard moves from nodes 0 to 2. Node 0 is its owner. */
class PartitionedMoveTest {
    @ParameterizedTest
    @CsvSource({"345, 345", "234, 34", "034, 34", "034, 034", "013, 03", "345, 0345"})
    void servesShardDuringPartitionThatStartsAtAnyStepOfMove(String nextIndexes, String partitionedIndexes) {
        boolean isJoint = true;
        for (Duration delay = Duration.ZERO;
                isJoint;
                delay = delay.multipliedBy(2).plusNanos(250_000)) {
            LogCluster cluster = LogCluster.startCluster(6, 1, LogCluster.COMPACTING);
            List<TestNode> nextNodes = listNodes(cluster, nextIndexes);
            cluster.startLoad(Duration.ofMillis(20));
            cluster.setPlan(0, nextNodes.get(0), nextNodes);
            assertThat(cluster.getSimulation().runUntil(() -> hasJointRecord(cluster), Duration.ofSeconds(30)))
                    .isTrue();
            cluster.runFor(delay);
            isJoint = hasJointRecord(cluster);

            partitionNodes(cluster, listNodes(cluster, partitionedIndexes));

            assertThat(cluster.measureLongestPause(Duration.ofSeconds(12)))
                    .as("the pause with delay=%s after the joint record", delay)
                    .isLessThan(Duration.ofSeconds(4));
            cluster.getNetwork().healPartitions();
            cluster.assertReplicasConverge();
        }
    }

    private static boolean hasJointRecord(LogCluster cluster) {
        return !cluster.getRecord(0).nextReplicas().isEmpty();
    }

    private static List<TestNode> listNodes(LogCluster cluster, String indexes) {
        return indexes.chars().mapToObj(digit -> cluster.getNode(digit - '0')).toList();
    }

    private static void partitionNodes(LogCluster cluster, List<TestNode> partitionedNodes) {
        cluster.getNodes().stream()
                .filter(node -> !partitionedNodes.contains(node))
                .forEach(node -> partitionedNodes.forEach(other -> cluster.partitionNodes(node, other)));
    }
}
