package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.TestCluster.Response;
import dev.lattice.cli.local.LocalNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses real processes through the HTTP API. */
class LocalClusterTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory) throws Exception {
        cluster = new TestCluster(dataDirectory);
    }

    @AfterAll
    static void killCluster() {
        cluster.close();
    }

    @Test
    void transformsConcurrentEditsInLogOrder() throws Exception {
        cluster.sendRequest("PUT", "concurrent", "{\"text\":\"pay 100\"}");

        cluster.submitEdit("concurrent", "a", 1, 1, "[{\"retain\":4},{\"insert\":\"200\"},{\"delete\":3}]");
        cluster.submitEdit("concurrent", "b", 1, 1, "[{\"retain\":4},{\"insert\":\"300\"},{\"delete\":3}]");

        assertThat(cluster.readText("concurrent")).isEqualTo("pay 200300\n");
    }

    @Test
    void keepsEditsAndDeduplicationAfterEveryProcessIsKilled() throws Exception {
        cluster.sendRequest("PUT", "killed", "{\"text\":\"b\"}");
        assertThat(cluster.submitEdit("killed", "a", 1, 1, "[{\"insert\":\"a\"}]")
                        .body()
                        .path("seq")
                        .asLong())
                .isEqualTo(2);

        cluster.getCluster().killAllNodes();
        cluster.getCluster().start();

        assertThat(cluster.submitEdit("killed", "a", 1, 1, "[{\"insert\":\"a\"}]")
                        .body()
                        .path("seq")
                        .asLong())
                .isEqualTo(2);
        assertThat(cluster.readText("killed")).isEqualTo("ab\n");
    }

    @Test
    void createsLargestDocument() throws Exception {
        String text = "条".repeat(15_999_999) + "\n";

        assertThat(cluster.sendRequest("PUT", "largest", "{\"text\":\"" + text.replace("\n", "\\n") + "\"}")
                        .status())
                .isEqualTo(201);

        assertThat(cluster.readText("largest").equals(text)).isTrue();
    }

    @Test
    void acceptsEditOfTwoMillionCharactersInDocumentOfTenMillion() throws Exception {
        assertThat(cluster.sendRequest("PUT", "large", "{\"text\":\"" + "§".repeat(10_000_000) + "\"}")
                        .status())
                .isEqualTo(201);

        assertThat(cluster.submitEdit("large", "a", 1, 1, "[{\"insert\":\"" + "条".repeat(2_000_000) + "\"}]")
                        .status())
                .isEqualTo(200);

        assertThat(cluster.readText("large").equals("条".repeat(2_000_000) + "§".repeat(10_000_000) + "\n"))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            past-end | 1 | [{"retain":9},{"insert":"x"}] | invalid_delta
            split-pair | 1 | [{"retain":1},{"insert":"x"}] | invalid_delta
            future-base | 7 | [{"insert":"x"}] | future_seq
            unknown-format | 1 | [{"retain":2,"attributes":{"color":"red"}}] | schema_violation
            broken-json | 1 | [{"insert": | malformed_request
            """)
    void refusesBadEditAndChangesNothing(String documentId, long baseSeq, String ops, String expectedCode)
            throws Exception {
        cluster.sendRequest("PUT", documentId, "{\"text\":\"😀\"}");

        Response response = cluster.submitEdit(documentId, "a", 1, baseSeq, ops);

        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body().path("code").asText()).isEqualTo(expectedCode);
        assertThat(cluster.readText(documentId)).isEqualTo("😀\n");
    }

    @Test
    void logsContainNoTokenAndMetricsNoUserOrText() throws Exception {
        String token = cluster.createEditorToken("private-user");
        String forgedToken = token.substring(0, token.lastIndexOf('.') + 1) + "A".repeat(43);
        cluster.sendRequestAs(token, "PUT", "private-deal", "{\"text\":\"private-text\"}");
        cluster.sendRequestAs(token, "POST", "private-deal/edits", "{\"private-field\":1}");
        assertThat(cluster.sendRequestAs(forgedToken, "GET", "private-deal", "").statusCode())
                .isEqualTo(401);
        try (var editor = new TestEditor(cluster.getCluster().getGatewayUrls(), token, "private-deal")) {
            editor.prependText("private-edit");
        }

        String tokenClaims = token.substring(token.indexOf('.'), token.lastIndexOf('.'));
        for (LocalNode node : cluster.getCluster().getNodes()) {
            assertThat(Files.readString(Path.of(node.dataDir() + ".log")))
                    .isNotEmpty()
                    .doesNotContain(tokenClaims);
            var request = HttpRequest.newBuilder(URI.create(node.monitoringUrl() + "/metrics"))
                    .build();
            assertThat(HttpClient.newHttpClient()
                            .send(request, BodyHandlers.ofString())
                            .body())
                    .contains("lattice_")
                    .doesNotContain("private-", tokenClaims);
        }
    }

    @Test
    void sequencerMovesDamagedStoreAsideAndCopiesItsReplicas() throws Exception {
        cluster.createDocument("damaged", "{\"text\":\"kept\"}");
        Path dataDirectory = Path.of(cluster.getCluster().getNode("sequencer-2").dataDir());
        cluster.getCluster().stopNode("sequencer-2");
        Files.writeString(dataDirectory.resolve("replicas/store/CURRENT"), "not a manifest");
        try (var manifests = Files.newDirectoryStream(dataDirectory.resolve("replicas/store"), "MANIFEST-*")) {
            for (Path manifest : manifests) {
                Files.delete(manifest);
            }
        }

        cluster.startNodes("sequencer-2");

        try (Stream<Path> files = Files.list(dataDirectory)) {
            assertThat(files.filter(file -> String.valueOf(file.getFileName()).startsWith("damaged-")))
                    .singleElement()
                    .satisfies(
                            moved -> assertThat(moved.resolve("store/CURRENT")).hasContent("not a manifest"));
        }
        cluster.runAdmin("verify").assertSuccess("0 problems");
        assertThat(cluster.readText("damaged")).isEqualTo("kept\n");
    }
}
