package dev.lattice.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadDelayTest {
    private static final long WINDOW_NANOS = 100_000_000;

    private final LoadDelay delay = new LoadDelay();
    private long nowNanos;

    @Test
    void staysZeroWhileWritesTakeLessThanAThirdOfTheLoop() {
        recordWindows(100, 0.3);

        assertThat(delay.getNanos()).isZero();
    }

    @Test
    void reachesMaximumOnlyWhenWritesTakeMostOfTheLoop() {
        recordWindows(100, 0.45);
        assertThat(delay.getNanos()).isBetween(LoadDelay.MAX_NANOS / 3, LoadDelay.MAX_NANOS * 2 / 3);

        recordWindows(100, 0.7);
        assertThat(delay.getNanos()).isEqualTo(LoadDelay.MAX_NANOS);
    }

    @Test
    void shrinksWithTheLoadAndEndsAtOnceWhenTheLoopIsIdle() {
        recordWindows(100, 0.7);

        recordWindows(100, 0.3);
        assertThat(delay.getNanos()).isBetween(1L, LoadDelay.MAX_NANOS / 4);

        recordWindows(1, 0.01);
        assertThat(delay.getNanos()).isZero();
    }

    private void recordWindows(int windowCount, double writeShare) {
        for (int index = 0; index < windowCount; index++) {
            nowNanos += WINDOW_NANOS;
            delay.recordWriteTime((long) (writeShare * WINDOW_NANOS), nowNanos);
        }
    }
}
