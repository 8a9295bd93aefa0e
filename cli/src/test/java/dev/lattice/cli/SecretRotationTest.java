package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.client.ClientSettings;
import dev.lattice.client.netty.LatticeClient;
import dev.lattice.client.netty.SharedDocument;
import dev.lattice.ot.Delta;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rotates the keys of resume tokens on real processes, while an editor without the history permission is behind. */
class SecretRotationTest {
    @TempDir
    private Path dataDirectory;

    @Test
    void editorResumesAfterANewSecretUnlessTheResumeKeyIsRotatedToo() throws Exception {
        try (var cluster = new TestCluster(dataDirectory, 1, 8)) {
            cluster.createDocument("deal", "{\"text\":\"fee\"}");
            var settings = ClientSettings.forGateways(
                    cluster.getCluster().getGatewayUrls().subList(1, 2));
            try (var client = new LatticeClient(settings, () -> cluster.createEditorToken("alice"))) {
                SharedDocument document = client.openDocument("deal").get();

                cluster.getCluster().killNode("gateway-2");
                editAcrossNewSecret(cluster, document, "a");
                assertThat(cluster.readText("deal")).isEqualTo("Xafee\n");

                cluster.getCluster().killNode("gateway-2");
                cluster.runAdmin("rotate-resume-key").assertSuccess("The resume key is replaced.");
                assertThatThrownBy(() -> editAcrossNewSecret(cluster, document, "b"))
                        .hasMessageContaining("requires its resume token");
            }
        }
    }

    private void editAcrossNewSecret(TestCluster cluster, SharedDocument document, String text) throws Exception {
        CompletableFuture<Long> saved = document.edit(content -> Delta.insertAt(0, text));
        cluster.submitEdit("deal", "other-" + text, 1, 1, "[{\"insert\":\"X\"}]");
        Files.writeString(dataDirectory.resolve("jwt-secret"), text.repeat(64));
        cluster.startNodes("gateway-2");
        saved.get(60, TimeUnit.SECONDS);
    }
}
