package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.testkit.SimulatedCoordinator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaseTest {
    private final LogCluster cluster = LogCluster.startCluster(3, 3, LogSettings.DEFAULT);
    private final TestNode owner = cluster.getNode(0);

    @BeforeEach
    void startLoad() {
        cluster.startLoad(Duration.ofMillis(20));
    }

    @AfterEach
    void assertReplicasConverge() {
        cluster.getNetwork().healPartitions();
        cluster.getCoordinator().setAvailable(true);
        cluster.assertReplicasConverge();
    }

    @Test
    void preferredOwnersClaimFirst() {
        assertThat(cluster.listEpochs()).containsOnly(1L);
    }

    @Test
    void commitsWithoutCoordinatorsEvenWhileHandoverIsPlanned() {
        cluster.setPlan(0, cluster.getNode(1), cluster.getNodes());
        cluster.runFor(Duration.ofMillis(10));
        cluster.getCoordinator().setAvailable(false);

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(20))).isLessThan(Duration.ofMillis(100));
        assertThat(cluster.listEpochs()).containsOnly(1L);
    }

    @Test
    void replicaThatIsCutOffFromOwnerDoesNotDisruptIt() {
        cluster.partitionNodes(owner, cluster.getNode(1));

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(20))).isLessThan(Duration.ofMillis(100));
        assertThat(cluster.listEpochs()).containsOnly(1L);
    }

    @Test
    void pausedNodesDoNotBlameEachOther() {
        cluster.getNodes().forEach(node -> node.getProcess().pause());
        cluster.runFor(Duration.ofSeconds(10));
        cluster.getNode(1).getProcess().resume();
        cluster.getNode(2).getProcess().resume();
        cluster.runFor(Duration.ofMillis(700));
        owner.getProcess().resume();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.listEpochs()).containsOnly(1L);
    }

    @Test
    void keepsOwnersWhenAllDisksStallTogether() {
        cluster.getNodes().forEach(node -> node.getDisk().setStalled(true));
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getNodes().forEach(node -> node.getDisk().setStalled(false));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.listEpochs()).containsOnly(1L);
    }

    @Test
    void replicaThatReachesCoordinatorsTakesOverAlthoughItIsBehind() {
        TestNode lagging = cluster.getNode(2);
        cluster.isolateNode(lagging);
        cluster.runFor(Duration.ofSeconds(10));
        owner.kill();
        cluster.getNetwork().healPartitions();
        cluster.getNetwork().partitionHosts("node-1", SimulatedCoordinator.HOST);

        cluster.waitUntil("the takeover", () -> lagging.isServing(0));

        assertThat(cluster.getRecord(0).epoch()).isEqualTo(2);
        owner.start();
    }

    @Test
    void confirmsEpochOnlyWithQuorum() {
        var results = new ArrayList<Boolean>();
        owner.getUser().confirmEpoch(0, results::add);
        cluster.runFor(Duration.ofMillis(20));
        cluster.getCoordinator().setAvailable(false);
        cluster.isolateNode(owner);
        owner.getUser().confirmEpoch(0, results::add);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(results).containsExactly(true, false);
        assertThat(owner.isServing(0)).isTrue();
        assertThat(owner.getLog().hasQuorum(0)).isFalse();
    }

    @Test
    void claimsShardOfDegradedOwnerOnceBothOtherReplicasAgree() {
        cluster.getNode(1).getLog().setDegradedNodes(List.of("node-0"));
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(owner.isServing(0)).isTrue();

        cluster.getNode(2).getLog().setDegradedNodes(List.of("node-0"));
        cluster.runFor(Duration.ofMillis(500));
        assertThat(owner.isServing(0)).isFalse();

        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getRecord(0).epoch())
                .as("the epoch while the plan prefers the degraded node")
                .isEqualTo(2);

        cluster.getNode(1).getLog().setDegradedNodes(List.of());
        cluster.getNode(2).getLog().setDegradedNodes(List.of());
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(owner.isServing(0)).isTrue();
    }

    @Test
    void degradedNodesDoNotClaimFromEachOther() {
        cluster.isolateNode(cluster.getNode(2));
        owner.getLog().setDegradedNodes(List.of("node-0", "node-1"));
        cluster.getNode(1).getLog().setDegradedNodes(List.of("node-0", "node-1"));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(owner.isServing(0)).isTrue();
        assertThat(cluster.getRecord(0).epoch()).isEqualTo(1);
    }
}
