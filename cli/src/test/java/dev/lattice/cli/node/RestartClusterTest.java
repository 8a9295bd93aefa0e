package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.TestCluster;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.log.disk.MappedCrashMarker;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.disk.FileOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real processes whose crash markers are in shared memory. */
@EnabledOnOs(OS.LINUX)
class RestartClusterTest {
    @TempDir
    Path directory;

    @Test
    void sequencerThatWasRolledBackWithItsMarkerDoesNotCount() throws Exception {
        try (var cluster = new TestCluster(directory.resolve("cluster"), 1, 1)) {
            LocalCluster nodes = cluster.getCluster();
            cluster.createDocument("deal", "{\"text\":\"kept\"}");
            Path replicas =
                    nodes.getDataDirectory().resolve("sequencer-1/replicas").toRealPath();
            Path marker = CrashMarkerFiles.prepareMarkerFile(replicas);
            Path snapshot = directory.resolve("snapshot");
            nodes.pauseNode("sequencer-1");
            FileOperations.copyTree(replicas, snapshot);
            byte[] savedMarker = Files.readAllBytes(marker);
            long savedCounter =
                    new MappedCrashMarker(marker).readPosition().orElseThrow().writeCounter();
            nodes.resumeNode("sequencer-1");

            nodes.stopNode("sequencer-2");
            prependText(cluster, 1, "saved ");
            waitUntilWitnessed(nodes, "sequencer-1", savedCounter);
            nodes.killNode("sequencer-1");
            nodes.killNode("sequencer-3");
            FileOperations.deleteTree(replicas);
            Files.move(snapshot, replicas);
            Files.write(marker, savedMarker);
            nodes.startNode("sequencer-1");
            cluster.startNodes("sequencer-2");
            assertThat(cluster.sendRequest("GET", "deal", "").status()).isEqualTo(503);

            cluster.startNodes("sequencer-3");
            prependText(cluster, 2, "later ");
            assertThat(cluster.readText("deal")).isEqualTo("later saved kept\n");
        }
    }

    @Test
    void editingResumesAfterEachOtherMachineIsKilledWhileOneIsDown() throws Exception {
        try (var cluster = new TestCluster(directory, 3, 1)) {
            LocalCluster nodes = cluster.getCluster();
            cluster.createDocument("deal", "{\"text\":\"kept\"}");
            List.of("coordinator-1", "sequencer-1").forEach(nodes::killNode);
            prependText(cluster, 1, "1 ");
            for (int machine : new int[] {2, 3}) {
                String[] nodeIds = {"coordinator-" + machine, "sequencer-" + machine};
                List.of(nodeIds).forEach(nodes::killNode);
                cluster.startNodes(nodeIds);
                prependText(cluster, machine, machine + " ");
            }
            assertThat(cluster.readText("deal")).isEqualTo("3 2 1 kept\n");
        }
    }

    @Test
    void coordinatorExitsWhenItsDiskRefusesWritesAndRecoversAtItsNextStart() throws Exception {
        try (var cluster = new TestCluster(directory, 3, 1)) {
            ProcessHandle process =
                    cluster.getCluster().getNode("coordinator-3").findProcess().orElseThrow();

            // Like a full disk, this limit fails every write, but it needs no privilege to mount one.
            assertThat(new ProcessBuilder("prlimit", "--pid=" + process.pid(), "--fsize=0")
                            .start()
                            .waitFor())
                    .isZero();

            assertThat(process.onExit()).succeedsWithin(Duration.ofSeconds(60));
            cluster.startNodes("coordinator-3");
        }
    }

    /** The owner does not wait for the coordinators, so a kill could otherwise fall into the documented window. */
    private static void waitUntilWitnessed(LocalCluster nodes, String nodeId, long exceededCounter)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        try (var admin =
                new ClusterAdmin(Ensemble.parse("127.0.0.1:" + (nodes.getSpec().basePort() + 80), null))) {
            while (admin.readTable(MetadataTable.WITNESSES).values().stream()
                    .flatMap(record -> record.value().observations().stream())
                    .noneMatch(observation -> observation.nodeId().equals(nodeId)
                            && observation.report().writeCounter() > exceededCounter)) {
                assertThat(System.nanoTime() - deadlineNanos)
                        .as("the wait for a witness of nodeId=%s", nodeId)
                        .isNegative();
                Thread.sleep(10);
            }
        }
    }

    private static void prependText(TestCluster cluster, long baseSeq, String text) throws Exception {
        TestCluster.Response response =
                cluster.submitEdit("deal", "client-" + baseSeq, 1, baseSeq, "[{\"insert\":\"" + text + "\"}]");
        assertThat(response.body().path("seq").asLong()).as("%s", response).isEqualTo(baseSeq + 1);
    }
}
