package dev.lattice.log.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShutdownPaceTest {
    @ParameterizedTest
    @CsvSource({"1, 100000, 1", "86, 0, 10", "25, 400, 33", "25, 40000, 34"})
    void takesLongerUnderLoadWithinBound(int shardCount, long entriesPerShard, int expectedTickCount) {
        var pace = new ShutdownPace(shardCount, shardCount * entriesPerShard);
        int tickCount = 1;

        for (int shard = 0; shard < shardCount; shard++) {
            while (!pace.tryAcquireHandover(entriesPerShard)) {
                pace.handleTick();
                tickCount++;
            }
        }

        assertThat(tickCount).isEqualTo(expectedTickCount);
    }
}
