package dev.lattice.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The pace at which n0 gets its third of the shards back after an outage. */
class NodeReturnTest {
    private static final int SHARD_COUNT = 255;

    private final ModelCluster cluster = new ModelCluster(SHARD_COUNT, List.of("a", "b", "c"));

    @BeforeEach
    void restartNode() {
        cluster.runSeconds(30);
        cluster.stopNode("n0");
        cluster.runSeconds(30);
        cluster.startNode("n0", "a");
        cluster.maxHandoversInOneSecond = 0;
    }

    @Test
    void handoversOfOneSecondAffectAtMostOnePercentOfEdits() {
        IntStream.range(0, SHARD_COUNT).forEach(shard -> cluster.shardLoads.put(shard, 40));

        cluster.runSeconds(60);

        assertThat(cluster.maxHandoversInOneSecond).isEqualTo(SHARD_COUNT / 100);
        assertThat(cluster.getOwnedShards("n0")).hasSize(SHARD_COUNT / 3);
    }

    @Test
    void nodeGetsNoShardUntilMostOfItsReplicasAreCurrent() {
        cluster.laggingShardsByNode.put("n0", IntStream.range(0, 100).boxed().toList());
        cluster.runSeconds(60);
        assertThat(cluster.getOwnedShards("n0")).isEmpty();

        cluster.laggingShardsByNode.put("n0", List.of(0));
        cluster.runSeconds(20);

        assertThat(cluster.getOwnedShards("n0")).hasSize(SHARD_COUNT / 3);
    }

    @Test
    void postponedHandoversDoNotAccumulate() {
        cluster.postponedNodes.add("n0");
        cluster.runSeconds(60);

        cluster.postponedNodes.clear();
        cluster.runSeconds(20);

        assertThat(cluster.maxHandoversInOneSecond).isEqualTo(ModelCluster.SETTINGS.maxHandoversPerSecond());
        assertThat(cluster.getOwnedShards("n0")).hasSize(SHARD_COUNT / 3);
    }
}
