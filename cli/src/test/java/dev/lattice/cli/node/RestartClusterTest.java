package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.TestCluster;
import dev.lattice.cli.local.LocalCluster;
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
            nodes.resumeNode("sequencer-1");

            nodes.stopNode("sequencer-2");
            prependText(cluster, 1, "saved ");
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
    void editingResumesWithEmptyReplacementAfterEachOtherMachineIsKilledWhileOneIsLost() throws Exception {
        try (var cluster = new TestCluster(directory, 3, 1)) {
            LocalCluster nodes = cluster.getCluster();
            cluster.createDocument("deal", "{\"text\":\"kept\"}");
            List<String> lostNodeIds = List.of("coordinator-1", "sequencer-1");
            lostNodeIds.forEach(nodes::killNode);
            prependText(cluster, 1, "1 ");
            for (int machine : new int[] {2, 3}) {
                String[] nodeIds = {"coordinator-" + machine, "sequencer-" + machine};
                List.of(nodeIds).forEach(nodes::killNode);
                for (String nodeId : lostNodeIds) {
                    FileOperations.deleteTree(Path.of(nodes.getNode(nodeId).dataDir()));
                    nodes.startNode(nodeId);
                }
                cluster.startNodes(nodeIds);
                lostNodeIds.forEach(nodes::killNode);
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

    private static void prependText(TestCluster cluster, long baseSeq, String text) throws Exception {
        TestCluster.Response response =
                cluster.submitEdit("deal", "client-" + baseSeq, 1, baseSeq, "[{\"insert\":\"" + text + "\"}]");
        assertThat(response.body().path("seq").asLong()).as("%s", response).isEqualTo(baseSeq + 1);
    }
}
