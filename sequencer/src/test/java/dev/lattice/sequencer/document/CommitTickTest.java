package dev.lattice.sequencer.document;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitTickTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final long TICK_NANOS = 15 * MILLISECOND_NANOS;

    private final CommitTick tick = new CommitTick();
    private long nowNanos;

    @Test
    void holdsEditsOfBusyRoomUntilNextTickButNotAfterPause() {
        long delayNanos = typeForOneSecond(1, 300);

        assertThat(delayNanos).isBetween(1L, 15 * MILLISECOND_NANOS);
        assertThat((nowNanos + delayNanos) % (15 * MILLISECOND_NANOS)).isZero();
        assertThat(tick.recordEdit(nowNanos + 600 * MILLISECOND_NANOS, 300, TICK_NANOS))
                .isZero();
    }

    @Test
    void doesNotHoldEditsOfSlowRoomOrOfFewFastClients() {
        assertThat(typeForOneSecond(25, 300)).isZero();
        assertThat(typeForOneSecond(1, 3)).isZero();
    }

    /** Returns the delay of the last edit. */
    private long typeForOneSecond(int intervalMillis, int clientCount) {
        long delayNanos = 0;
        for (int count = 0; count < 1_000 / intervalMillis; count++) {
            nowNanos += intervalMillis * MILLISECOND_NANOS;
            delayNanos = tick.recordEdit(nowNanos, clientCount, TICK_NANOS);
        }
        return delayNanos;
    }
}
