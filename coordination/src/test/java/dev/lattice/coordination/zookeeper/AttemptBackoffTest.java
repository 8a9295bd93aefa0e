package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttemptBackoffTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"1", "1400", "2999"})
    void allowsAnAttemptImmediatelyAfterRefusals(long attemptMillis) {
        assertThat(measureDelayMillis(10, attemptMillis)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 1000", "2, 2000", "3, 4000", "100, 4000"})
    void spreadsAttemptsOverARangeThatDoublesAfterEachTimeout(int timeoutCount, long expectedLimitMillis) {
        LongSummaryStatistics delaysMillis = LongStream.generate(
                        () -> measureDelayMillis(timeoutCount, ZooKeeperSession.TIMEOUT_MILLIS))
                .limit(200)
                .summaryStatistics();
        assertThat(delaysMillis.getMin()).isLessThan(expectedLimitMillis / 10);
        assertThat(delaysMillis.getMax()).isBetween(expectedLimitMillis * 9 / 10, expectedLimitMillis);
    }

    @Test
    void allowsTheFirstAttemptAtAnyClockValue() {
        assertThat(new AttemptBackoff(random).isAttemptAllowed(Long.MIN_VALUE)).isTrue();
    }

    /** Returns the delay after {@code failureCount} consecutive attempts that each fail after {@code attemptMillis}. */
    private long measureDelayMillis(int failureCount, long attemptMillis) {
        var backoff = new AttemptBackoff(random);
        long nowNanos = 0;
        long delayMillis = 0;
        for (int index = 0; index < failureCount; index++) {
            long startNanos = nowNanos;
            nowNanos += TimeUnit.MILLISECONDS.toNanos(attemptMillis);
            backoff.recordFailure(startNanos, nowNanos);
            for (delayMillis = 0; !backoff.isAttemptAllowed(nowNanos); delayMillis++) {
                nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
            }
        }
        return delayMillis;
    }
}
