package dev.lattice.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PacedSelectStrategyTest {
    @Test
    @Timeout(30)
    void pollsWithoutSleepingWhileTasksWait() throws Exception {
        var strategy = new PacedSelectStrategy(TimeUnit.HOURS.toNanos(1));

        assertThat(strategy.calculateStrategy(() -> 7, true)).isEqualTo(7);
    }

    @Test
    void runsTasksAndTimersThatArriveWhileLoopSleeps() throws Exception {
        try (var loop = new NettyEventLoop("paced", Duration.ofMillis(20))) {
            for (int index = 0; index < 10; index++) {
                var result = new CompletableFuture<Integer>();
                int expectedIndex = index;

                loop.execute(() -> loop.schedule(1_000_000, () -> result.complete(expectedIndex)));

                assertThat(result.get(30, TimeUnit.SECONDS)).isEqualTo(expectedIndex);
            }
        }
    }
}
