package dev.lattice.archive.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ClusterAccessTest {
    private final AtomicInteger attemptCount = new AtomicInteger();

    @Test
    void transferTimeDoesNotCountTowardRetryTimeout() throws Exception {
        Duration timeout = Duration.ofMillis(300);
        ShardTask<Integer> task = shard -> {
            if (attemptCount.incrementAndGet() == 3) {
                return shard;
            }
            Thread.sleep(timeout.toMillis());
            throw new RetryableException("The link closed");
        };

        assertThat(ClusterAccess.retryTask(task, timeout).processShard(5)).isEqualTo(5);
    }

    @Test
    void progressRestartsRetryTimeout() {
        ShardTask<Integer> task = shard -> {
            throw new RetryableException("Bad block", Duration.ofSeconds(15), attemptCount.incrementAndGet() == 3);
        };

        assertThatThrownBy(() ->
                        ClusterAccess.retryTask(task, Duration.ofSeconds(40)).processShard(5))
                .hasMessage("Giving up on shard=5. Bad block");
        assertThat(attemptCount).hasValue(6);
    }

    @Test
    void givesUpOnceUnansweredRequestsHaveTakenRetryTimeout() {
        ShardTask<Integer> task = shard -> {
            attemptCount.incrementAndGet();
            throw new RetryableException("No answer", Duration.ofSeconds(15));
        };

        assertThatThrownBy(() ->
                        ClusterAccess.retryTask(task, Duration.ofSeconds(40)).processShard(5))
                .hasMessage("Giving up on shard=5. No answer");
        assertThat(attemptCount).hasValue(3);
    }
}
