package dev.lattice.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.archive.format.ArchiveHead;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.restore.RestorePlan;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.cli.CommandResult;
import dev.lattice.cli.TestCluster;
import dev.lattice.cli.TestEditor;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.cli.local.LocalNode;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.runtime.disk.FileOperations;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archiver and restores from its archive, on real processes. */
class ArchiveClusterTest {
    private static final int TYPIST_COUNT = 4;
    private static final String ARCHIVER_ID = "archiver-1";

    private final AtomicLongArray acknowledgedSeqs = new AtomicLongArray(TYPIST_COUNT);
    private final AtomicBoolean isTyping = new AtomicBoolean(true);

    @TempDir
    Path directory;

    @Test
    void newClusterRestoresFromTheArchiveAfterFaultsAndTheLossOfEveryNode() throws Exception {
        String archive = directory.resolve("source/archive").toString();
        long[] archivedSeqs;
        String largeText = "0123456789".repeat(200_000);
        ExecutorService executor = Executors.newCachedThreadPool();
        try (var source = new TestCluster(directory.resolve("source"), 1, 8)) {
            List<Future<Boolean>> typists = IntStream.range(0, TYPIST_COUNT)
                    .mapToObj(index -> executor.submit(() -> typeDigits(source, index)))
                    .toList();
            LocalCluster nodes = source.getCluster();
            waitUntilArchived(source);
            assertThat(source.runAdmin("status").output()).containsPattern("Archive: [0-9.]+ s behind, in ");

            nodes.pauseNode(ARCHIVER_ID);
            source.createDocument("large", "{\"text\":\"" + largeText + "\"}");
            String owner = source.sendRequest("GET", "typed-0/placement", "")
                    .body()
                    .path("owner")
                    .asText();
            nodes.killNode(owner);
            waitForEdits(typists);
            nodes.resumeNode(ARCHIVER_ID);
            waitUntilArchived(source);

            nodes.killNode(ARCHIVER_ID);
            source.runAdmin("revoke", "former").assertSuccess("Revoked");
            source.startNodes(owner);
            waitForEdits(typists);
            source.startNodes(ARCHIVER_ID);
            archivedSeqs = IntStream.range(0, TYPIST_COUNT)
                    .mapToLong(acknowledgedSeqs::get)
                    .toArray();
            waitUntilArchived(source);
            isTyping.set(false);
            for (Future<Boolean> typist : typists) {
                typist.get();
            }
            nodes.killAllNodes();
            for (LocalNode node : nodes.getNodes()) {
                FileOperations.deleteTree(Path.of(node.dataDir()));
            }
        } finally {
            executor.shutdownNow();
        }

        CommandResult.runCommand("admin", "verify", archive).assertSuccess("VERIFIED: 5 documents, 0 problems");
        try (var target = new TestCluster(directory.resolve("target"), 1, 3)) {
            target.runAdmin("restore", archive).assertSuccess("Restored 5 documents");

            for (int index = 0; index < TYPIST_COUNT; index++) {
                String text = target.readText("typed-" + index);
                assertThat((long) text.length()).isBetween(archivedSeqs[index], acknowledgedSeqs.get(index));
                assertThat(text).isEqualTo(createTypedText(text.length()));
            }
            assertThat(target.readText("large").equals(largeText + "\n")).isTrue();
            target.runAdmin("verify").assertSuccess("VERIFIED: 5 documents");
            waitUntilArchived(target);
            CommandResult.runCommand(
                            "admin",
                            "verify",
                            directory.resolve("target/archive").toString())
                    .assertSuccess("VERIFIED: 5 documents, 0 problems");
        }
    }

    @Test
    void restoresAnEarlierTimeOfOneDocumentAndOfTheCluster() throws Exception {
        String archive = directory.resolve("source/archive").toString();
        try (var source = new TestCluster(directory.resolve("source"), 1, 2);
                var target = new TestCluster(directory.resolve("target"), 1, 2)) {
            waitUntilArchived(source);
            waitUntilArchived(source);
            source.createDocument("contract", "{\"text\":\"Pay 100\"}");
            source.createDocument("erased", "{\"text\":\"Personal data\"}");
            source.submitEdit("contract", "a", 1, 1, "[{\"insert\":\"1. \"}]");
            source.sendRequest("PUT", "contract/versions/2/name", "{\"name\":\"Draft\"}");
            waitUntilArchived(source);
            String time = Instant.now().toString();
            waitUntilArchived(source);
            source.submitEdit("contract", "a", 2, 2, "[{\"delete\":10}]");
            source.sendRequest("POST", "contract/freeze", "{\"seq\":3}");
            source.sendRequest("PUT", "contract/hold", "");
            source.sendRequest("DELETE", "erased", "");
            String changesPath = "/v1/changes?cursor="
                    + source.sendRequest("GET", "/v1/changes", "")
                            .body()
                            .get("cursor")
                            .asText();
            source.runAdmin("restore", archive, "--time", time, "--document", "erased")
                    .assertFailure("was deleted");
            waitUntilArchived(source);

            String[] arguments = {"restore", archive, "--time", time, "--document", "contract"};
            source.runAdmin(arguments).assertSuccess("Restored document contract at seq=2 as contract-restored-2");
            source.runAdmin(arguments).assertSuccess("An earlier command has restored");
            assertThat(source.readText("contract")).isEqualTo("\n");
            assertThat(source.readText("contract-restored-2")).isEqualTo("1. Pay 100\n");
            assertThat(source.sendRequest("GET", changesPath, "").body().findValuesAsText("id"))
                    .containsExactly("contract-restored-2");
            assertThat(source.sendRequest("GET", "contract-restored-2/versions", "")
                            .body()
                            .findValuesAsText("name"))
                    .contains("Draft");
            assertThat(source.submitEdit("contract-restored-2", "b", 1, 2, "[{\"insert\":\"x\"}]")
                            .status())
                    .isEqualTo(200);
            source.runAdmin("restore", archive, "--document", "absent").assertFailure("has no document absent");

            CommandResult result = target.runAdmin("restore", archive, "--time", time);
            result.assertSuccess("Restored 2 documents");
            assertThat(result.output()).contains("Document contract lacks the freeze by tester");
            assertThat(target.readText("contract")).isEqualTo("1. Pay 100\n");
            assertThat(target.sendRequest("GET", "erased", "").status()).isEqualTo(410);
            assertThat(target.sendRequest("DELETE", "contract", "")
                            .body()
                            .path("code")
                            .asText())
                    .isEqualTo("document_held");
            assertThat(target.sendRequest("GET", changesPath, "")
                            .body()
                            .path("code")
                            .asText())
                    .isEqualTo("cursor_expired");

            source.createDocument("lost", "{\"text\":\"Later\"}");
            waitUntilArchived(source);
            target.runAdmin("restore", archive, "--document", "lost").assertSuccess("at seq=1 as lost");
            assertThat(target.readText("lost")).isEqualTo("Later\n");
        }
    }

