package dev.lattice.coordination.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.NodeIntent.Action;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellPlacementTest {
    private static final List<String> TWO_CELLS = List.of("x/a", "x/b", "x/c", "y/a", "y/b", "y/c");

    @Test
    void dividesNewClusterInProportionToItsCells() {
        var cluster = new ModelCluster(210, List.of("x/a", "x/b", "x/c", "y/a", "y/b", "y/c", "y/d"));

        cluster.runSeconds(60);

        assertThat(cluster.countShardsByCells()).isEqualTo(Map.of("x", 90L, "y", 120L));
        assertThat(cluster.getPlanChangeCount()).isZero();
    }

    @Test
    void convertsClusterAfterItsLastSequencerHasACell() {
        var cluster = new ModelCluster(64, List.of("a", "b", "c", "a", "b", "c"));

        for (int index = 0; index < TWO_CELLS.size(); index++) {
            assertThat(cluster.moveCount).isZero();
            cluster.startNode("n" + index, TWO_CELLS.get(index));
            cluster.runSeconds(20);
        }
        cluster.runSeconds(200);

        assertThat(cluster.countShardsByCells()).isEqualTo(Map.of("x", 32L, "y", 32L));
        assertThat(cluster.getShards()).allMatch(shard -> cluster.countZones(shard) == 3);
        assertSteady(cluster);
    }

    @Test
    void convertsClusterThatHasLostASequencer() {
        var cluster = new ModelCluster(64, List.of("a", "b", "c", "a", "b", "c", "a"));
        cluster.stopNode("n6");
        for (int index = 0; index < TWO_CELLS.size(); index++) {
            cluster.startNode("n" + index, TWO_CELLS.get(index));
        }
        cluster.runSeconds(ModelCluster.REPLACE_AFTER.toSeconds() + 200);

        assertThat(cluster.countShardsByCells()).isEqualTo(Map.of("x", 32L, "y", 32L));
        assertSteady(cluster);
    }

    @Test
    void givesNewCellItsShareAndMovesLittleElse() {
        var cluster = new ModelCluster(240, TWO_CELLS);

        cluster.startNode("n6", "z/a");
        cluster.startNode("n7", "z/b");
        cluster.runSeconds(60);
        assertThat(cluster.moveCount).isZero();
        cluster.startNode("n8", "z/c");
        cluster.runSeconds(400);

        assertThat(cluster.countShardsByCells()).isEqualTo(Map.of("x", 80L, "y", 80L, "z", 80L));
        assertThat(cluster.moveCount).isBetween(3 * 80, 3 * 90);
        assertThat(cluster.getOwnedShards("n8")).hasSizeBetween(26, 27);
        assertSteady(cluster);
    }

    @Test
    void repairsAcrossCellsAndReturnsAfterwards() {
        var cluster = new ModelCluster(64, TWO_CELLS);

        cluster.stopNode("n0");
        cluster.runSeconds(ModelCluster.REPLACE_AFTER.toSeconds() + 100);
        assertThat(cluster.countReplicas("n0")).isZero();
        assertThat(cluster.countShardsByCells()).isEqualTo(Map.of("xy", 32L, "y", 32L));

        cluster.startNode("n0", "x/a");
        cluster.runSeconds(200);
        assertThat(cluster.countShardsByCells()).isEqualTo(Map.of("x", 32L, "y", 32L));
        assertSteady(cluster);
    }

    @ParameterizedTest
    @CsvSource({"DRAIN, 3", "DRAIN, 4", "REMOVE, 3"})
    void movesOnlyTheReplicasOfAnEvacuatedSequencer(Action action, int cellSize) {
        var cluster = new ModelCluster(
                64, List.of("y/a", "y/b", "y/c", "x/a", "x/b", "x/c", "x/d").subList(0, 3 + cellSize));
        long replicaCount = cluster.countReplicas("n3");

        cluster.setIntent("n3", action);
        cluster.runSeconds(200);

        assertThat(cluster.countReplicas("n3")).isZero();
        assertThat(cluster.moveCount).isEqualTo(replicaCount);
        assertSteady(cluster);
    }

    @Test
    void returnsReplicasToTheSuccessorOfARemovedSequencer() {
        var cluster = new ModelCluster(64, TWO_CELLS);
        cluster.setIntent("n0", Action.REMOVE);
        cluster.runSeconds(100);

        cluster.startNode("n6", "x/a");
        cluster.runSeconds(200);

        assertThat(cluster.countShardsByCells()).isEqualTo(Map.of("x", 32L, "y", 32L));
        assertThat(cluster.moveCount).isEqualTo(2 * 32);
    }

    @Test
    void reducesShareOfCellThatKeepsThreeSequencersAfterARemoval() {
        var cluster = new ModelCluster(64, List.of("x/a", "x/b", "x/c", "y/a", "y/b", "y/c", "y/d"));

        cluster.setIntent("n6", Action.REMOVE);
        cluster.runSeconds(200);

        assertThat(cluster.countShardsByCells()).isEqualTo(Map.of("x", 32L, "y", 32L));
    }

    @Test
    void dividesShardsOfFullyDrainedCellAmongTheOthers() {
        var cluster = new ModelCluster(60, List.of("x/a", "x/b", "x/c", "y/a", "y/b", "y/c", "z/a", "z/b", "z/c"));

        for (String nodeId : List.of("n0", "n1", "n2")) {
            cluster.setIntent(nodeId, Action.DRAIN);
            cluster.runSeconds(100);
        }

        assertThat(cluster.countShardsByCells()).isEqualTo(Map.of("y", 30L, "z", 30L));
        assertSteady(cluster);
    }

    @Test
    void leavesCellRatherThanShareAZone() {
        var cluster = new ModelCluster(16, List.of("x/a", "x/a", "x/b", "y/a", "y/b", "y/c"));

        cluster.runSeconds(100);

        assertThat(cluster.getShards()).allMatch(shard -> cluster.countZones(shard) == 3);
        assertSteady(cluster);
    }

    @Test
    void dividesShardsOfDrainedCellWhoseLastActiveNodeIsLost() {
        var cluster = new ModelCluster(60, List.of("x/a", "x/b", "x/c", "y/a", "y/b", "y/c", "z/a", "z/b", "z/c"));

        cluster.stopNode("n0");
        cluster.setIntent("n1", Action.DRAIN);
        cluster.setIntent("n2", Action.DRAIN);
        cluster.runSeconds(300);

        assertThat(cluster.countShardsByCells()).isEqualTo(Map.of("y", 30L, "z", 30L));
    }

    private static void assertSteady(ModelCluster cluster) {
        double planChangeCount = cluster.getPlanChangeCount();
        cluster.runSeconds(120);
        assertThat(cluster.getPlanChangeCount()).isEqualTo(planChangeCount);
    }
}
