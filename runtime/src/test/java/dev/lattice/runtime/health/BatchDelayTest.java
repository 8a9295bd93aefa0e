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

        assertThat(delay.getNanos(nowNanos)).isZero();
    }

    @Test
    void followsQueueingUpToItsLimitAndBack() {
        probePeers(10, 2, 2, 2);

        probePeers(4, 10, 10, 10);
        assertThat(MILLISECONDS.toNanos(16) - delay.getNanos(nowNanos)).isBetween(0L, MILLISECONDS.toNanos(1));
        probePeers(4, 900, 900, 900);
        assertThat(delay.getNanos(nowNanos)).isEqualTo(MILLISECONDS.toNanos(64));
        probePeers(4, 2, 2, 2);
        assertThat(delay.getNanos(nowNanos)).isZero();
    }

    @Test
    void staysNearZeroWithinCpuBudgetAndReachesItsLimitAbove() {
        recordItemsEachMillisecond(1_000, 15);
        assertThat(delay.getNanos(nowNanos)).isLessThan(MILLISECONDS.toNanos(1));
        assertThat(delay.getPollIntervalNanos(nowNanos)).isZero();

        recordItemsEachMillisecond(40, 34);
        assertThat(delay.getNanos(nowNanos)).isEqualTo(MILLISECONDS.toNanos(32));
        assertThat(delay.getPollIntervalNanos(nowNanos)).isEqualTo(MILLISECONDS.toNanos(4));
        assertThat(delay.getNanos(nowNanos + MILLISECONDS.toNanos(36))).isZero();
    }

    @Test
    void acceptsLongerRouteAfterSomeMinutes() {
        probePeers(10, 2, 2, 2);

        probePeers(1_100, 22, 22, 22);

        assertThat(delay.getNanos(nowNanos)).isZero();
    }

    private void recordItemsEachMillisecond(int durationMillis, int itemCount) {
        for (int millis = 0; millis < durationMillis; millis++) {
            nowNanos += MILLISECONDS.toNanos(1);
            delay.recordItems(itemCount, nowNanos);
        }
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
