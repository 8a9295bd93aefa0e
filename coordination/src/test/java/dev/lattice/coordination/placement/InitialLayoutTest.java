package dev.lattice.coordination.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.ShardPlan;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitialLayoutTest {
    private static final int SHARD_COUNT = 256;

    @ParameterizedTest
    @CsvSource({"6, 3", "9, 3", "9, 9", "10, 10", "24, 3", "24, 4", "47, 47"})
    void replicatesEachNodeWithFourPeersAndEvenCounts(int nodeCount, int zoneCount) {
        List<NodeRecord> nodes = createNodes(nodeCount, zoneCount);

        List<ShardPlan> plans = InitialLayout.planShards(nodes, SHARD_COUNT);

        for (NodeRecord node : nodes) {
            long peerCount = plans.stream()
                    .filter(plan -> plan.preferredOwner().equals(node.nodeId()))
                    .flatMap(plan -> plan.targetReplicas().stream().skip(1))
                    .distinct()
                    .count();
            assertEquals(4, peerCount, node.nodeId());
        }
        assertCountsDifferByAtMost(1, plans.stream().map(ShardPlan::preferredOwner));
        assertCountsDifferByAtMost(1, plans.stream().flatMap(plan -> plan.targetReplicas().stream()));
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "4, 2", "4, 3", "7, 3", "11, 3", "10, 4", "24, 3"})
    void usesAsManyZonesAsPossibleForEveryShard(int nodeCount, int zoneCount) {
        List<NodeRecord> nodes = createNodes(nodeCount, zoneCount);

        for (ShardPlan plan : InitialLayout.planShards(nodes, SHARD_COUNT)) {
            List<String> zones = nodes.stream()
                    .filter(node -> plan.targetReplicas().contains(node.nodeId()))
                    .map(NodeRecord::zone)
                    .toList();
            assertEquals(3, zones.size(), plan.toString());
            assertEquals(Math.min(3, zoneCount), zones.stream().distinct().count(), plan.toString());
        }
    }

    /** Consecutive nodes share a zone, so the given order is not a usable ring. */
    private static List<NodeRecord> createNodes(int nodeCount, int zoneCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index ->
                        new NodeRecord("node-" + index, "host:7100", "zone-" + index * zoneCount / nodeCount, 1, -1))
                .toList();
    }

    private static void assertCountsDifferByAtMost(int maxDifference, Stream<String> nodeIds) {
        IntSummaryStatistics counts =
                nodeIds.collect(Collectors.groupingBy(Function.identity(), Collectors.counting())).values().stream()
                        .mapToInt(Long::intValue)
                        .summaryStatistics();
        assertTrue(counts.getMax() - counts.getMin() <= maxDifference, counts.toString());
    }
}
