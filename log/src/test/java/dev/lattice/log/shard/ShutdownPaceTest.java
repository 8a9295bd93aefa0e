package dev.lattice.log.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShutdownPaceTest {
    @ParameterizedTest
    @CsvSource({"1, 100000, 1", "86, 0, 10", "25, 240, 29", "25, 40000, 34"})
    void takesLongerUnderLoadWithinBound(int shardCount, long shardLoad, int expectedTickCount) {
        var pace = new ShutdownPace(shardCount, shardCount * shardLoad);
        int tickCount = 1;

        for (int shard = 0; shard < shardCount; shard++) {
            while (!pace.tryAcquireHandover(shardLoad)) {
                pace.handleTick();
                tickCount++;
            }
        }

        assertThat(tickCount).isEqualTo(expectedTickCount);
    }
}
