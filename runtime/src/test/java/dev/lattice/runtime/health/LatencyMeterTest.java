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
        meter.recordReply(20);
        meter.recordProbe(30);
        meter.recordReply(35);
        meter.recordReply(80);

        assertThat(meter.getLatencyNanos(500)).isEqualTo(50);
    }

    @Test
    void ignoresProbesSentBeforeSinceNanos() {
        meter.recordProbe(0);
        assertThat(meter.getLatencyNanos(800, 1)).isZero();
        meter.recordReply(900);
        assertThat(meter.getLatencyNanos(950, 1)).isZero();
        meter.recordProbe(1_000);

        assertThat(meter.getLatencyNanos(1_005, 1)).isEqualTo(5);
        assertThat(meter.getLatencyNanos(1_005)).isEqualTo(900);
    }

    @Test
    void ignoresReplyWithoutProbe() {
        meter.recordReply(10);
        meter.recordProbe(20);

        assertThat(meter.getLatencyNanos(50)).isEqualTo(30);
    }
}
