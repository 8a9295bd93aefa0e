package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.testkit.SimulatedCoordinator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An owner resumes from a snapshot that precedes its takeover, and begins the same epoch after another log. */
class ForkedTakeoverTest {
    private final LogCluster cluster = LogCluster.startCluster(3, 1, LogCluster.COMPACTING);
    private final TestNode formerOwner = cluster.getNode(0);
    private final TestNode resumed = cluster.getNode(1);
    private final TestNode follower = cluster.getNode(2);

    @Test
    void longerLogOfFirstTakeoverDoesNotReplaceCommitsOfSecond() {
        cluster.isolateNode(follower);
        cluster.partitionNodes(formerOwner, resumed);
        List.of(formerOwner, follower).forEach(this::partitionFromCoordinators);
        Runnable restoreSnapshot = resumed.saveMachine();
        for (int count = 0; count < 10; count++) {
            assertThat(formerOwner.getUser().tryAppend(0, 20)).isPresent();
        }
        long lastIndex = formerOwner.getLog().getCommitIndex(0) + 10;
        cluster.getCoordinator()
                .putRecord(
                        MetadataTable.SHARDS,
                        "0",
                        new ShardRecord(
                                0, 2, resumed.getNodeId(), cluster.getRecord(0).replicas(), List.of(), 0));
        cluster.runFor(Duration.ofMillis(50));
        partitionFromCoordinators(resumed);
        cluster.getNetwork().unblockRoute(formerOwner.getNodeId(), resumed.getNodeId());
        cluster.getNetwork().unblockRoute(resumed.getNodeId(), formerOwner.getNodeId());
        cluster.runFor(Duration.ofMillis(500));
        assertThat(formerOwner.readDisk().replicas().get(0).tail().getLastPosition())
                .isEqualTo(new LogPosition(2, lastIndex + 1));
        assertThat(cluster.getHistory(0).getEntryCount()).isZero();

        formerOwner.getProcess().pause();
        resumed.kill();
        cluster.getNodes().forEach(node -> cluster.getNetwork().resetConnections(node.getNodeId(), 1));
        cluster.getNetwork().healPartitions();
        restoreSnapshot.run();
        cluster.waitUntil("the second takeover", () -> resumed.isServing(0));
        cluster.commitEntries(0, 3);
        assertThat(cluster.getHistory(0).getServedEpoch()).isEqualTo(2);

        resumed.kill();
        formerOwner.getProcess().resume();

        cluster.commitEntries(0, 1);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(4);
    }

    private void partitionFromCoordinators(TestNode node) {
        cluster.getNetwork().partitionHosts(node.getNodeId(), SimulatedCoordinator.HOST);
    }
}
