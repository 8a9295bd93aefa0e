package dev.lattice.runtime.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BatchDelayTest {
    private final BatchDelay delay = BatchDelay.createForFanOut();
    private final List<LatencyMeter> meters = List.of(new LatencyMeter(), new LatencyMeter(), new LatencyMeter());
    private long nowNanos;

    @Test
    void ignoresDistanceOneSlowPeerAndOnePause() {
        probePeers(10, 80, 80, 80);
        probePeers(10, 80, 80, 500);
        probePeers(2, 400, 400, 400);

        assertThat(delay.computeNanos(0, 0)).isZero();
    }

    @Test
    void followsQueueingUpToItsLimitAndBack() {
        probePeers(10, 2, 2, 2);

        probePeers(4, 10, 10, 10);
        assertThat(MILLISECONDS.toNanos(16) - delay.computeNanos(0, 0)).isBetween(0L, MILLISECONDS.toNanos(1));
        probePeers(4, 900, 900, 900);
        assertThat(delay.computeNanos(0, 0)).isEqualTo(BatchDelay.MAX_NANOS);
        probePeers(4, 2, 2, 2);
        assertThat(delay.computeNanos(0, 0)).isZero();
    }

    @Test
    void countsAgeAgainstCpuBudgetButNotAgainstQueueing() {
        assertThat(delay.computeNanos(150, 0)).isEqualTo(MILLISECONDS.toNanos(12));
        assertThat(delay.computeNanos(10_000, MILLISECONDS.toNanos(10))).isEqualTo(MILLISECONDS.toNanos(20));
        assertThat(delay.computeNanos(10_000, MILLISECONDS.toNanos(80))).isZero();

        probePeers(10, 2, 2, 2);
        probePeers(4, 900, 900, 900);
        assertThat(delay.computeNanos(10_000, MILLISECONDS.toNanos(80))).isEqualTo(BatchDelay.MAX_NANOS);
    }

    @Test
    void acceptsLongerRouteAfterSomeMinutes() {
        probePeers(10, 2, 2, 2);

        probePeers(1_100, 22, 22, 22);

        assertThat(delay.computeNanos(0, 0)).isZero();
    }

    private void probePeers(int roundCount, long... roundTripMillis) {
        for (int round = 0; round < roundCount; round++) {
            nowNanos += MILLISECONDS.toNanos(1_000);
            for (int index = 0; index < meters.size(); index++) {
                meters.get(index).recordProbe(nowNanos);
                meters.get(index).recordReply(nowNanos + MILLISECONDS.toNanos(roundTripMillis[index]));
            }
            delay.recordRound(
                    meters.stream().mapToLong(LatencyMeter::getQueueingNanos).toArray());
        }
    }
}
