package dev.lattice.runtime.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.runtime.Link.SegmentCounts;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LossMeterTest {
    private final LossMeter meter = new LossMeter();
    private SegmentCounts counts = SegmentCounts.NONE;
    private long nowNanos;

    @Test
    void followsBusyLinkWithinOneSecond() {
        assertThat(sendSegments(50, 1_000, 0)).isZero();
        assertThat(sendSegments(5, 1_000, 50)).isEqualTo(200);
        assertThat(sendSegments(5, 1_000, 0)).isZero();
    }

    @Test
    void countsLossesOfQuietLinkAmongItsLastHundredSegments() {
        sendSegments(1, 2, 0);

        assertThat(sendSegments(2, 2, 1)).isEqualTo(80);
        assertThat(sendSegments(1, 2, 1)).isEqualTo(120);
        assertThat(sendSegments(47, 2, 0)).isEqualTo(120);
        assertThat(sendSegments(3, 2, 0)).isZero();
    }

    @Test
    void ignoresCountersThatWrapOrEnd() {
        sendSegments(10, 1_000, 50);
        counts = SegmentCounts.NONE;

        assertThat(sendSegments(1, 0, 0)).isZero();
    }

    /** Sends for some intervals of 200 ms, and returns the penalty in milliseconds. */
    private long sendSegments(int intervalCount, int sentPerInterval, int lostPerInterval) {
        for (int index = 0; index < intervalCount; index++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(200);
            counts = new SegmentCounts(counts.sentCount() + sentPerInterval, counts.lostCount() + lostPerInterval);
            meter.recordCounts(nowNanos, counts);
        }
        return TimeUnit.NANOSECONDS.toMillis(meter.getPenaltyNanos());
    }
}
