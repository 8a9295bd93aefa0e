package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.cli.TestCluster.Response;
import dev.lattice.gateway.auth.Role;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses history, freeze, export and deletion on real processes through the HTTP API. */
class HistoryClusterTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory) throws Exception {
        cluster = new TestCluster(dataDirectory);
        createEditedDocument("shared");
    }

    @AfterAll
    static void killCluster() {
        cluster.close();
    }

    @Test
    void readsNamesComparesAndExportsPastVersions() throws Exception {
        createEditedDocument("past");
        call("PUT", "past/versions/1/name", "{\"name\":\"First <draft> / ü\"}");

        JsonNode versions = call("GET", "past/versions?named=true", "").path("versions");
        assertThat(versions.findValuesAsText("name")).containsExactly("First <draft> / ü");
        Instant creationTime = Instant.ofEpochMilli(versions.at("/0/time").asLong());
        assertThat(call("GET", "past?time=" + creationTime, "")
                        .at("/content/ops/0/insert")
                        .asText())
                .isEqualTo("Pay 100\n");
        assertThat(call("GET", "past/redline?from=1", "")).hasToString("""
                {"from":1,"to":2,"passages":[{"type":"unchanged","content":{"ops":[{"insert":"Pay "}]}},\
                {"type":"deleted","user":"tester","content":{"ops":[{"insert":"100"}]}},\
                {"type":"inserted","user":"tester","content":{"ops":[{"insert":"<200"}]}},\
                {"type":"unchanged","content":{"ops":[{"insert":"\\n"}]}}]}""");
        String token = createToken(Role.VIEWER, true);
        assertThat(cluster.sendRequestAs(token, "GET", "past/export?seq=1", "").body())
                .isEqualTo("Pay 100\n");
        HttpResponse<String> html =
                cluster.sendRequestAs(createToken(Role.VIEWER, false), "GET", "past/export?format=html", "");
        assertThat(html.body()).contains(">Pay &lt;200</p>");
        assertThat(html.headers().firstValue("Content-Disposition")).contains("attachment; filename=\"past-v2.html\"");
        call("DELETE", "past/versions/1/name", "");
        assertThat(call("GET", "past/versions?named=true", "").path("versions")).isEmpty();
    }

    @Test
    void createsDocumentFromTextAndContentAsProgramsProduceThem() throws Exception {
        cluster.createDocument("text", """
                {"text":"\\ufeffa\\r\\nb\\rc\\u000bd\\f\\u0000\\te\\ud83d\\u00a0😀\\r\\n"}""");
        cluster.createDocument("content", """
                {"content":{"ops":[{"insert":"a","attributes":{}},{"insert":""},{"insert":"b","attributes":null},{"insert":"\\n"}]}}""");

        assertThat(cluster.readText("text")).isEqualTo("a\nb\nc\nd\n\te\uFFFD\u00A0😀\n");
        assertThat(call("GET", "content", "").path("content")).hasToString("{\"ops\":[{\"insert\":\"ab\\n\"}]}");
        assertThat(getCode(cluster.submitEdit("content", "a", 1, 1, "[{\"insert\":\"x\"},{\"insert\":\"y\"}]")))
                .isEqualTo("invalid_delta");
    }

    @Test
    void explainsRepeatedEditThatCannotBeApplied() throws Exception {
        createEditedDocument("repeated");
        assertThat(getCode(cluster.submitEdit("repeated", "a", 1, 1, "[{\"insert\":\"other\"}]")))
                .isEqualTo("client_seq_reused");
        String invalidOps = "[{\"insert\":\"a\\r\"}]";
        assertThat(getCode(cluster.submitEdit("repeated", "a", 2, 2, invalidOps)))
                .isEqualTo("schema_violation");

        assertThat(cluster.submitEdit("repeated", "a", 2, 2, invalidOps)
                        .body()
                        .path("detail")
                        .asText())
                .contains("clientSeq=2 was rejected", "new clientId", "control character U+000D")
                .doesNotContain("Truncated");
        assertThat(cluster.readText("repeated")).isEqualTo("Pay <200\n");
    }

    @Test
    void freezesLatestVersionAndExportsFileWithItsDigest() throws Exception {
        createEditedDocument("latest");

        JsonNode freeze = call("POST", "latest/freeze", "{\"latest\":true}");

        assertThat(freeze.path("seq").asLong()).isEqualTo(2);
        assertThat(call("POST", "latest/freeze", "{\"latest\":true}")).isEqualTo(freeze);
        String file = cluster.sendRequestAs(createToken(Role.VIEWER, false), "GET", "latest/export?format=json", "")
                .body();
        assertThat(computeSha256(file)).isEqualTo(freeze.path("sha256").asText());
    }

    @Test
    void redlineHasBothFormatsOfFormattedPassage() throws Exception {
        createEditedDocument("formatted");
        cluster.submitEdit("formatted", "a", 2, 2, "[{\"retain\":8},{\"retain\":1,\"attributes\":{\"block\":\"h1\"}}]");

        assertThat(call("GET", "formatted/redline?from=1", "").at("/passages/3"))
                .hasToString("""
                {"type":"formatted","user":"tester","content":{"ops":[{"insert":"\\n","attributes":{"block":"h1"}}]},\
                "previousContent":{"ops":[{"insert":"\\n"}]}}""");
    }

    @Test
    void restoresOnceAndKeepsConcurrentEdit() throws Exception {
        createEditedDocument("restored");
        cluster.submitEdit("restored", "b", 1, 2, "[{\"insert\":\"Buyer: \"}]");

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(call("POST", "restored/restore", "{\"seq\":1,\"baseSeq\":2}"))
                    .hasToString("{\"seq\":4}");
        }

        assertThat(cluster.readText("restored")).isEqualTo("Buyer: Pay 100\n");
    }

    @Test
    void freezeAndDeletionSurviveOwnerFailureAndReplicaThatMissedThem() throws Exception {
        createEditedDocument("signed");
        createEditedDocument("deleted");
        assertThat(getCode(cluster.sendRequest("POST", "signed/freeze", "{\"seq\":1}")))
                .isEqualTo("seq_mismatch");
        JsonNode freeze = call("POST", "signed/freeze", "{\"seq\":2}");
        assertThat(freeze.path("sha256").asText()).isEqualTo(computeSha256("{\"ops\":[{\"insert\":\"Pay <200\\n\"}]}"));

        String formerOwner = call("GET", "deleted/placement", "").path("owner").asText();
        cluster.getCluster().killNode(formerOwner);
        call("DELETE", "deleted", "");
        cluster.getCluster().killAllNodes();
        cluster.getCluster().start();

        assertThat(call("POST", "signed/freeze", "{\"seq\":2}")).isEqualTo(freeze);
        assertThat(call("GET", "signed/freeze", "")).isEqualTo(freeze);
        assertThat(getCode(cluster.submitEdit("signed", "a", 2, 2, "[{\"insert\":\"x\"}]")))
                .isEqualTo("document_frozen");
        assertThat(getCode(cluster.sendRequest("POST", "signed/restore", "{\"seq\":1,\"baseSeq\":2}")))
                .isEqualTo("document_frozen");
        assertThat(getCode(cluster.sendRequest("DELETE", "signed", ""))).isEqualTo("document_frozen");
        call("DELETE", "signed?frozenSeq=2", "");
        assertThat(getCode(cluster.sendRequest("GET", "signed/freeze", ""))).isEqualTo("document_deleted");
        assertThat(getCode(cluster.sendRequest("GET", "deleted?seq=1", ""))).isEqualTo("document_deleted");
        assertThat(getCode(cluster.sendRequest("PUT", "deleted", ""))).isEqualTo("document_deleted");
        call("DELETE", "deleted", "");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            EDITOR | false | GET | ?seq=1 | '' | history_forbidden
            EDITOR | false | GET | ?time=9999999999999 | '' | history_forbidden
            EDITOR | false | GET | /export?seq=1 | '' | history_forbidden
            EDITOR | false | GET | /export?time=9999999999999 | '' | history_forbidden
            EDITOR | false | GET | /versions | '' | history_forbidden
            EDITOR | false | GET | /redline?from=1 | '' | history_forbidden
            EDITOR | false | PUT | /versions/1/name | {"name":"x"} | history_forbidden
            EDITOR | false | POST | /restore | {"seq":1,"baseSeq":2} | history_forbidden
            VIEWER | true | POST | /restore | {"seq":1,"baseSeq":2} | forbidden
            EDITOR | true | POST | /freeze | {"seq":2} | forbidden
            EDITOR | true | DELETE | '' | '' | forbidden
            ADMIN | true | GET | ?version=1 | '' | malformed_request
            ADMIN | true | GET | /export?version=1 | '' | malformed_request
            ADMIN | true | POST | /freeze | {} | malformed_request
            ADMIN | true | POST | /freeze | {"latest":false} | malformed_request
            ADMIN | true | POST | /freeze | {"seq":2,"latest":true} | malformed_request
            ADMIN | true | GET | ?time=yesterday | '' | malformed_request
            ADMIN | true | GET | ?time=1&seq=1 | '' | malformed_request
            ADMIN | true | GET | ?time=1 | '' | document_not_found
            ADMIN | true | GET | /export?format=pdf | '' | malformed_request
            ADMIN | true | GET | /redline | '' | malformed_request
            ADMIN | true | GET | /redline?from=1&to=3 | '' | future_seq
            ADMIN | true | GET | /freeze | '' | not_found
            ADMIN | true | PUT | /versions/0/name | {"name":"x"} | malformed_request
            ADMIN | true | PUT | /versions/1/name | {"name":"\\ud800"} | malformed_request
            ADMIN | true | POST | /restore | {"seq":1} | malformed_request
            ADMIN | true | POST | /restore | {"seq":2,"baseSeq":1} | malformed_request
            """)
    void refusesRequestAndChangesNothing(
            Role role, boolean history, String method, String subpath, String body, String expectedCode)
            throws Exception {
        HttpResponse<String> response =
                cluster.sendRequestAs(createToken(role, history), method, "shared" + subpath, body);

        assertThat(response.body()).contains("\"code\":\"" + expectedCode + "\"");
        assertThat(cluster.readText("shared")).isEqualTo("Pay <200\n");
    }

    private static void createEditedDocument(String documentId) throws Exception {
        cluster.sendRequest("PUT", documentId, "{\"text\":\"Pay 100\"}");
        // The two entries need different times.
        Thread.sleep(2);
        cluster.submitEdit(documentId, "a", 1, 1, "[{\"retain\":4},{\"insert\":\"<2\"},{\"delete\":1}]");
    }

    private static JsonNode call(String method, String path, String body) throws Exception {
        Response response = cluster.sendRequest(method, path, body);
        assertThat(response.status()).as("%s", response.body()).isEqualTo(200);
        return response.body();
    }

    private static String computeSha256(String file) throws Exception {
        return HexFormat.of()
                .formatHex(MessageDigest.getInstance("SHA-256").digest(file.getBytes(StandardCharsets.UTF_8)));
    }

    private static String getCode(Response response) {
        return response.body().path("code").asText();
    }

    private static String createToken(Role role, boolean history) {
        return cluster.getCluster()
                .createTokenIssuer()
                .issueToken("user", "User", "*", role, history, Duration.ofHours(1));
    }
}
