package dev.lattice.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.NodeIntent.Action;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledMoveTest {
    private final ModelCluster cluster = new ModelCluster(64, List.of("a", "b", "c", "d"));

    @Test
    void unreachableNodeBlocksNoRepairAndIsFilledOnceReachable() {
        cluster.unreachableNodes.add("n4");
        cluster.startNode("n4", "e");
        cluster.runSeconds(5);
        assertThat(cluster.getGauge("shards.moving")).isPositive();

        cluster.stopNode("n0");
        cluster.runSeconds(ModelCluster.REPLACE_AFTER.toSeconds() + 45);

        assertThat(cluster.countReplicas("n0")).isZero();
        cluster.unreachableNodes.clear();
        cluster.runSeconds(300);
        assertThat(cluster.countReplicas("n4")).isGreaterThanOrEqualTo(46);
    }

    @Test
    void destinationThatBecomesDegradedBlocksNoDrain() {
        cluster.startNode("n4", "e");
        cluster.runSeconds(3);
        assertThat(cluster.getGauge("shards.moving")).isPositive();

        cluster.degradedNodes.add("n4");
        cluster.setIntent("n0", Action.DRAIN);
        cluster.runSeconds(45);

        assertThat(cluster.countReplicas("n0")).isZero();
    }

    @Test
    void repairUsesOnlyRemainingNodeAsSoonAsItIsReachable() {
        cluster.unreachableNodes.add("n4");
        cluster.startNode("n4", "e");
        cluster.setIntent("n0", Action.DRAIN);
        cluster.runSeconds(60);
        cluster.stopNode("n1");
        cluster.runSeconds(600);

        cluster.unreachableNodes.clear();
        cluster.runSeconds(45);

        assertThat(cluster.countReplicas("n4")).isEqualTo(64);
    }

    @Test
    void longCopyThatProgressesIsNotCancelled() {
        cluster.copyDurationSeconds = 100;

        cluster.startNode("n4", "e");
        cluster.runSeconds(105);

        assertThat(cluster.countReplicas("n4")).isEqualTo(ModelCluster.SETTINGS.maxMovesPerNode());
    }
}
