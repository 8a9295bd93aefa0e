package dev.lattice.cli;

import static dev.lattice.cli.StoredFixtures.DATA_PATHS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.FeatureLevel;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Opens the data directories and a backup that earlier releases wrote. Never regenerate a fixture to make this pass. */
class StoredFormatTest {
    private static final Path FIXTURE = Path.of("src", "test", "resources", "format-1.zip");

    /**
     * A cluster of 0.3.0 and the backup that it was restored from. On sequencers 2 and 3, the documents "frozen", "marked" and
     * "deleted" have heads with {@code seq=0}.
     */
    private static final Path LOST_HEADS_FIXTURE = FIXTURE.resolveSibling("lost-heads.zip");

    private static final int SHARD_COUNT = 2;
    private static final String CLAUSE = "The Seller shall deliver §1 😀. ".repeat(600);
    private static final String CONTRACT_TEXT = "Pay " + CLAUSE + "100\n";

    @TempDir
    Path directory;

    @Test
    void opensClusterOfFormatVersion1() throws Exception {
        extractFixture(DATA_PATHS);
        try (var cluster = new TestCluster(directory, 1, SHARD_COUNT, StoredFixtures::replaceStoredAddresses)) {
            assertFixtureContent(cluster);
            assertThat(cluster.readText("journaled")).isEqualTo("not yet applied\n");
            assertThat(cluster.sendRequest("GET", "contract/authors", "").status())
                    .isEqualTo(200);
            assertThat(cluster.sendRequest("GET", "absent/authors", "").status())
                    .isEqualTo(404);
            assertThat(cluster.sendRequest("GET", "deleted/authors", "").status())
                    .isEqualTo(410);
            cluster.runAdmin("verify").assertSuccess("VERIFIED: 4 documents");
        }
    }

    @Test
    void raisesStoredClusterAboveLowestLevelOnlyOnRequest() throws Exception {
        extractFixture(DATA_PATHS);

        try (var cluster = new TestCluster(directory, 1, SHARD_COUNT, StoredFixtures::replaceStoredAddresses)) {
            assertThat(cluster.runAdmin("status").output())
                    .contains("Feature level: 4")
                    .containsPattern("gateway +gateway-1 +\\S+ +" + FeatureLevel.HIGHEST);

            cluster.runAdmin("raise-level", "5").assertSuccess("The feature level is 5.");
            cluster.runAdmin("raise-level", "4").assertFailure("cannot fall");
            cluster.getCluster().stop();
            cluster.getCluster().start();

            assertThat(cluster.runAdmin("status").output()).contains("Feature level: 5");
            assertFixtureContent(cluster);
        }
    }

    @Test
    void restoresBackupOfFormatVersion1() throws Exception {
        extractFixture(List.of("backup"));
        try (var cluster = new TestCluster(directory, 1, SHARD_COUNT)) {
            cluster.runAdmin("restore", directory.resolve("backup").toString()).assertSuccess("Restored 3 documents");
            assertFixtureContent(cluster);
        }
    }

    @Test
    void clusterAtEarlierLevelRefusesLaterBackup() throws Exception {
        extractFixture(
                DATA_PATHS.stream().filter(path -> !path.equals("backup")).toList());
        try (var later = new TestCluster(Files.createDirectory(directory.resolve("later")), 1, SHARD_COUNT)) {
            later.runAdmin("backup", directory.resolve("backup").toString()).assertSuccess("Backed up");
        }

        try (var cluster = new TestCluster(directory, 1, SHARD_COUNT, StoredFixtures::replaceStoredAddresses)) {
            cluster.runAdmin("restore", directory.resolve("backup").toString())
                    .assertFailure("The backup needs featureLevel=%d, but the cluster has featureLevel=4"
                            .formatted(FeatureLevel.HIGHEST));
        }
    }

