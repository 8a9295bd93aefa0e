package dev.lattice.cli;

import static dev.lattice.cli.local.LocalClusterSpec.DEFAULT_SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.FeatureLevel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens what {@code scripts/write-fixture.sh} wrote with each release, and expects the responses which that release
 * gave. Never regenerate a fixture to make this pass.
 */
@ParameterizedClass
@CsvSource({"24faa12, 1, 6", "f04f6c4, 2, 6", "672cf1ba, 3, 6", "c90fd4fc, 4, 6", "3758fb5e, 5, 8"})
class ReleaseFixtureTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String RESPONSES_PATH = "responses.jsonl";
    private static final int MIN_RESPONSE_COUNT = 19;
    private static final int ARCHIVE_LEVEL = 5;

    private final Path fixture;
    private final int featureLevel;
    private final int backupDocumentCount;

    @TempDir
    Path directory;

    ReleaseFixtureTest(String commit, int featureLevel, int backupDocumentCount) {
        this.fixture = Path.of("src", "test", "resources", "releases", commit + ".zip");
        this.featureLevel = featureLevel;
        this.backupDocumentCount = backupDocumentCount;
    }

    @Test
    void opensDataDirectoriesAndRaisesTheirLevel() throws Exception {
        StoredFixtures.extractPaths(fixture, StoredFixtures.DATA_PATHS, directory);
        StoredFixtures.extractPaths(fixture, List.of(RESPONSES_PATH), directory);
        try (var cluster = new TestCluster(directory, 1, DEFAULT_SHARD_COUNT, StoredFixtures::replaceStoredAddresses)) {
            assertStoredContent(cluster);
            assertThat(cluster.readText("journaled")).isEqualTo("Not yet applied\n");

            assertThat(cluster.sendRequest("GET", "/v1/changes", "")
                            .body()
                            .path("code")
                            .asText())
                    .isEqualTo(Feature.CATALOG.isEnabledAt(featureLevel) ? "" : "feature_disabled");
            cluster.runAdmin("raise-level", String.valueOf(FeatureLevel.HIGHEST))
                    .assertSuccess("The feature level is " + FeatureLevel.HIGHEST);

            assertStoredContent(cluster);
            assertEditsReachChangeFeed(cluster);
            cluster.runAdmin("verify").assertSuccess("VERIFIED: " + (backupDocumentCount + 1) + " documents");
        }
    }

    @Test
    void restoresBackup() throws Exception {
        assertRestores("backup");
    }

    @Test
    void restoresArchive() throws Exception {
        assumeTrue(featureLevel >= ARCHIVE_LEVEL, "The release has no archiver");
        assertRestores("archive");
    }

    private void assertRestores(String sourcePath) throws Exception {
        StoredFixtures.extractPaths(fixture, List.of(sourcePath, RESPONSES_PATH), directory);
        try (var cluster = new TestCluster(directory, 1, 2)) {
            cluster.runAdmin("restore", directory.resolve(sourcePath).toString())
                    .assertSuccess("Restored " + backupDocumentCount + " documents");

            assertStoredContent(cluster);
            assertEditsReachChangeFeed(cluster);
            cluster.runAdmin("verify").assertSuccess("VERIFIED: " + backupDocumentCount + " documents");
        }
    }

    private void assertEditsReachChangeFeed(TestCluster cluster) throws Exception {
        String cursor = assertCatalog(cluster);
        assertEditable(cluster);
        assertThat(cluster.sendRequest("GET", "/v1/changes?cursor=" + cursor, "")
                        .body()
                        .findValuesAsText("id"))
                .containsExactlyInAnyOrder("contract", "typed", "large", "conflict");
    }

    private void assertStoredContent(TestCluster cluster) throws Exception {
        List<String> lines = Files.readAllLines(directory.resolve(RESPONSES_PATH));
        assertThat(lines).hasSizeGreaterThanOrEqualTo(MIN_RESPONSE_COUNT);
        for (String line : lines) {
            JsonNode expected = JSON.readTree(line);
            String path = expected.get("path").asText();
            TestCluster.Response actual = cluster.sendRequest("GET", path, "");
            assertThat(actual.status())
                    .as(path)
                    .isEqualTo(expected.get("status").asInt());
            if (path.endsWith("/versions")) {
                // Releases group the edits into versions differently, and 0.1.0 lists fewer.
                for (String field : List.of("seq", "time", "name")) {
                    assertThat(actual.body().findValuesAsText(field))
                            .containsSubsequence(expected.get("body").findValuesAsText(field));
                }
            } else if (actual.status() == 200) {
                assertContainsFields(actual.body(), expected.get("body"), path + " at ");
            }
        }
        if (Feature.COMMENTS.isEnabledAt(featureLevel)) {
            String buyerToken = signToken(cluster, "carol", claims -> claims.claim("side", "buyer"));
            assertThat(cluster.sendRequestAs(buyerToken, "GET", "negotiated/comments", "")
                            .body())
                    .contains("Concede this last.");
        }
        if (Feature.CONFLICT_CHECKS.isEnabledAt(featureLevel)) {
            assertThat(cluster.sendRequest("GET", "conflict/conflicts", "")
                            .body()
                            .findValuesAsText("insert"))
                    .containsExactly("300", "475");
        }
        assertThat(readWithOldToken(cluster, "former", "typed")).contains("token_revoked");
        assertThat(readWithOldToken(cluster, "guest", "contract")).contains("token_revoked");
        assertThat(readWithOldToken(cluster, "guest", "frozen")).contains("Signed");
    }

    /** Returns a current cursor of the change feed. */
    private static String assertCatalog(TestCluster cluster) throws Exception {
        // A gateway learns of a new level shortly after the command.
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (cluster.sendRequest("GET", "/v1/documents", "").status() == 409 && System.nanoTime() < deadlineNanos) {
            Thread.sleep(50);
        }
        List<String> documentIds =
                cluster.sendRequest("GET", "/v1/documents", "").body().findValuesAsText("id");
        assertThat(documentIds)
                .contains("conflict", "contract", "frozen", "large", "typed")
                .doesNotContain("deleted");
        List<String> changedIds = new ArrayList<>();
        String cursor = "";
        JsonNode page;
        do {
            page = cluster.sendRequest("GET", "/v1/changes?cursor=" + cursor, "")
                    .body();
            cursor = page.get("cursor").asText();
        } while (changedIds.addAll(page.findValuesAsText("id")));
        assertThat(changedIds).containsAll(documentIds).contains("deleted").hasSize(documentIds.size() + 1);
        return cursor;
    }

    private static void assertEditable(TestCluster cluster) throws Exception {
        String insert = "[{\"insert\":\"Now \"}]";
        assertThat(cluster.submitEditWithGeneration("frozen", "new", 1, 1, insert)
                        .body()
                        .path("code")
                        .asText())
                .isEqualTo("document_frozen");
        assertThat(cluster.sendRequest("PUT", "deleted", "").status()).isEqualTo(410);
        for (String documentId : List.of("contract", "typed", "large", "conflict")) {
            String text = cluster.readText(documentId);
            long seq = cluster.sendRequest("GET", documentId, "")
                    .body()
                    .path("seq")
                    .asLong();
            assertThat(cluster.submitEditWithGeneration(documentId, "new", 1, seq, insert)
                            .body()
                            .path("seq")
                            .asLong())
                    .isEqualTo(seq + 1);
            assertThat(cluster.readText(documentId).equals("Now " + text))
                    .as(documentId)
                    .isTrue();
        }
    }

    /** A later release may add fields to a response, except in a delta. */
    private static void assertContainsFields(JsonNode actual, JsonNode expected, String pointer) {
        if (expected.isObject() && !expected.has("ops")) {
            expected.properties()
                    .forEach(field -> assertContainsFields(
                            actual.path(field.getKey()), field.getValue(), pointer + "/" + field.getKey()));
        } else if (expected.isArray()) {
            assertThat(actual.size()).as("the size of %s", pointer).isEqualTo(expected.size());
            for (int index = 0; index < expected.size(); index++) {
                assertContainsFields(actual.path(index), expected.get(index), pointer + "/" + index);
            }
        } else {
            assertThat(actual.equals(expected))
                    .as("%s is %.500s, expected %.500s", pointer, actual, expected)
                    .isTrue();
        }
    }

    /** Returns the response to a token of {@code user} that was issued before every fixture's revocations. */
    private static String readWithOldToken(TestCluster cluster, String user, String documentId) throws Exception {
        Date issueTime = Date.from(Instant.parse("2020-01-01T00:00:00Z"));
        String token = signToken(cluster, user, claims -> claims.issueTime(issueTime));
        return cluster.sendRequestAs(token, "GET", documentId, "").body();
    }

    private static String signToken(TestCluster cluster, String user, UnaryOperator<JWTClaimsSet.Builder> changeClaims)
            throws Exception {
        JWTClaimsSet claims = SignedJWT.parse(cluster.createEditorToken(user)).getJWTClaimsSet();
        var token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.HS256),
                changeClaims.apply(new JWTClaimsSet.Builder(claims)).build());
        token.sign(new MACSigner(cluster.getCluster().getTokenSecret()));
        return token.serialize();
    }
}
