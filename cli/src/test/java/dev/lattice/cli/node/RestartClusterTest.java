package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.TestCluster;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.coordination.zookeeper.EnsembleAdmin;
import dev.lattice.coordination.zookeeper.MemberAddress;
import dev.lattice.coordination.zookeeper.MemberReport;
import dev.lattice.runtime.disk.FileOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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

    @Test
    void slowLeaderOfCoordinatorsResignsAndStillVotes() throws Exception {
        try (var cluster = new TestCluster(directory, 3, 1)) {
            LocalCluster nodes = cluster.getCluster();
            List<MemberAddress> members = IntStream.range(0, 3)
                    .mapToObj(index ->
                            new MemberAddress("127.0.0.1", nodes.getSpec().basePort() + 80 + 4 * index))
                    .toList();
            try (var admin = new EnsembleAdmin(new Ensemble(members, null))) {
                MemberAddress slowMember = waitForLeader(admin, member -> true, () -> null);
                String slowNodeId = "coordinator-" + (members.indexOf(slowMember) + 1);

                // ZooKeeper itself tolerates stalls of up to 1.4 s.
                MemberAddress successor = waitForLeader(admin, member -> !member.equals(slowMember), () -> {
                    nodes.pauseNode(slowNodeId);
                    Thread.sleep(700);
                    nodes.resumeNode(slowNodeId);
                    return null;
                });

                nodes.killNode("coordinator-" + (members.indexOf(successor) + 1));
                waitForLeader(admin, member -> !member.equals(successor), () -> null);
            }
            nodes.stopNode("sequencer-1");
            cluster.createDocument("deal", "{\"text\":\"kept\"}");
        }
    }

    /** Repeats {@code action} until a member that {@code isExpected} accepts is the leader, and returns that member. */
    private static MemberAddress waitForLeader(
            EnsembleAdmin admin, Predicate<MemberAddress> isExpected, Callable<?> action) throws Exception {
        for (int attempt = 0; attempt < 200; attempt++) {
            action.call();
            Thread.sleep(300);
            for (var report : admin.fetchReports().entrySet()) {
                if (report.getValue().state() == MemberReport.State.LEADING && isExpected.test(report.getKey())) {
                    return report.getKey();
                }
            }
        }
        throw new AssertionError("No expected leader in reports=" + admin.fetchReports());
    }

    private static void prependText(TestCluster cluster, long baseSeq, String text) throws Exception {
        TestCluster.Response response =
                cluster.submitEdit("deal", "client-" + baseSeq, 1, baseSeq, "[{\"insert\":\"" + text + "\"}]");
        assertThat(response.body().path("seq").asLong()).as("%s", response).isEqualTo(baseSeq + 1);
    }
}
