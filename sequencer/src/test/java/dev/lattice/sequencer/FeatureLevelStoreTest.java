package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class FeatureLevelStoreTest {
    private final SequencerFixture fixture = new SequencerFixture();

    @Test
    void runningSequencerRestoresLostLevel() {
        storeLevel(fixture, 4);
        var earlierRecords = fixture.coordinator.getRecords(MetadataTable.CLUSTER);
        assertThat(readLevel(fixture)).isEqualTo(4);
        raiseLevel();

        fixture.coordinator.rollBackTable(MetadataTable.CLUSTER, earlierRecords);
        fixture.runForMillis(1_000);

        assertThat(readLevel(fixture)).isEqualTo(5);
    }

    @Test
    void restartedSequencerRestoresLostLevel() {
        raiseLevel();
        fixture.disk.dropUnsyncedWrites();

        var restarted = new SequencerFixture(1, SequencerSettings.DEFAULT, fixture.disk::copyTo);
        storeLevel(restarted, 4);

        assertThat(readLevel(restarted)).isEqualTo(5);
    }

    private void raiseLevel() {
        storeLevel(fixture, 5);
        fixture.clusterLevel.raiseTo(5);
        fixture.runForMillis(1_000);
    }

    private static void storeLevel(SequencerFixture target, int level) {
        target.coordinator.putRecord(MetadataTable.CLUSTER, ClusterConfig.KEY, FakeLog.CONFIG.withFeatureLevel(level));
        target.runForMillis(1_000);
    }

    private static int readLevel(SequencerFixture target) {
        return Objects.requireNonNull(
                        target.coordinator.getRecords(MetadataTable.CLUSTER).get(ClusterConfig.KEY))
                .value()
                .featureLevel();
    }
}
