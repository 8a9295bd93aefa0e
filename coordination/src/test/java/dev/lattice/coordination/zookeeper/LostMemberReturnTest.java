package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Member 2 returns with its data after a forced recovery from member 0 has declared it lost. */
class LostMemberReturnTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void coldStartKeepsRecovery(int lostEpochCount) throws IOException {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            recoverFromFirstMember(ensemble, lostEpochCount);
            ensemble.stopMembers(0, 1);

            ensemble.startAllMembers();

            ensemble.waitUntilReady();
            assertEveryMemberHasRecovery(ensemble);
        }
    }

    /** A paused member joins without the supervisor's check, as this server does. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void runningServerCopiesRecoveredDatabase(int lostEpochCount) throws Exception {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            recoverFromFirstMember(ensemble, lostEpochCount);
            // The leader's log then contains the member's last zxid, if it has reused that epoch.
            for (int count = 0; count < 10; count++) {
                ensemble.readNodeIds(0);
            }

            var threads = new ServerThreads();
            var start = new FutureTask<>(() -> new EmbeddedZooKeeper(
                    ensemble.getEnsemble(),
                    ensemble.getEnsemble().members().get(2),
                    ensemble.getDataDirectory(2).resolve("current"),
                    threads,
                    new ElectionAbstention(() -> true, System::nanoTime)));
            threads.createThread(start, "start").start();
            EmbeddedZooKeeper server = start.get();
            try {
                TestEnsemble.waitUntil(server::isServing, "the returned member follows");
                assertEveryMemberHasRecovery(ensemble);
            } finally {
                server.stop();
            }
        }
    }

    /** Members 1 and 2 write without member 0, and hold {@code lostEpochCount} elections, before they are lost. */
    private static void recoverFromFirstMember(TestEnsemble ensemble, int lostEpochCount) throws IOException {
        try (var admin = new ClusterAdmin(ensemble.getEnsemble())) {
            admin.putRecord(MetadataTable.SHARDS, "0", new ShardRecord(0, 7, "a", List.of("a"), List.of(), 0));
        }
        // A read makes the member catch up.
        ensemble.readNodeIds(0);
        Path oldDisk = ensemble.getDataDirectory(0).resolveSibling("old");
        if (lostEpochCount == 0) {
            ensemble.readNodeIds(2);
            ensemble.stopMembers(2, 1, 0);
        } else {
            ensemble.stopMembers(0);
            Files.move(ensemble.getDataDirectory(0), oldDisk);
            // A cold start needs an answer from member 0, whose new disk is discarded afterwards.
            for (int count = 0; count < lostEpochCount; count++) {
                ensemble.stopMembers(1, 2);
                ensemble.startAllMembers();
                ensemble.waitUntilReady();
                ensemble.stopMembers(0);
            }
            ensemble.writeNode("lost");
            ensemble.stopMembers(1, 2);
            FileOperations.deleteTree(ensemble.getDataDirectory(0));
            Files.move(oldDisk, ensemble.getDataDirectory(0));
        }
        FileOperations.deleteTree(ensemble.getDataDirectory(1));
        ensemble.startMembers(0, 1);
        try (var admin = new EnsembleAdmin(ensemble.getEnsemble())) {
            List<String> lostMembers = ensemble.getEnsemble().members().subList(1, 3).stream()
                    .map(MemberAddress::toString)
                    .toList();
            admin.forceRecovery(admin.planRecovery(lostMembers), TestEnsemble.TIMEOUT);
        }
        ensemble.waitUntilReady();
        ensemble.writeNode("recovered");
    }

    private static void assertEveryMemberHasRecovery(TestEnsemble ensemble) {
        for (MemberAddress member : ensemble.getEnsemble().members()) {
            try (var admin = new ClusterAdmin(new Ensemble(List.of(member), null))) {
                assertThat(admin.readTable(MetadataTable.NODES)).containsOnlyKeys("recovered");
                assertThat(admin.readTable(MetadataTable.SHARDS).values())
                        .singleElement()
                        .matches(stored -> stored.value().awaitsRecovery());
            }
        }
    }
}
