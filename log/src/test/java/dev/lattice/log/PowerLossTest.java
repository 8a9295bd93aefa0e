package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.disk.PowerLossJournal;
import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.log.rocksdb.PowerLossStore;
import dev.lattice.log.storage.DiskContents;
import dev.lattice.log.storage.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The log on the real journal and the real RocksDB. Only the clock, the network and the power loss are simulated. */
class PowerLossTest {
    private static final int CRASHES_PER_SEED = 12;

    private record Machine(TestNode node, PowerLossJournal journal, PowerLossStore store) {}

    private final List<Machine> machines = new ArrayList<>();

    @TempDir
    private Path directory;

    static IntStream streamSeeds() {
        return IntStream.range(0, Integer.getInteger("lattice.powerLossSeeds", 4));
    }

    @AfterEach
    void closeFiles() {
        for (Machine machine : machines) {
            machine.journal().close();
            machine.store().close();
        }
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void everyReplicaKeepsItsWholeLog(int seed) throws IOException {
        LogCluster cluster = startCluster(seed, 3);
        RandomGenerator random = cluster.getSimulation().getRandom();
        cluster.startLoad(Duration.ofMillis(40));
        for (int crash = 0; crash < CRASHES_PER_SEED; crash++) {
            cluster.runFor(Duration.ofMillis(random.nextInt(16 << random.nextInt(4, 9))));
            List<Machine> victims = random.nextBoolean() ? machines : List.of(machines.get(random.nextInt(3)));
            victims.forEach(machine -> machine.journal().interruptNextAppend());
            cluster.runFor(Duration.ofMillis(random.nextInt(40)));
            for (Machine machine : victims) {
                machine.node().cutPower();
                machine.journal().cutPower();
                machine.store().cutPower();
                machine.node().start();
                for (DiskContents.StoredReplica replica :
                        machine.node().readDisk().replicas()) {
                    assertThat(replica.state().discardedPosition()).isEqualTo(LogPosition.START);
                }
            }
        }
        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isGreaterThan(CRASHES_PER_SEED);
        assertThat(machines).allMatch(machine -> machine.journal().getDiscardAllCount() == 0);
    }

    /** RocksDB opens an older state without an error, so the journal must expose the loss. */
    @Test
    void replicaThatLostSyncedWritesOfItsStoreDoesNotVote() throws IOException {
        LogCluster cluster = startCluster(1, 1);
        Machine damaged = machines.get(1);
        cluster.isolateNode(cluster.getNode(2));
        long manifestBytes = damaged.store().pinManifest();
        cluster.startLoad(Duration.ofMillis(10));
        cluster.runFor(Duration.ofSeconds(10));
        cluster.stopLoad();
        cluster.getNode(0).kill();
        damaged.node().kill();
        damaged.store().truncateManifest(manifestBytes);
        damaged.node().start();
        cluster.getNetwork().healPartitions();
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(cluster.isServed(0)).isFalse();
        assertThat(damaged.node().isVerified()).isFalse();

        cluster.getNode(0).start();
        cluster.assertReplicasConverge();
    }

    private LogCluster startCluster(long seed, int shardCount) {
        // Entries are retained for longer than any outage, so that a discarded log can only mean a lost write.
        LogSettings settings = LogSettings.DEFAULT.withCompaction(
                Duration.ofMillis(300).toNanos(),
                Duration.ofSeconds(1).toNanos(),
                LogSettings.DEFAULT.retentionNanos(),
                4096);
        var cluster = new LogCluster(seed, 3, shardCount, settings);
        for (TestNode node : cluster.getNodes()) {
            RandomGenerator random = cluster.getSimulation().getRandom().split();
            var machine = new Machine(
                    node,
                    new PowerLossJournal(directory.resolve(node.getNodeId() + "-journal"), random),
                    new PowerLossStore(directory.resolve(node.getNodeId() + "-store"), random));
            machines.add(machine);
            node.replaceStorage(machine.journal(), machine.store());
            node.start();
        }
        cluster.waitUntil("the first owners", cluster::isSettled);
        return cluster;
    }
}
