package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 owns every shard. Node 2 returns with a slow disk, and is current except for the long copy of shard 0. */
class RecoveringNodeTest {
    private static final int SHARD_COUNT = 2;

    private final LogCluster cluster = LogCluster.startCluster(5, SHARD_COUNT, LogCluster.COMPACTING);
    private final TestNode owner = cluster.getNode(0);
    private final TestNode recovering = cluster.getNode(2);

    @Test
    void commitOfCurrentShardDoesNotWaitForNodeThatIsStillCatchingUp() {
        List<TestNode> replicas = cluster.getNodes().subList(0, 3);
        cluster.streamShards().forEach(shard -> cluster.setPlan(shard, owner, replicas));
        cluster.waitUntil("the handovers", cluster::isSettled);
        recovering.kill();
        cluster.commitEntries(0, 3000);
        cluster.runFor(Duration.ofSeconds(10));
        recovering.getDisk().setMaxDelay(Duration.ofMillis(200));
        recovering.start();
        cluster.runFor(Duration.ofSeconds(8));
        assertThat(owner.getLog().getHealth().replication().laggingShardsByFollower())
                .containsEntry(recovering.getNodeId(), List.of(0));

        assertThat(owner.getUser().tryAppend(1, 20)).isPresent();
        cluster.runFor(Duration.ofMillis(15));

        assertThat(cluster.getHistory(1).getEntryCount()).isEqualTo(1);
    }
}
