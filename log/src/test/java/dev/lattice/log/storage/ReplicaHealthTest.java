package dev.lattice.log.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class ReplicaHealthTest {
    private static final CopyCursor CURSOR = new CopyCursor("source", 1, new byte[0]);
    private static final LogPosition LAST = new LogPosition(2, 9);

    private final ReplicaHealth usable = ReplicaHealth.recoverFrom(ReplicaState.ABSENT, null);
    private final ReplicaHealth damaged = usable.markDamaged();
    private final ReplicaHealth discarded = usable.discardLog(LAST);

    @Test
    void refusesTransitionsThatWouldServeIncompleteData() {
        assertThatIllegalStateException().isThrownBy(damaged::markVerified);
        assertThatIllegalStateException().isThrownBy(discarded::markVerified);
        assertThatIllegalStateException().isThrownBy(discarded::acceptDamage);
        assertThatIllegalStateException().isThrownBy(discarded.markDamaged()::acceptDamage);
        assertThatIllegalStateException().isThrownBy(damaged::restoreLog);
        assertThatIllegalStateException().isThrownBy(usable::restoreLog);
        assertThatIllegalStateException().isThrownBy(() -> usable.advanceCopy(CURSOR));
    }

    @Test
    void restartDoesNotImproveStaleReplica() {
        assertThat(usable.markUnverified().verification()).isEqualTo(Verification.STALE);
        assertThat(usable.markVerified().markUnverified().verification()).isEqualTo(Verification.UNVERIFIED);
    }

    @Test
    void restartedCopyKeepsVerificationAndHighestDiscardedPosition() {
        ReplicaHealth restored = usable.markVerified()
                .discardLog(LAST)
                .advanceCopy(CURSOR)
                .discardLog(LogPosition.START)
                .advanceCopy(CURSOR)
                .restoreLog();
        assertThat(restored)
                .isEqualTo(new ReplicaHealth(Verification.VERIFIED, ReplicaHealth.Contents.USABLE, LAST, null, 3));
    }
}