    @Test
    void servesRestoredDocumentsWhoseHeadsWereLost() throws Exception {
        extractFixture(LOST_HEADS_FIXTURE, DATA_PATHS);
        try (var cluster = new TestCluster(directory, 1, SHARD_COUNT, StoredFixtures::replaceStoredAddresses)) {
            cluster.runAdmin("verify").assertSuccess("VERIFIED: 4 documents");
            cluster.getCluster().stopNode("sequencer-1");

            for (String documentId : List.of("frozen", "marked", "intact")) {
                assertThat(cluster.readText(documentId)).isEqualTo(CONTRACT_TEXT);
                assertThat(cluster.readText(documentId + "?seq=1")).isEqualTo("Pay 100\n");
                assertThat(cluster.sendRequest("PUT", documentId, "").status()).isEqualTo(409);
            }
            assertThat(cluster.sendRequest("GET", "frozen/freeze", "")
                            .body()
                            .path("seq")
                            .asLong())
                    .isEqualTo(2);
            assertThat(cluster.sendRequest("GET", "marked/conflicts", "").body().findValuesAsText("id"))
                    .containsExactly("7");
            assertThat(cluster.sendRequest("GET", "deleted", "").status()).isEqualTo(410);
            cluster.submitEditWithGeneration("marked", "b", 1, 2, "[{\"insert\":\"Now \"}]");
            cluster.runAdmin("restore", directory.resolve("backup").toString()).assertSuccess("Restored 4 documents");
            assertThat(cluster.readText("marked")).isEqualTo("Now " + CONTRACT_TEXT);
            cluster.runAdmin("backup", directory.resolve("later").toString()).assertSuccess("Backed up 4 documents");

            cluster.startNodes("sequencer-1");
            cluster.runAdmin("verify").assertSuccess("VERIFIED: 4 documents");
        }
    }

    /** Writes the fixture of a new format version to the file that the property names. */
    @Test
    @EnabledIfSystemProperty(named = "lattice.fixture", matches = ".+")
    void writeFixture() throws Exception {
        try (var cluster = new TestCluster(directory, 1, SHARD_COUNT)) {
            cluster.sendRequest("PUT", "contract", "{\"text\":\"Pay 100\"}");
            cluster.submitEdit("contract", "a", 1, 1, "[{\"retain\":3,\"attributes\":{\"bold\":true}}]");
            cluster.submitEdit("contract", "a", 2, 2, "[{\"retain\":4},{\"insert\":\"" + CLAUSE + "\"}]");
            cluster.submitEdit("contract", "closed", 1, 1, "[{\"retain\":99},{\"insert\":\"x\"}]");
            cluster.sendRequest("PUT", "contract/versions/2/name", "{\"name\":\"First draft\"}");
            cluster.sendRequest("PUT", "signed", "");
            cluster.sendRequest("POST", "signed/freeze", "{\"seq\":1}");
            cluster.sendRequest("PUT", "deleted", "");
            cluster.sendRequest("DELETE", "deleted", "");
            cluster.runAdmin("revoke", "former").assertSuccess("Revoked");
            cluster.runAdmin("backup", directory.resolve("backup").toString()).assertSuccess("Backed up");
            cluster.getCluster().stop();
            cluster.getCluster().start();
            assertFixtureContent(cluster);
            assertThat(cluster.sendRequest("PUT", "journaled", "{\"text\":\"not yet applied\"}")
                            .status())
                    .isEqualTo(201);
        }
        try (FileSystem archive =
                FileSystems.newFileSystem(Path.of(System.getProperty("lattice.fixture")), Map.of("create", "true"))) {
            StoredFixtures.copyFiles(directory, archive.getPath("/"), DATA_PATHS);
        }
    }

    private static void assertFixtureContent(TestCluster cluster) throws Exception {
        assertThat(cluster.readText("contract")).isEqualTo(CONTRACT_TEXT);
        assertThat(cluster.readText("contract?seq=1")).isEqualTo("Pay 100\n");
        assertThat(cluster.sendRequest("GET", "contract?seq=2", "")
                        .body()
                        .at("/content/ops/0/attributes/bold")
                        .asBoolean())
                .isTrue();
        assertThat(cluster.sendRequest("GET", "contract/edits", "").body().findValuesAsText("clientSeq"))
                .containsExactly("0", "1", "2");
        assertThat(cluster.sendRequest("GET", "contract/versions", "").body().findValuesAsText("name"))
                .contains("First draft");
        assertThat(cluster.submitEditWithGeneration(
                                "contract", "a", 2, 2, "[{\"retain\":4},{\"insert\":\"" + CLAUSE + "\"}]")
                        .body()
                        .path("seq")
                        .asLong())
                .isEqualTo(3);
        assertThat(cluster.submitEditWithGeneration("contract", "closed", 1, 1, "[]")
                        .body()
                        .path("code")
                        .asText())
                .isEqualTo("client_closed");
        assertThat(cluster.sendRequest("GET", "signed/freeze", "")
                        .body()
                        .path("seq")
                        .asLong())
                .isEqualTo(1);
        assertThat(cluster.sendRequest("GET", "deleted", "").status()).isEqualTo(410);
    }

    private void extractFixture(List<String> paths) throws IOException {
        extractFixture(FIXTURE, paths);
    }

    private void extractFixture(Path fixture, List<String> paths) throws IOException {
        StoredFixtures.extractPaths(fixture, paths, directory);
    }
}
