package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import org.junit.jupiter.api.Test;

/** One frame takes longer than the timeout of its link. */
class LimitedBandwidthTest {
    private static final int ENTRY_BYTES = 8 << 20;
    private static final long FAST_BYTES_PER_SECOND = 1L << 30;

    private final LogCluster cluster = LogCluster.startCluster(3, 1, LogCluster.COMPACTING);

    @Test
    void largeEntryExpiresNoLease() {
        cluster.getNetwork().limitBandwidth("node-1", FAST_BYTES_PER_SECOND, ENTRY_BYTES / 8);
        cluster.getNetwork().limitBandwidth("node-2", FAST_BYTES_PER_SECOND, ENTRY_BYTES / 8);

        assertThat(cluster.getNode(0).getUser().tryAppend(0, ENTRY_BYTES)).isPresent();
        cluster.waitUntil("the commit", () -> {
            assertThat(cluster.getNode(0).getLog().hasQuorum(0)).isTrue();
            return cluster.getHistory(0).getEntryCount() == 1;
        });

        assertThat(cluster.getRecord(0).epoch()).isEqualTo(1);
    }
}
