package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which nodes read the witnesses' records when they lose a link. All are linked, and each three hold one shard. */
class WitnessReadTest {
    private static final int SHARD_COUNT = 3;

    private final LogCluster cluster = new LogCluster(1, 3 * SHARD_COUNT, SHARD_COUNT, LogSettings.DEFAULT);

    @BeforeEach
    void commitOnEveryShard() {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            List<TestNode> replicas = cluster.getNodes().subList(3 * shard, 3 * shard + 3);
            var record = new ShardRecord(shard, 0, "", LogCluster.listNodeIds(replicas), List.of(), 0);
            cluster.getCoordinator().putRecord(MetadataTable.SHARDS, Integer.toString(shard), record);
            cluster.setPlan(shard, replicas.get(0), replicas);
        }
        cluster.getNodes().forEach(TestNode::start);
        cluster.waitUntil("the first owners", cluster::isSettled);
        cluster.streamShards().forEach(shard -> cluster.commitEntries(shard, 1));
        cluster.runFor(Duration.ofSeconds(2));
    }

    @Test
    void onlyItsReplicasReadWhenOwnerStops() {
        assertThat(killAndListReaders(0)).containsExactly("node-1", "node-2");
    }

    @Test
    void nodeWithoutLinkToWitnessReadsWhenAnyNodeStops() {
        killAndListReaders(0);
        killAndListReaders(1);
        assertThat(killAndListReaders(3)).containsExactly("node-2", "node-4", "node-5");
    }

    private List<String> killAndListReaders(int nodeIndex) {
        List<TestNode> nodes = cluster.getNodes();
        long[] readCounts =
                nodes.stream().mapToLong(WitnessReadTest::countReads).toArray();
        cluster.getNode(nodeIndex).kill();
        cluster.runFor(Duration.ofSeconds(5));
        return LogCluster.listNodeIds(nodes.stream()
                .filter(node -> countReads(node) > readCounts[nodes.indexOf(node)])
                .toList());
    }

    private static long countReads(TestNode node) {
        return node.getCount("witness.reads");
    }
}
