package dev.lattice.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.TestCluster;
import dev.lattice.cli.TestEditor;
import dev.lattice.cli.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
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
            String oldGeneration = readGeneration(cluster);
            nodes.killNode("sequencer-3");
            try (var editor =
                    new TestEditor(nodes.getGatewayUrls().subList(1, 2), cluster.createEditorToken("ann"), "deal")) {
                assertThat(editor.prependText("lost ")).isEqualTo(2);
                List.of("gateway-2", "sequencer-1", "sequencer-2").forEach(nodes::killNode);
                cluster.startNodes("sequencer-3");

                cluster.runAdmin("force-recover", "--lost-sequencers", "sequencer-1,sequencer-2", "--confirm")
                        .assertSuccess("Recovery has started");
                assertThat(cluster.submitEdit("deal", "b", 1, 1, "[{\"insert\":\"other\"}]")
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
                assertThat(cluster.readText("deal")).isEqualTo("otherkept\n");
                assertThat(cluster.sendRequest("POST", "deal/edits?generation=" + readGeneration(cluster), edit)
                                .status())
                        .isEqualTo(200);
            }
        }
    }

    private static String readGeneration(TestCluster cluster) throws Exception {
        return cluster.sendRequestAs(cluster.createEditorToken("bob"), "GET", "deal", "")
                .headers()
                .firstValue("Lattice-Generation")
                .orElseThrow();
    }
}
