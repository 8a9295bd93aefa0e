package dev.lattice.log.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.storage.DiskIdentity;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.WitnessRecord;
import dev.lattice.runtime.storage.CrashMarker;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskAgeTest {
    private static final NodeRecord CRASHED = new NodeRecord("node", "address", "zone", 5, -1);
    private static final NodeRecord STOPPED = new NodeRecord("node", "address", "zone", 5, 100);

    @Test
    void ignoresCrashMarkerOfEarlierIncarnation() {
        var marker = new CrashMarker.Position(4, 10);

        assertThat(DiskAge.assessDisk(createIdentity(5, 5), 50, CRASHED, marker, List.of()))
                .isEqualTo(DiskAge.UNKNOWN);
        assertThat(DiskAge.assessDisk(createIdentity(4, 4), 10, CRASHED, marker, List.of()))
                .isEqualTo(DiskAge.OLD);
    }

    @Test
    void comparesWriteCounterWithCrashMarker() {
        var marker = new CrashMarker.Position(5, 100);

        assertThat(DiskAge.assessDisk(createIdentity(5, 5), 99, CRASHED, marker, List.of()))
                .isEqualTo(DiskAge.OLD);
        assertThat(DiskAge.assessDisk(createIdentity(5, 5), 101, CRASHED, marker, List.of()))
                .isEqualTo(DiskAge.UNKNOWN);
    }

    @Test
    void comparesWriteCounterWithCleanShutdown() {
        assertThat(DiskAge.assessDisk(createIdentity(5, 5), 99, STOPPED, null, List.of()))
                .isEqualTo(DiskAge.OLD);
        assertThat(DiskAge.assessDisk(createIdentity(5, 5), 100, STOPPED, null, List.of()))
                .isEqualTo(DiskAge.CURRENT);
    }

    @Test
    void rejectsDiskThatOnlyRequestedLatestIncarnation() {
        assertThat(DiskAge.assessDisk(createIdentity(5, 4), 1000, STOPPED, null, List.of()))
                .isEqualTo(DiskAge.OLD);
    }

    @Test
    void doesNotCallDiskOldAfterInterruptedStart() {
        assertThat(DiskAge.assessDisk(createIdentity(5, 4), 1000, CRASHED, null, List.of()))
                .isEqualTo(DiskAge.UNKNOWN);
    }

    @Test
    void witnessExposesOldDiskButProvesNothing() {
        var marker = new CrashMarker.Position(5, 100);
        var reports = List.of(new WitnessRecord.Report(5, 101, 1, 0), new WitnessRecord.Report(4, 900, 1, 0));
        assertThat(DiskAge.assessDisk(createIdentity(5, 5), 100, CRASHED, marker, reports))
                .isEqualTo(DiskAge.OLD);
        assertThat(DiskAge.assessDisk(createIdentity(5, 5), 101, CRASHED, marker, reports))
                .isEqualTo(DiskAge.UNKNOWN);
        assertThat(DiskAge.assessDisk(createIdentity(5, 5), 101, CRASHED, null, reports))
                .isEqualTo(DiskAge.UNKNOWN);
    }

    private static DiskIdentity createIdentity(long requestedIncarnation, long confirmedIncarnation) {
        return new DiskIdentity(7, "node", requestedIncarnation, confirmedIncarnation);
    }
}
