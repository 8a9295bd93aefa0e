package dev.lattice.runtime.netty;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PacedIoLoopTest {
    @Test
    void runsTimerBeforePollIntervalEnds() throws Exception {
        try (var loop = new NettyEventLoop("paced")) {
            var timerResult = new CompletableFuture<Boolean>();
            loop.execute(() -> {
                loop.setPollInterval(() -> HOURS.toNanos(1));
                loop.schedule(MILLISECONDS.toNanos(50), () -> {
                    loop.setPollInterval(() -> 0);
                    timerResult.complete(true);
                });
            });

            assertThat(timerResult.get(10, SECONDS)).isTrue();
        }
    }
}
