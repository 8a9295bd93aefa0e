package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.coordination.zookeeper.MemberReport.State;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DiskProofTest {
    private static final Ensemble ENSEMBLE = Ensemble.parse("a:1,b:1,c:1,d:1,e:1", null);
    private static final MemberAddress SELF = ENSEMBLE.getMember("a:1");
    private static final SyncedPosition DISK = new SyncedPosition(3, 100);
    private static final MemberReport WITNESS = createWitness(90, false);

    @Test
    void markerProvesDiskThatCoversIt() {
        assertThat(isDiskCurrent(DISK, WITNESS, WITNESS)).isTrue();
        assertThat(isDiskCurrent(new SyncedPosition(3, 101), WITNESS, WITNESS)).isFalse();
        assertThat(isDiskCurrent(new SyncedPosition(4, 100), WITNESS, WITNESS)).isFalse();
    }

    @Test
    void witnessExposesMarkerThatWasRolledBack() {
        assertThat(isDiskCurrent(DISK, WITNESS, createWitness(101, false))).isFalse();
    }

    @Test
    void onlyCleanShutdownReplacesMarker() {
        MemberReport stopped = createWitness(100, true);
        assertThat(isDiskCurrent(null, stopped, stopped)).isTrue();
        assertThat(isDiskCurrent(null, stopped, WITNESS)).isFalse();
        assertThat(isDiskCurrent(null, stopped, createWitness(101, true))).isFalse();
    }

    @Test
    void everyRunningPeerMustBeWitnessAndTheyMustCompleteMajority() {
        var waiting = new MemberReport(ENSEMBLE.members(), State.WAITING, null, "");
        var restarted = new MemberReport(ENSEMBLE.members(), State.ELECTING, null, "");
        assertThat(isDiskCurrent(DISK, WITNESS, WITNESS, waiting)).isTrue();
        assertThat(isDiskCurrent(DISK, WITNESS, waiting)).isFalse();
        assertThat(isDiskCurrent(DISK, WITNESS, WITNESS, restarted)).isFalse();
        assertThat(isDiskCurrent(DISK, WITNESS, WITNESS, waiting, waiting)).isFalse();
    }

    private static boolean isDiskCurrent(@Nullable SyncedPosition marker, MemberReport... peerReports) {
        return DiskProof.isDiskCurrent(ENSEMBLE, SELF, DISK, marker, List.of(peerReports));
    }

    private static MemberReport createWitness(long lastZxid, boolean stopped) {
        return new MemberReport(ENSEMBLE.members(), State.ELECTING, null, "")
                .withWitnessedPositions(List.of(new WitnessedPosition(SELF, new SyncedPosition(3, lastZxid), stopped)));
    }
}
