package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.FaultSchedule;
import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replay one seed with {@code -Dlog.firstSeed=N -Dlog.seedCount=1}. */
class RandomFaultTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("log.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("log.seedCount", 30));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsCommittedEntriesAndRecovers(long seed) {
        LogCluster cluster = runSchedule(createCluster(seed));

        assertThat(cluster.streamShards().map(shard -> cluster.getHistory(shard).getEntryCount()))
                .allMatch(entryCount -> entryCount > 0);
    }

    @Test
    void replaysSeedExactly() {
        assertThat(runSchedule(createCluster(1)).getSimulation().getScheduledEventCount())
                .isEqualTo(runSchedule(createCluster(1)).getSimulation().getScheduledEventCount());
    }

    static LogCluster createCluster(long seed) {
        LogSettings settings = seed % 4 == 0 ? LogSettings.DEFAULT : LogCluster.COMPACTING;
        return new LogCluster(seed, 3 + (int) (seed % 3), 3, settings);
    }

    static LogCluster runSchedule(LogCluster cluster) {
        var faults = new FaultSchedule(cluster);
        cluster.getNodes().forEach(TestNode::start);
        cluster.startLoad(Duration.ofMillis(30));
        faults.injectFaults(40);
        faults.endFaults();
        // A graceful shutdown that is in progress ends within this time.
        cluster.runFor(Duration.ofSeconds(7));
        faults.endFaults();
        cluster.stopLoad();
        cluster.waitUntil("the repair of every replica", faults::scrubReplicas);
        cluster.assertReplicasConverge();
        return cluster;
    }
}
