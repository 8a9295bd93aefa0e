package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.log.storage.StoreScrubber;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.WriteBatch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No test reads a document, so only the scrub can find damage. */
class ScrubTest {
    private static final int SHARD_COUNT = 3;
    private static final int LAST_SHARD = SHARD_COUNT - 1;
    private static final long LARGE_STORE_BYTES = 100 << 20;

    private final LogCluster cluster = LogCluster.startCluster(3, SHARD_COUNT, LogCluster.COMPACTING);
    private final TestNode node = cluster.getNode(1);

    @BeforeEach
    void storeEntries() {
        cluster.streamShards().forEach(shard -> cluster.commitEntries(shard, 100));
        cluster.runFor(Duration.ofSeconds(10));
    }

    @Test
    void repairsDifferentDamageOnEveryReplica() {
        var expectedEntries = node.readStoredEntries(LAST_SHARD);
        List<TestNode> nodes = cluster.getNodes();
        for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).getDisk().corruptValue(createKey(LAST_SHARD, 20 + 20L * index));
        }

        cluster.runFor(Duration.ofMinutes(2));

        assertThat(nodes).allSatisfy(replica -> {
            assertThat(replica.readStoredEntries(LAST_SHARD)).isEqualTo(expectedEntries);
            assertThat(replica.isVerified()).isTrue();
        });
        cluster.commitEntries(LAST_SHARD, 1);
    }

    @Test
    void nextPassRepairsLaterDamageAndResetsAge() {
        var expectedEntries = node.readStoredEntries(0);
        cluster.runFor(Duration.ofMinutes(2));
        node.getDisk().corruptValue(createKey(0, 50));
        cluster.runFor(Duration.ofMinutes(58));
        assertThat(node.getCount("scrub.failures")).isZero();
        assertThat(getAgeSeconds()).isBetween(3500L, 3600L);

        cluster.runFor(Duration.ofMinutes(2));

        assertThat(node.getCount("scrub.failures")).isOne();
        assertThat(node.readStoredEntries(0)).isEqualTo(expectedEntries);
        assertThat(getAgeSeconds()).isLessThan(120);
    }

    @Test
    void readsAtBoundedRateAndContinuesAfterRestart() {
        for (long index = 0; index < LARGE_STORE_BYTES >> 20; index++) {
            node.getDisk().getStore().write(new WriteBatch().put(createKey(0, -1 - index), new byte[1 << 20]), true);
        }
        cluster.runFor(Duration.ofSeconds(40));
        cluster.waitUntil("the first step", () -> node.getCount("scrub.bytes") > 0);

        cluster.runFor(Duration.ofSeconds(22));
        assertThat(node.getCount("scrub.bytes"))
                .isBetween(16 * StoreScrubber.BYTES_PER_SECOND, 23 * StoreScrubber.BYTES_PER_SECOND);
        node.stopAndWait();
        node.start();
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(node.getCount("scrub.bytes")).isBetween(LARGE_STORE_BYTES / 4, LARGE_STORE_BYTES / 2);
        assertThat(getAgeSeconds()).isGreaterThanOrEqualTo(142);
    }

    private long getAgeSeconds() {
        return node.getLog().getHealth().replication().scrubAgeSeconds();
    }

    private static byte[] createKey(int shard, long index) {
        return new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(shard))
                .writeInt64(index)
                .toByteArray();
    }
}
