package dev.lattice.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.NodeIntent.Action;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MixedReleasePlansTest {
    private final ModelCluster cluster = new ModelCluster(64, List.of("a", "b", "c", "d"));

    @ParameterizedTest
    @CsvSource({"n0, drain", "n1, drain", "n0 n1 n2, drain", "n1 n2 n3, drain", "n1 n2, loss", "n0 n1, addition"})
    void movesFinishAndOnlyUpgradedOwnersMoveShardsThatHaveAnUpgradedReplica(String previousReleaseIds, String cause) {
        cluster.previousReleaseNodes.addAll(List.of(previousReleaseIds.split(" ")));
        cluster.runSeconds(2);

        switch (cause) {
            case "drain" -> cluster.setIntent("n0", Action.DRAIN);
            case "loss" -> cluster.stopNode("n0");
            default -> cluster.startNode("n4", "e");
        }
        cluster.runSeconds(ModelCluster.REPLACE_AFTER.toSeconds() + 90);

        assertThat(cluster.moveCount).isGreaterThan(30);
        assertThat(cluster.unabortableMoveCount).isZero();
        assertThat(cluster.countReplicas("n0")).isLessThanOrEqualTo(cause.equals("addition") ? 40 : 0);
        double planChangeCount = cluster.getPlanChangeCount();
        cluster.runSeconds(30);
        assertThat(cluster.getPlanChangeCount()).isEqualTo(planChangeCount);
    }

    @Test
    void degradedUpgradedReplicaBlocksNoRepair() {
        loseNodeWhileOnlyUpgradedNodeIsDegraded();

        assertThat(cluster.countReplicas("n0")).isZero();
    }

    @Test
    @ExpectedToFail(value = "The repair does not wait for the degraded node", withExceptions = AssertionError.class)
    void everyMoveIsAbortableAlthoughUpgradedReplicaIsDegraded() {
        loseNodeWhileOnlyUpgradedNodeIsDegraded();

        assertThat(cluster.unabortableMoveCount).isZero();
    }

    private void loseNodeWhileOnlyUpgradedNodeIsDegraded() {
        cluster.previousReleaseNodes.addAll(List.of("n0", "n1", "n2", "n4"));
        cluster.degradedNodes.add("n3");
        cluster.startNode("n4", "e");
        cluster.stopNode("n0");

        cluster.runSeconds(ModelCluster.REPLACE_AFTER.toSeconds() + 90);
    }
}
