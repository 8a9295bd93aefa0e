package dev.lattice.runtime.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatencyMeterTest {
    private final LatencyMeter meter = new LatencyMeter();

    @Test
    void countsUnansweredProbeByItsAge() {
        meter.recordProbe(100);
        meter.recordProbe(200);

        assertThat(meter.hasReply()).isFalse();
        assertThat(meter.getLatencyNanos(900)).isEqualTo(800);
    }

    @Test
    void matchesRepliesToProbesInOrder() {
        meter.recordProbe(0);
        meter.recordProbe(10);
        meter.recordReply(20, 0);
        meter.recordProbe(30);
        meter.recordReply(35, 0);
        meter.recordReply(80, 7);

        assertThat(meter.getLatencyNanos(500)).isEqualTo(57);
    }

    @Test
    void keepsWorstLatencyForOneWindow() {
        meter.recordProbe(0);
        meter.recordReply(900, 0);
        meter.recordProbe(1_000);
        meter.recordReply(1_005, 0);

        assertThat(meter.getLatencyNanos(900 + LatencyMeter.WINDOW_NANOS)).isEqualTo(900);
        assertThat(meter.getLatencyNanos(901 + LatencyMeter.WINDOW_NANOS)).isEqualTo(5);
    }

    @Test
    void ignoresReplyWithoutProbe() {
        meter.recordReply(10, 0);
        meter.recordProbe(20);

        assertThat(meter.getLatencyNanos(50)).isEqualTo(30);
    }
}