    @Test
    void eachStateGetsItsOwnCopyAndABackupGetsLaterHoldsAndRevocations() throws Exception {
        String archive = directory.resolve("source/archive").toString();
        String backup = directory.resolve("backup").toString();
        try (var source = new TestCluster(directory.resolve("source"), 1, 2);
                var target = new TestCluster(directory.resolve("target"), 1, 2)) {
            source.createDocument("contract", "{\"text\":\"Pay 100\"}");
            waitUntilArchived(source);
            waitUntilArchived(source);
            source.sendRequest("PUT", "contract/versions/1/name", "{\"name\":\"Draft\"}");
            String time = Instant.now().toString();
            // Records have times in milliseconds.
            Thread.sleep(2);
            source.sendRequest("PUT", "contract/versions/1/name", "{\"name\":\"Final\"}");
            source.runAdmin("backup", backup).assertSuccess("Backed up 1 documents");
            waitUntilArchived(source);

            source.runAdmin("restore", archive, "--document", "contract").assertSuccess("as contract-restored-1");
            String[] arguments = {"restore", archive, "--time", time, "--document", "contract"};
            source.runAdmin(arguments).assertSuccess("as contract-restored-1-2");
            assertThat(source.sendRequest("GET", "contract-restored-1-2/versions", "")
                            .body()
                            .findValuesAsText("name"))
                    .contains("Draft");
            source.sendRequest("DELETE", "contract-restored-1-2", "");
            source.runAdmin(arguments).assertSuccess("as contract-restored-1-3");

            source.sendRequest("PUT", "contract/hold", "");
            source.runAdmin("revoke", "former").assertSuccess("Revoked");
            waitUntilArchived(source);
            target.runAdmin("restore", backup).assertSuccess("Restored 1 documents");

            assertThat(target.sendRequest("DELETE", "contract", "")
                            .body()
                            .path("code")
                            .asText())
                    .isEqualTo("document_held");
            String targetBackup = directory.resolve("target-backup").toString();
            target.runAdmin("backup", targetBackup).assertSuccess("Backed up 1 documents");
            assertThat(BaseManifest.readManifest(ObjectStore.open(targetBackup)).revocations())
                    .map(StoredRevocation::user)
                    .containsExactly("former");
        }
    }

    /** Waits until the archiver reports that a restore would have every edit that was acknowledged before this call. */
    private static void waitUntilArchived(TestCluster cluster) throws Exception {
        long startMillis = System.currentTimeMillis();
        ObjectStore destination = ObjectStore.open(cluster.getCluster()
                .getDataDirectory()
                .resolve(LocalCluster.ARCHIVE_DIRECTORY)
                .toString());
        while (System.currentTimeMillis() - startMillis < Duration.ofMinutes(2).toMillis()) {
            for (String name : destination.listNames()) {
                Catalog catalog = Catalog.readArchive(destination.openChild(name));
                ArchiveHead head = catalog.head();
                if (head != null
                        && head.completeMillis() > startMillis
                        && RestorePlan.findEarliestTime(catalog).isPresent()) {
                    return;
                }
            }
            Thread.sleep(100);
        }
        throw new AssertionError(
                "The archive is behind: " + cluster.runAdmin("status").output());
    }

    private void waitForEdits(List<Future<Boolean>> typists) throws InterruptedException {
        for (int index = 0; index < TYPIST_COUNT; index++) {
            long minSeq = acknowledgedSeqs.get(index) + 20;
            while (acknowledgedSeqs.get(index) < minSeq && !typists.get(index).isDone()) {
                Thread.sleep(10);
            }
        }
    }

    /** Each edit inserts the last digit of the previous {@code seq}. */
    private boolean typeDigits(TestCluster cluster, int index) throws Exception {
        cluster.createDocument("typed-" + index, "");
        try (var editor = new TestEditor(
                cluster.getCluster().getGatewayUrls(), cluster.createEditorToken("typist"), "typed-" + index)) {
            for (long seq = 1; isTyping.get(); acknowledgedSeqs.set(index, seq)) {
                seq = editor.prependText(Long.toString(seq % 10));
            }
        }
        return true;
    }

    private static String createTypedText(int seq) {
        var text = new StringBuilder("\n");
        IntStream.range(1, seq).forEach(previousSeq -> text.append(previousSeq % 10));
        return text.reverse().toString();
    }
}
