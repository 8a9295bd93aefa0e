package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final LogCluster cluster = LogCluster.startCluster(5, 1, LogCluster.COMPACTING);
    private final List<TestNode> nodes = cluster.getNodes();

    @Test
    void movesEveryReplicaUnderLoadAndDeletesOldOnes() {
        cluster.startLoad(Duration.ofMillis(10));
        cluster.runFor(Duration.ofSeconds(6));

        cluster.setPlan(0, nodes.get(4), nodes.subList(2, 5));

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(10))).isLessThan(Duration.ofMillis(100));
        cluster.assertReplicasConverge();
        assertThat(nodes.get(0).readStoredEntries(0)).isEmpty();
        assertThat(nodes.get(1).readStoredEntries(0)).isEmpty();
    }

    @Test
    void replacesReplicaThatIsGoneAndSurvivesNextFailure() {
        cluster.commitEntries(0, 5);
        nodes.get(2).kill();
        cluster.setPlan(0, nodes.get(0), List.of(nodes.get(0), nodes.get(1), nodes.get(3)));
        cluster.assertReplicasConverge();

        nodes.get(0).kill();
        cluster.commitEntries(0, 1);

        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(7);
    }

    @Test
    void replacesOwnerWhileBothFollowersAreDegraded() {
        nodes.forEach(node -> node.getLog().setDegradedNodes(LogCluster.listNodeIds(nodes.subList(1, 3))));

        cluster.setPlan(0, nodes.get(3), nodes.subList(1, 4));

        cluster.assertReplicasConverge();
    }

    @Test
    void abortsMoveWhoseEpochStartIsNotOnJointQuorum() {
        List<String> originalReplicas = cluster.getRecord(0).replicas();
        cluster.setPlan(0, nodes.get(0), List.of(nodes.get(0), nodes.get(3), nodes.get(4)));
        cluster.getSimulation().runUntil(() -> cluster.getRecord(0).epoch() == 2, Duration.ofSeconds(10));
        assertThat(cluster.getRecord(0).nextReplicas()).isNotEmpty();

        // The learners answer the fence, but are cut off before the epoch-start entry reaches them.
        cluster.getSimulation().runUntil(() -> nodes.get(0).getCount("takeovers") == 2, Duration.ofSeconds(1));
        cluster.isolateNode(nodes.get(3));
        cluster.isolateNode(nodes.get(4));
        cluster.waitUntil("the next record", () -> cluster.getRecord(0).epoch() > 2);

        assertThat(cluster.getRecord(0).replicas()).isEqualTo(originalReplicas);
        assertThat(cluster.getHistory(0).getServedEpoch()).isNotEqualTo(2);
        cluster.commitEntries(0, 1);
    }

    @Test
    void forcedRecoveryContinuesFromSurvivorAndReplacesDivergedReplicas() {
        cluster.commitEntries(0, 2);
        cluster.isolateNode(nodes.get(2));
        cluster.commitEntries(0, 20);
        cluster.runFor(Duration.ofSeconds(7));
        nodes.get(0).kill();
        nodes.get(1).kill();
        cluster.getNetwork().healPartitions();
        cluster.getHistory(0).clear();

        cluster.forceRecovery(0);
        cluster.commitEntries(0, 3);
        nodes.forEach(TestNode::start);

        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(6);
    }

    @Test
    void forcedRecoveryResumesShardWhoseReplicasAreAllDamaged() {
        cluster.commitEntries(0, 2);
        nodes.subList(0, 3).forEach(node -> node.getLog().reportCorruption(0));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.isServed(0)).isFalse();

        cluster.forceRecovery(0);

        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(3);
    }

    @Test
    void forcedRecoveryFreesOwnerThatLostBothFollowers() {
        cluster.commitEntries(0, 2);
        nodes.get(1).kill();
        nodes.get(2).kill();
        cluster.setPlan(0, nodes.get(0), List.of(nodes.get(0), nodes.get(3), nodes.get(4)));

        cluster.forceRecovery(0);

        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(3);
    }
}
