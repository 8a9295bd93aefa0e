package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two replicas have bad blocks that only the catch-up of the third reads. */
class DamagedSourcesTest {
    /** {@code damagedTags} are the first bytes of the damaged keys: {@code s} for state, {@code e} for retained entries. */
    @ParameterizedTest
    @CsvSource({"e, 600", "se, 600", "s, 4", "se, 4"})
    void shardStaysServedWhileThirdReplicaCatchesUp(String damagedTags, int retentionSeconds) {
        LogSettings settings = LogSettings.DEFAULT.withCompaction(
                TimeUnit.MILLISECONDS.toNanos(300),
                TimeUnit.SECONDS.toNanos(1),
                TimeUnit.SECONDS.toNanos(retentionSeconds),
                512);
        LogCluster cluster = LogCluster.startCluster(3, 1, settings);
        cluster.commitEntries(0, 100);
        cluster.getNode(2).kill();
        cluster.startLoad(Duration.ofMillis(20));
        cluster.runFor(Duration.ofSeconds(10));
        for (byte tag : damagedTags.getBytes(StandardCharsets.US_ASCII)) {
            corruptValue(cluster.getNode(0), tag, 1);
            corruptValue(cluster.getNode(1), tag, 2);
        }

        cluster.getNode(2).start();

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(40))).isLessThan(Duration.ofMillis(500));
        assertThat(cluster.getNodes()).allMatch(TestNode::isVerified);
        // The scrub finds the damage that no copy has read.
        cluster.runFor(Duration.ofSeconds(40));
        cluster.assertReplicasConverge();
    }

    /** Damages the key of {@code tag} that follows {@code thirdCount} thirds of them. */
    private static void corruptValue(TestNode node, byte tag, int thirdCount) {
        List<byte[]> keys = new ArrayList<>();
        node.getDisk()
                .getStore()
                .scanRange(new byte[] {tag}, new byte[] {(byte) (tag + 1)}, value -> keys.add(value.key()));
        node.getDisk().corruptValue(keys.get(keys.size() * thirdCount / 3));
    }
}
