package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.gateway.auth.Role;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What docs/integrators/backend.md describes, on a cluster with enough shards that owners cache their IDs, and that a cursor needs its stored part. */
class BackendClusterTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int SHARD_COUNT = 1_024;

    @TempDir
    static Path directory;

    @SuppressWarnings("NullAway.Init")
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster(directory, 1, SHARD_COUNT);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void tenantSeesOnlyItsOwnDocuments() throws Exception {
        String token = createToken("acme:*");
        for (String documentId : List.of("acme", "acme:1", "acme:2", "acme2:1")) {
            cluster.createDocument(documentId, "");
        }

        for (String query : List.of("", "?prefix=", "?prefix=acme", "?prefix=acme:")) {
            assertThat(getJson(token, "/v1/documents" + query).findValuesAsText("id"))
                    .containsExactly("acme:1", "acme:2");
            assertThat(getJson(token, "/v1/changes" + query).findValuesAsText("id"))
                    .containsExactlyInAnyOrder("acme:1", "acme:2");
        }
        assertThat(getJson(token, "/v1/documents?after=a").findValuesAsText("id"))
                .containsExactly("acme:1", "acme:2");
        assertThat(cluster.sendRequestAs(token, "PUT", "acme:3", "").statusCode())
                .isEqualTo(201);
        for (String path : List.of("acme", "acme2:1", "absent", "/v1/documents?prefix=acme2", "/v1/changes?prefix=b")) {
            assertThat(cluster.sendRequestAs(token, "GET", path, "").statusCode())
                    .as(path)
                    .isEqualTo(403);
        }
        assertThat(cluster.sendRequestAs(token, "POST", "/v1/revocations", "{\"user\":\"bob\"}")
                        .statusCode())
                .isEqualTo(403);
        assertThat(cluster.sendRequestAs(createToken("acme:1"), "GET", "/v1/documents", "")
                        .statusCode())
                .isEqualTo(403);

        String foreignCursor =
                getJson(createToken("acme2:*"), "/v1/changes").get("cursor").asText();
        for (String path : List.of(
                "/v1/changes?cursor=" + foreignCursor,
                "/v1/changes?cursor=x",
                "/v1/documents?after=%00",
                "/v1/documents?limit=0")) {
            assertThat(cluster.sendRequestAs(token, "GET", path, "").statusCode())
                    .as(path)
                    .isEqualTo(400);
        }
    }

    @Test
    void pagesAndCursorSurviveFailover() throws Exception {
        String token = createToken("deal-*");
        var expectedSeqs = new TreeMap<String, Long>();
        for (int index = 0; index < 120; index++) {
            cluster.createDocument("deal-" + index, "");
            expectedSeqs.put("deal-" + index, 1L);
            if (index % 20 == 0) {
                assertThat(listSeqs(token)).containsExactlyEntriesOf(expectedSeqs);
            }
        }
        Map<String, Long> followedSeqs = new HashMap<>();
        String cursor = followFeed(token, "", followedSeqs);
        assertThat(followedSeqs).isEqualTo(expectedSeqs);

        for (int index = 0; index < 60; index++) {
            String documentId = "deal-" + index;
            if (index % 2 == 0) {
                assertThat(cluster.sendRequest("DELETE", documentId, "").status())
                        .isEqualTo(200);
                expectedSeqs.remove(documentId);
            } else {
                assertThat(cluster.submitEdit(documentId, "client", 1, 1, "[{\"insert\":\"x\"}]")
                                .status())
                        .isEqualTo(200);
                expectedSeqs.put(documentId, 2L);
            }
        }
        cluster.getCluster().killNode("sequencer-1");

        assertThat(listSeqs(token)).containsExactlyEntriesOf(expectedSeqs);
        followFeed(token, cursor, followedSeqs);
        assertThat(followedSeqs).isEqualTo(expectedSeqs);
    }

    @Test
    void holdRefusesDeletionAndEveryActionIsAudited() throws Exception {
        String token = createToken("held:*");
        cluster.createDocument("held:1", "{\"text\":\"Secret\"}");
        assertThat(getJson(token, "held:1/hold").toString()).isEqualTo("{\"id\":\"held:1\",\"held\":false}");
        assertThat(cluster.sendRequestAs(cluster.createEditorToken("eve"), "PUT", "held:1/hold", "")
                        .statusCode())
                .isEqualTo(403);
        assertThat(cluster.sendRequestAs(token, "PUT", "held:1/hold", "").body())
                .contains("\"held\":true,\"user\":\"backend\"");
        assertThat(cluster.sendRequestAs(token, "DELETE", "held:1", "").body()).contains("409", "document_held");
        assertThat(cluster.sendRequestAs(token, "GET", "held:1/export?format=text", "")
                        .body())
                .isEqualTo("Secret\n");
        cluster.sendRequestAs(token, "PUT", "held:1/versions/1/name", "{\"name\":\"Secret draft\"}");
        cluster.sendRequestAs(token, "POST", "held:1/revocations", "{\"user\":\"eve\"}");
        cluster.sendRequestAs(token, "PUT", "held:1/hold", " ".repeat(5_000));
        new TestEditor(cluster.getCluster().getGatewayUrls(), cluster.createEditorToken("alice"), "held:1").close();
        assertThat(cluster.sendRequestAs(token, "DELETE", "held:1/hold", "").body())
                .contains("\"held\":false");
        assertThat(cluster.sendRequestAs(token, "DELETE", "held:1", "").statusCode())
                .isEqualTo(200);

        List<String> expectedRecords = List.of(
                "PUT /v1/documents/{id}/hold eve forbidden {}",
                "PUT /v1/documents/{id}/hold backend ok {}",
                "DELETE /v1/documents/{id} backend document_held {}",
                "GET /v1/documents/{id}/export backend ok {\"format\":\"text\"}",
                "PUT /v1/documents/{id}/versions/{seq}/name backend ok {\"seq\":\"1\"}",
                "POST /v1/documents/{id}/revocations backend ok {\"revokedUser\":\"eve\"}",
                "PUT /v1/documents/{id}/hold backend request_too_large {}",
                "open alice ok {}",
                "DELETE /v1/documents/{id}/hold backend ok {}",
                "DELETE /v1/documents/{id} backend ok {}");
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!readAuditRecords("held:1").containsAll(expectedRecords) && System.nanoTime() < deadlineNanos) {
            Thread.sleep(50);
        }
        assertThat(readAuditRecords("held:1")).containsAll(expectedRecords);
    }

    @Test
    void conditionalRequestsNameVersionAndGeneration() throws Exception {
        String token = createToken("tagged");
        cluster.createDocument("tagged", "");
        String firstTag = getEntityTag(cluster.sendRequestAs(token, "GET", "tagged", ""));
        String otherGenerationTag = "\"1-2\"";
        String edit = "{\"clientId\":\"%s\",\"clientSeq\":1,\"baseSeq\":1,\"delta\":{\"ops\":[{\"insert\":\"x\"}]}}";
        assertThat(firstTag).isEqualTo("\"" + cluster.readGeneration("tagged") + "-1\"");

        String secondTag = getEntityTag(
                cluster.sendRequestAs(token, "POST", "tagged/edits", edit.formatted("a"), "If-Match", firstTag));
        assertThat(getEntityTag(cluster.sendRequestAs(
                        token, "POST", "tagged/edits", edit.formatted("a"), "If-Match", firstTag)))
                .isEqualTo(secondTag);
        assertThat(cluster.sendRequestAs(token, "GET", "tagged", "", "If-None-Match", "W/" + secondTag)
                        .statusCode())
                .isEqualTo(304);
        for (String staleTag : List.of(firstTag, otherGenerationTag, "\"other\"")) {
            assertThat(getEntityTag(cluster.sendRequestAs(token, "GET", "tagged", "", "If-None-Match", staleTag)))
                    .isEqualTo(secondTag);
            for (List<String> request : List.of(
                    List.of("GET", "tagged", ""),
                    List.of("GET", "tagged/export", ""),
                    List.of("POST", "tagged/edits", edit.formatted("b")),
                    List.of("POST", "tagged/restore", "{\"seq\":1,\"baseSeq\":2}"),
                    List.of("POST", "tagged/freeze", "{\"latest\":true}"),
                    List.of("DELETE", "tagged", ""))) {
                assertThat(cluster.sendRequestAs(
                                        token, request.get(0), request.get(1), request.get(2), "If-Match", staleTag)
                                .statusCode())
                        .as("%s with %s", request, staleTag)
                        .isEqualTo(412);
            }
        }
        assertThat(cluster.sendRequestAs(token, "PUT", "tagged/hold", "", "If-Match", secondTag)
                        .statusCode())
                .isEqualTo(400);
        assertThat(cluster.readText("tagged")).isEqualTo("x\n");
        assertThat(cluster.sendRequestAs(token, "POST", "tagged/freeze", "{\"latest\":true}", "If-Match", secondTag)
                        .statusCode())
                .isEqualTo(200);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(cluster.sendRequestAs(token, "DELETE", "tagged?frozenSeq=2", "", "If-Match", secondTag)
                            .statusCode())
                    .isEqualTo(200);
        }
    }

    private static String getEntityTag(HttpResponse<String> response) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return response.headers().firstValue("ETag").orElseThrow();
    }

    private static List<String> readAuditRecords(String documentId) throws IOException {
        List<String> records = new ArrayList<>();
        for (String gatewayId : List.of("gateway-1", "gateway-2")) {
            for (String line : Files.readAllLines(directory.resolve(gatewayId + ".log"))) {
                if (line.contains("\"document\":\"" + documentId + "\"") && line.endsWith("}}")) {
                    JsonNode record = JSON.readTree(line);
                    records.add(String.join(
                            " ",
                            record.get("action").asText(),
                            record.get("user").asText(),
                            record.get("outcome").asText(),
                            record.get("parameters").toString()));
                }
            }
        }
        return records;
    }

    private static Map<String, Long> listSeqs(String token) throws Exception {
        Map<String, Long> seqs = new LinkedHashMap<>();
        String after = "";
        do {
            JsonNode page = getJson(token, "/v1/documents?limit=30&after=" + after);
            page.get("documents")
                    .forEach(document -> assertThat(seqs.put(
                                    document.get("id").asText(),
                                    document.get("seq").asLong()))
                            .isNull());
            after = page.path("next").asText();
            assertThat(page.get("documents").size()).isBetween(after.isEmpty() ? 1 : 30, 30);
        } while (!after.isEmpty());
        return seqs;
    }

    /** Applies the changes after {@code startCursor} to {@code seqs}, and returns the last cursor. */
    private static String followFeed(String token, String startCursor, Map<String, Long> seqs) throws Exception {
        String cursor = startCursor;
        JsonNode changes;
        do {
            JsonNode page = getJson(token, "/v1/changes?limit=25&cursor=" + cursor);
            cursor = page.get("cursor").asText();
            changes = page.get("changes");
            assertThat(changes.size()).isLessThanOrEqualTo(25);
            changes.forEach(change -> seqs.compute(
                    change.get("id").asText(),
                    (documentId, seq) -> change.get("deleted").asBoolean()
                            ? null
                            : change.get("seq").asLong()));
        } while (!changes.isEmpty());
        return cursor;
    }

    private static JsonNode getJson(String token, String path) throws Exception {
        HttpResponse<String> response = cluster.sendRequestAs(token, "GET", path, "");
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JSON.readTree(response.body());
    }

    private static String createToken(String scope) {
        return cluster.getCluster()
                .createTokenIssuer()
                .issueToken("backend", "backend", scope, Role.ADMIN, false, Duration.ofHours(1));
    }
}
