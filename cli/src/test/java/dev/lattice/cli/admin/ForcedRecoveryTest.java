package dev.lattice.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.CommandResult;
import dev.lattice.cli.TestCluster;
import dev.lattice.cli.TestEditor;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.disk.FileOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForcedRecoveryTest {
    @Test
    void clientOfTheLostLogIsRefusedAfterItsNumbersAreReusedAndTheOwnerChanges(@TempDir Path directory)
            throws Exception {
        try (var cluster = new TestCluster(directory, 1, 1)) {
            LocalCluster nodes = cluster.getCluster();
            cluster.sendRequest("PUT", "deal", "{\"text\":\"kept\"}");
            cluster.runAdmin("verify").assertSuccess("VERIFIED");
            String oldGeneration = cluster.readGeneration("deal");
            nodes.killNode("sequencer-3");
            try (var editor =
                    new TestEditor(nodes.getGatewayUrls().subList(1, 2), cluster.createEditorToken("ann"), "deal")) {
                assertThat(editor.prependText("lost ")).isEqualTo(2);
                List.of("gateway-2", "sequencer-1", "sequencer-2").forEach(nodes::killNode);
                startSurvivor(nodes, "sequencer-3");

                cluster.runAdmin("force-recover", "--lost-sequencers", "sequencer-1,sequencer-2", "--confirm")
                        .assertSuccess("Recovery has started");
                assertThat(cluster.submitEditWithGeneration("deal", "b", 1, 1, "[{\"insert\":\"other\"}]")
                                .body()
                                .path("seq")
                                .asLong())
                        .isEqualTo(2);
                nodes.killNode("sequencer-3");
                cluster.startNodes("sequencer-3", "gateway-2");

                assertThat(editor.waitForErrorCode()).isEqualTo("generation_mismatch");
                assertThat(editor.getText()).isEqualTo("lost kept\n");
                String edit = "{\"clientId\":\"c\",\"clientSeq\":1,\"baseSeq\":2,\"delta\":{\"ops\":[{\"delete\":5}]}}";
                assertThat(cluster.sendRequest("POST", "deal/edits?generation=" + oldGeneration, edit)
                                .body()
                                .path("code")
                                .asText())
                        .isEqualTo("generation_mismatch");
                assertThat(cluster.sendRequest("POST", "deal/edits", edit).status())
                        .isEqualTo(428);
                assertThat(cluster.readText("deal")).isEqualTo("otherkept\n");
                assertThat(cluster.sendRequest("POST", "deal/edits?generation=" + cluster.readGeneration("deal"), edit)
                                .status())
                        .isEqualTo(200);
            }
        }
    }

    @Test
    void recoveryFromMinorityOfCoordinatorsStopsOpenClientsAndKeepsDocumentsEditable(@TempDir Path directory)
            throws Exception {
        try (var cluster = new TestCluster(directory, 3, 1)) {
            LocalCluster nodes = cluster.getCluster();
            cluster.createDocument("deal", "{\"text\":\"kept\"}");
            String oldGeneration = cluster.readGeneration("deal");
            nodes.killNode("coordinator-1");
            // The surviving coordinator misses this failover, so the sequencers know a higher epoch than it does.
            String owner = cluster.sendRequest("GET", "deal/placement", "")
                    .body()
                    .path("owner")
                    .asText();
            nodes.stopNode(owner);
            cluster.startNodes(owner);
            try (var editor = new TestEditor(nodes.getGatewayUrls(), cluster.createEditorToken("ann"), "deal")) {
                assertThat(editor.prependText("saved ")).isEqualTo(2);
                List.of("coordinator-2", "coordinator-3").forEach(nodes::killNode);
                FileOperations.deleteTree(Path.of(nodes.getNode("coordinator-2").dataDir()));
                List.of("coordinator-1", "coordinator-2").forEach(nodes::startNode);

                forceCoordinatorRecovery(cluster).assertSuccess("will get generation_mismatch");

                assertThat(editor.waitForErrorCode()).isEqualTo("generation_mismatch");
                assertThat(editor.getText()).isEqualTo("saved kept\n");
            }
            assertThat(cluster.readGeneration("deal")).isNotEqualTo(oldGeneration);
            try (var editor = new TestEditor(nodes.getGatewayUrls(), cluster.createEditorToken("ann"), "deal")) {
                for (String nodeId : List.of("sequencer-1", "sequencer-2", "sequencer-3")) {
                    nodes.stopNode(nodeId);
                    cluster.startNodes(nodeId);
                    editor.prependText("+");
                }
            }
            assertThat(cluster.readText("deal")).isEqualTo("+++saved kept\n");
        }
    }

    @Test
    void runningSequencersServeAgainAfterCoordinatorHasLostFailovers(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 1)) {
            LocalCluster nodes = cluster.getCluster();
            cluster.createDocument("deal", "{\"text\":\"kept\"}");
            Path database = Path.of(nodes.getNode("coordinator-1").dataDir());
            Path snapshot = directory.resolve("snapshot");
            nodes.stopNode("coordinator-1");
            FileUtils.copyDirectory(database.toFile(), snapshot.toFile());
            cluster.startNodes("coordinator-1");
            try (var editor = new TestEditor(nodes.getGatewayUrls(), cluster.createEditorToken("ann"), "deal")) {
                restartSequencers(cluster);
                editor.prependText("saved ");
            }
            nodes.stopNode("coordinator-1");
            FileOperations.deleteTree(database);
            Files.move(snapshot, database);
            cluster.startNodes("coordinator-1");
            String owner = cluster.sendRequest("GET", "deal/placement", "")
                    .body()
                    .path("owner")
                    .asText();
            nodes.killNode(owner);
            startSurvivor(nodes, owner);

            cluster.runAdmin("force-recover", "--lost-writes", "--confirm").assertSuccess("Recovery has started");

            assertThat(cluster.readText("deal")).isEqualTo("saved kept\n");
        }
    }

    private static void restartSequencers(TestCluster cluster) throws Exception {
        for (String nodeId : List.of("sequencer-1", "sequencer-2", "sequencer-3")) {
            cluster.getCluster().stopNode(nodeId);
            cluster.startNodes(nodeId);
        }
    }

    /** Waits for the first status of {@code nodeId} with its log, because it is not ready before the recovery. */
    private static void startSurvivor(LocalCluster nodes, String nodeId) throws InterruptedException {
        long startMillis = System.currentTimeMillis();
        nodes.startNode(nodeId);
        String coordinators = String.join(",", nodes.getSpec().listAddresses("coordinator"));
        try (var admin = new ClusterAdmin(Ensemble.parse(coordinators, null))) {
            while (admin.readTable(MetadataTable.STATUSES).values().stream()
                    .map(Versioned::value)
                    .noneMatch(status -> status.nodeId().equals(nodeId)
                            && status.reportedAtMillis() > startMillis
                            && status.replication() != null
                            && !status.replication().ownerlessLogs().isEmpty())) {
                assertThat(System.currentTimeMillis() - startMillis)
                        .as("milliseconds until nodeId=%s reports its log", nodeId)
                        .isLessThan(60_000);
                Thread.sleep(200);
            }
        }
    }

    /** Declares all coordinators but the first lost, once that one and a replacement have started. */
    private static CommandResult forceCoordinatorRecovery(TestCluster cluster) throws InterruptedException {
        List<String> addresses = cluster.getCluster().getSpec().listAddresses("coordinator");
        String lostAddresses = String.join(",", addresses.subList(1, 3));
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        while (true) {
            CommandResult result = cluster.runAdmin("force-recover", "--lost-coordinators", lostAddresses, "--confirm");
            if (result.exitCode() == 0 || System.nanoTime() - deadlineNanos > 0) {
                return result;
            }
            Thread.sleep(200);
        }
    }
}
