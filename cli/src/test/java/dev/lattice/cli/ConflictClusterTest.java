package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.netty.LatticeClient;
import dev.lattice.client.netty.SharedDocument;
import dev.lattice.ot.Delta;
import java.net.http.HttpHeaders;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Creates and resolves conflicts on real processes, over HTTP and with the Java client. */
class ConflictClusterTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory) throws Exception {
        cluster = new TestCluster(dataDirectory, 1, 8);
    }

    @AfterAll
    static void killCluster() {
        cluster.close();
    }

    @Test
    void offersBothAmountsOfAClientThatWasOfflineDuringAFailover() throws Exception {
        cluster.createDocument("offline", "{\"text\":\"\"}");
        String token = cluster.createEditorToken("alice");
        var settings =
                ClientSettings.forGateways(cluster.getCluster().getGatewayUrls().subList(1, 2));
        try (var client = new LatticeClient(settings, () -> token)) {
            SharedDocument document = client.openDocument("offline").get();
            document.edit(content -> Delta.insertAt(0, "The price is USD 250000"))
                    .get();
            String owner = cluster.sendRequest("GET", "offline/placement", "")
                    .body()
                    .path("owner")
                    .asText();
            cluster.getCluster().killNode("gateway-2");

            var unused = document.edit(content -> Delta.deleteAt(17, 6));
            CompletableFuture<Long> saved = document.edit(content -> Delta.insertAt(17, "275000"));
            cluster.submitEdit("offline", "other", 1, 2, "[{\"retain\":17},{\"insert\":\"300000\"},{\"delete\":6}]");
            cluster.startNodes("gateway-2");
            saved.get(60, TimeUnit.SECONDS);
            document.waitUntilSaved().get(60, TimeUnit.SECONDS);
            cluster.getCluster().killNode(owner);

            assertThat(freezeLatest("offline", "").path("code").asText()).isEqualTo("open_conflicts");
            assertThat(listWordings("offline", "alice")).containsExactly("300000", "275000");
            assertThat(listWordings("offline", "carol")).isEmpty();

            document.edit(content -> Delta.builder()
                            .retain(17)
                            .insert("275000")
                            .delete(12)
                            .build())
                    .get(60, TimeUnit.SECONDS);
            assertThat(freezeLatest("offline", "").has("sha256")).isTrue();
            assertThat(cluster.readText("offline")).isEqualTo("The price is USD 275000\n");
            cluster.startNodes(owner);
        }
    }

    @Test
    void showsWordingsToTheAuthorOfALateRequestOnlyWithItsResumeToken() throws Exception {
        for (boolean sendsToken : List.of(true, false)) {
            String documentId = "late-" + sendsToken;
            String token = cluster.createEditorToken("bob");
            cluster.createDocument(documentId, "{\"text\":\"Pay 260,000 now\"}");
            HttpHeaders headers =
                    cluster.sendRequestAs(token, "GET", documentId, "").headers();
            cluster.submitEdit(documentId, "other", 1, 1, "[{\"retain\":4},{\"insert\":\"3\"},{\"delete\":1}]");

            cluster.sendRequestAs(
                    token,
                    "POST",
                    documentId + "/edits?generation=" + cluster.readGeneration(documentId),
                    """
                    {"clientId":"c","clientSeq":1,"baseSeq":1,"resumeToken":"%s",
                     "delta":{"ops":[{"retain":5},{"insert":"7"},{"delete":1}]}}""".formatted(
                            sendsToken
                                    ? headers.firstValue("Lattice-Resume-Token").orElseThrow()
                                    : ""));

            // The first wording is the version that this edit was applied to, and the second has a deleted digit.
            assertThat(listWordings(documentId, "bob"))
                    .isEqualTo(sendsToken ? List.of("360,000", "270,000") : List.of("360,000"));
            assertThat(cluster.sendRequest("GET", documentId + "/conflicts", "")
                            .body()
                            .findValuesAsText("insert"))
                    .containsExactly("360,000", "270,000");
        }
    }

    @Test
    void checksARestore() throws Exception {
        cluster.createDocument("restore", "{\"text\":\"Pay 250 now\"}");
        cluster.submitEdit("restore", "a", 1, 1, "[{\"retain\":4},{\"insert\":\"300\"},{\"delete\":3}]");
        cluster.submitEdit("restore", "a", 2, 2, "[{\"retain\":7},{\"insert\":\"0\"}]");

        cluster.sendRequest("POST", "restore/restore", "{\"seq\":1,\"baseSeq\":2}");

        assertThat(listWordings("restore", "tester")).containsExactly("3000", "250");
    }

    @Test
    void storesMarks() throws Exception {
        cluster.createDocument("marks", "{\"text\":\"Pay 300500 now\"}");
        String range = "{\"seq\":1,\"start\":6,\"end\":8,";

        assertThat(getCode("PUT", "marks/conflicts/1", range + "\"users\":[\"carol\"]}"))
                .isEmpty();
        assertThat(getCode("PUT", "marks/conflicts/2", range + "\"users\":[\"bob\"]}"))
                .isEmpty();
        assertThat(cluster.sendRequest("GET", "marks/conflicts", "").body()).hasToString("""
                {"seq":1,"conflicts":[{"id":"1","start":4,"end":10,"users":["tester","carol","bob"],"wordings":[]}]}""");
        assertThat(freezeLatest("marks", "").path("code").asText()).isEqualTo("open_conflicts");
        assertThat(freezeLatest("marks", ",\"ignoreConflicts\":true").has("sha256"))
                .isTrue();
        assertThat(getCode("PUT", "marks/conflicts/3", range + "\"users\":[]}")).isEqualTo("forbidden");
    }

    @Test
    void freezesOnlyTheListedConflicts() throws Exception {
        cluster.createDocument("listed", "{\"text\":\"Pay 300500 now\"}");
        getCode("PUT", "listed/conflicts/7", "{\"seq\":1,\"start\":4,\"end\":10,\"users\":[]}");
        String otherIds = "\"999999999999999999\",".repeat(400);

        for (String value : List.of("7", "null", "[7]", "[\"x\"]", "[\"0\"]", "[[\"7\"]]", "[\"7\"")) {
            assertThat(freezeLatest("listed", ",\"ignoreConflicts\":" + value)
                            .path("code")
                            .asText())
                    .isEqualTo("malformed_request");
        }
        for (String value : List.of("false", "[]", "[\"8\"]")) {
            assertThat(freezeLatest("listed", ",\"ignoreConflicts\":" + value)
                            .path("code")
                            .asText())
                    .isEqualTo("open_conflicts");
        }
        assertThat(freezeLatest("listed", ",\"ignoreConflicts\":[" + otherIds + "\"7\"]")
                        .has("sha256"))
                .isTrue();
    }

    private static String getCode(String method, String path, String body) throws Exception {
        return cluster.sendRequest(method, path, body).body().path("code").asText();
    }

    private static JsonNode freezeLatest(String documentId, String otherFields) throws Exception {
        return cluster.sendRequest("POST", documentId + "/freeze", "{\"latest\":true" + otherFields + "}")
                .body();
    }

    /** Requires exactly one conflict. */
    private static List<String> listWordings(String documentId, String user) throws Exception {
        JsonNode conflicts = JSON.readTree(
                        cluster.sendRequestAs(cluster.createEditorToken(user), "GET", documentId + "/conflicts", "")
                                .body())
                .path("conflicts");
        assertThat(conflicts).hasSize(1);
        return conflicts.findValuesAsText("insert");
    }
}
