package dev.lattice.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.cli.CommandResult;
import dev.lattice.cli.JavaLauncher;
import dev.lattice.cli.LatticeCommand;
import dev.lattice.cli.TestCluster;
import dev.lattice.cli.TestEditor;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.store.DocumentApplier;
import dev.lattice.store.LogRecord;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backup, restore and verification on real processes. */
class BackupTest {
    private static final int TYPED_DOCUMENT_COUNT = 4;
    private static final int LARGE_EDIT_COUNT = 4;

    private final AtomicLongArray acknowledgedSeqs = new AtomicLongArray(TYPED_DOCUMENT_COUNT);
    private final AtomicBoolean typing = new AtomicBoolean(true);

    @TempDir
    Path directory;

    @Test
    void restoresEveryAcknowledgedEditOfBackupUnderLoad() throws Exception {
        String backup = directory.resolve("backup").toString();
        try (var source = new TestCluster(directory.resolve("source"), 1, 8)) {
            createLargeDocument(source);
            createSignedAndDeletedDocuments(source);
            source.runAdmin("revoke", "ann").assertSuccess("Revoked");
            long[] seqsBeforeBackup = backUpUnderLoad(source, backup);
            source.runAdmin("restore", backup).assertFailure("Restore it into a new one");
            source.runAdmin("backup", backup).assertFailure("is not empty");

            Files.copy(
                    directory.resolve("source/jwt-secret"),
                    Files.createDirectory(directory.resolve("target")).resolve("jwt-secret"));
            try (var target = new TestCluster(directory.resolve("target"), 1, 3)) {
                assertDamagedBackupIsRefused(target, backup);
                interruptRestore(target, backup);
                target.runAdmin("restore", backup).assertSuccess("Restored 7 documents");

                assertThat(target.readText("large").equals(source.readText("large")))
                        .isTrue();
                for (int index = 0; index < TYPED_DOCUMENT_COUNT; index++) {
                    assertRestoredPrefix(source, target, "typed-" + index, seqsBeforeBackup[index]);
                }
                assertThat(target.submitEditWithGeneration(
                                        "large",
                                        "a",
                                        LARGE_EDIT_COUNT,
                                        LARGE_EDIT_COUNT,
                                        createLargeInsert(LARGE_EDIT_COUNT))
                                .body()
                                .path("seq")
                                .asLong())
                        .as("the number of a duplicate")
                        .isEqualTo(1 + LARGE_EDIT_COUNT);
                try (var admin = new ClusterAdmin(Ensemble.parse(
                        "127.0.0.1:" + (target.getCluster().getSpec().basePort() + 80), null))) {
                    assertThat(admin.readTable(MetadataTable.REVOCATIONS)).hasSize(1);
                }
                for (String path : List.of("signed/freeze", "signed/versions", "deleted")) {
                    assertThat(target.sendRequest("GET", path, "")).isEqualTo(source.sendRequest("GET", path, ""));
                }
                assertThat(target.submitEdit("large", "c", 1, 1, "[]")
                                .body()
                                .path("code")
                                .asText())
                        .isEqualTo("generation_required");
                assertEarlierClientIsRefused(source, target);

                String editedText = target.readText("large");
                target.runAdmin("restore", backup).assertSuccess("Restored 7 documents");
                assertThat(target.readText("large").equals(editedText)).isTrue();
                target.runAdmin("verify").assertSuccess("VERIFIED: 7 documents");

                assertThat(target.runAdmin("status").output()).doesNotContain("restore is incomplete");
                target.runAdmin("backup", backup + "-2").assertSuccess("Backed up 7 documents");
                source.runAdmin("restore", backup + "-2").assertFailure("The cluster has documents");
                target.createDocument("new", "");
                assertThat(target.submitEdit("new", "a", 1, 1, "[]").status()).isEqualTo(428);
                assertThat(target.submitEditWithGeneration("new", "a", 1, 1, "[]")
                                .status())
                        .isEqualTo(200);
            }
        }
    }

    @Test
    void transfersHistoryThatIsTwiceTheHeap() throws Exception {
        String backup = directory.resolve("backup").toString();
        int editCount = 128;
        var random = new Random(1);
        try (var source = new TestCluster(directory.resolve("source"), 1, 1);
                var target = new TestCluster(directory.resolve("target"), 1, 1)) {
            source.sendRequest("PUT", "long", "{\"text\":\"" + "0".repeat(1 << 20) + "\"}");
            byte[] bytes = new byte[3 << 18];
            for (int edit = 1; edit <= editCount; edit++) {
                random.nextBytes(bytes);
                String operations = "[{\"insert\":\"%s\"},{\"delete\":%d}]"
                        .formatted(Base64.getEncoder().encodeToString(bytes), 1 << 20);
                assertThat(source.submitEdit("long", "a", edit, edit, operations)
                                .status())
                        .isEqualTo(200);
            }

            runWithSmallHeap(source, "backup", backup).assertSuccess("Backed up 1 documents");
            deleteArchiveList(backup);
            runWithSmallHeap(target, "restore", backup).assertSuccess("Restored 1 documents");
            runWithSmallHeap(target, "verify").assertSuccess("VERIFIED: 1 documents, 0 problems");

            assertThat(target.readText("long").equals(source.readText("long"))).isTrue();
        }
    }

    @Test
    void restoresTwiceTheHeapIntoManyMoreShards() throws Exception {
        String backup = directory.resolve("backup").toString();
        var random = new Random(1);
        try (var source = new TestCluster(directory.resolve("source"), 1, 1);
                var target = new TestCluster(directory.resolve("target"), 1, 250)) {
            for (int index = 0; index < 640; index++) {
                source.createDocument(
                        "contract-" + index, "{\"text\":\"%s\"}".formatted(createRandomText(random, 200_000)));
            }
            source.runAdmin("backup", backup, "--max-rate", "1000").assertSuccess("Backed up 640 documents");

            deleteArchiveList(backup);
            runWithSmallHeap(target, "restore", backup).assertSuccess("Restored 640 documents");
        }
    }

    @Test
    void restoreOfDocumentDeletesPartialCopyOfAnotherVersion() throws Exception {
        String earlierBackup = directory.resolve("earlier").toString();
        String laterBackup = directory.resolve("later").toString();
        var random = new Random(1);
        try (var cluster = new TestCluster(directory.resolve("cluster"), 1, 1)) {
            cluster.createDocument("contract", "{}");
            for (int edit = 1; edit <= 9; edit++) {
                String insert = "[{\"insert\":\"%s\"}]".formatted(createRandomText(random, 450_000));
                assertThat(cluster.submitEdit("contract", "a", edit, edit, insert)
                                .status())
                        .isEqualTo(200);
                if (edit >= 8) {
                    cluster.runAdmin("backup", edit == 8 ? earlierBackup : laterBackup)
                            .assertSuccess("Backed up");
                }
            }
            killRestore(cluster, "contract-restored-9", earlierBackup, "--document", "contract", "--max-rate", "0.1");

            cluster.runAdmin("restore", laterBackup, "--document", "contract")
                    .assertSuccess("Deleted the partial copy contract-restored-9");

            cluster.runAdmin("verify").assertSuccess("0 problems");
        }
    }

    private static String createRandomText(Random random, int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    /** One segment of the source's archive can exceed the small heap: journal/bugs/restore-reads-large-segments.md. */
    private static void deleteArchiveList(String backup) throws IOException {
        Files.deleteIfExists(Path.of(backup, BaseManifest.ARCHIVES_KEY));
    }

    private static CommandResult runWithSmallHeap(TestCluster cluster, String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                LatticeCommand.class.getName(),
                "admin"));
        command.addAll(List.of(arguments));
        command.addAll(List.of(
                "--max-rate",
                "1000",
                "--data-dir",
                cluster.getCluster().getDataDirectory().toString()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new CommandResult(process.waitFor(), output);
    }

    @Test
    void verificationNamesTheDocumentsThatDiffer() throws Exception {
        try (var cluster = new TestCluster(directory, 1, 1)) {
            for (String documentId : List.of("intact", "other-history", "other-snapshot", "no-client")) {
                cluster.sendRequest("PUT", documentId, "{\"text\":\"" + documentId + "\"}");
                cluster.submitEdit(documentId, "a", 1, 1, "[{\"insert\":\"" + "x".repeat(20_000) + "\"}]");
            }
            cluster.runAdmin("verify").assertSuccess("VERIFIED: 4 documents, 0 problems");

            cluster.getCluster().stopNode("sequencer-2");
            try (var store = RocksDbStore.open(directory.resolve("sequencer-2/replicas/store"))) {
                KeyValue history = findValue(store, "other-history", 'h');
                byte[] otherAuthor = new String(history.value(), StandardCharsets.ISO_8859_1)
                        .replace("tester", "forger")
                        .getBytes(StandardCharsets.ISO_8859_1);
                store.write(
                        new WriteBatch()
                                .put(history.key(), otherAuthor)
                                .put(
                                        findValue(store, "other-snapshot", 's').key(),
                                        findValue(store, "intact", 's').value())
                                .delete(findValue(store, "no-client", 'c').key()),
                        true);
            }
            cluster.startNodes("sequencer-2");
            CommandResult result = cluster.runAdmin("verify");

            result.assertFailure("FAILED: 4 documents, 3 problems");
            assertThat(result.output())
                    .contains(
                            "Document other-history: replicas differ",
                            "Document no-client: replicas differ",
                            "Document other-snapshot: damaged on sequencer-2: The snapshot at seq=2 differs");
        }
    }

    @Test
    void commandsDoNotCountPartsOfFailedCreationAsDocument() throws Exception {
        String backup = directory.resolve("backup").toString();
        try (var source = new TestCluster(directory.resolve("source"), 1, 1)) {
            source.createDocument("contract", "");
            storeAbandonedPart(source);
            source.runAdmin("verify").assertSuccess("VERIFIED: 1 documents, 0 problems");
            source.runAdmin("backup", backup).assertSuccess("Backed up 1 documents");
        }
        try (var target = new TestCluster(directory.resolve("target"), 1, 1)) {
            storeAbandonedPart(target);
            target.runAdmin("restore", backup).assertSuccess("Restored 1 documents");
        }
    }

    /** Writes to every replica of shard 0 what a gateway leaves if it crashes after the first part. */
    private static void storeAbandonedPart(TestCluster cluster) throws Exception {
        var entry = new LogEntry(1, 1, new LogRecord.ContentPart("abandoned", 7, 0, new byte[100]).encode());
        for (String nodeId : List.of("sequencer-1", "sequencer-2", "sequencer-3")) {
            cluster.getCluster().stopNode(nodeId);
            try (var store =
                    RocksDbStore.open(cluster.getCluster().getDataDirectory().resolve(nodeId + "/replicas/store"))) {
                var batch = new WriteBatch();
                new DocumentApplier().applyEntries(0, List.of(entry), store, batch);
                store.write(batch, true);
            }
            cluster.startNodes(nodeId);
        }
    }

    private static KeyValue findValue(KeyValueReader store, String documentId, char kind) {
        byte[] prefix = new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(0))
                .writeRaw((documentId + '\0' + kind).getBytes(StandardCharsets.UTF_8))
                .toByteArray();
        byte[] endKey = prefix.clone();
        endKey[endKey.length - 1]++;
        return Objects.requireNonNull(store.findLast(prefix, endKey));
    }

    private static void createSignedAndDeletedDocuments(TestCluster cluster) throws Exception {
        for (String request : List.of(
                "PUT signed {}",
                "PUT signed/versions/1/name {\"name\":\"Final\"}",
                "POST signed/freeze {\"seq\":1}",
                "PUT deleted {}",
                "DELETE deleted ")) {
            String[] parts = request.split(" ", 3);
            assertThat(cluster.sendRequest(parts[0], parts[1], parts[2]).status())
                    .as(request)
                    .isBetween(200, 204);
        }
    }

    private static String createLargeInsert(int edit) {
        return "[{\"insert\":\"" + Integer.toString(edit).repeat(600_000) + "\"}]";
    }

    /** Its history takes several log records to restore. */
    private static void createLargeDocument(TestCluster cluster) throws Exception {
        cluster.sendRequest("PUT", "large", "{\"text\":\"" + "0".repeat(600_000) + "\"}");
        for (int edit = 1; edit <= LARGE_EDIT_COUNT; edit++) {
            assertThat(cluster.submitEdit("large", "a", edit, edit, createLargeInsert(edit))
                            .status())
                    .isEqualTo(200);
        }
    }

    /** Verifies and backs up while editors type and a sequencer is killed. Returns what was acknowledged beforehand. */
    private long[] backUpUnderLoad(TestCluster cluster, String backup) throws Exception {
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            List<Future<Boolean>> typists = IntStream.range(0, TYPED_DOCUMENT_COUNT)
                    .mapToObj(index -> executor.submit(() -> typeText(cluster, index)))
                    .toList();
            while (IntStream.range(0, TYPED_DOCUMENT_COUNT)
                    .anyMatch(index -> acknowledgedSeqs.get(index) < 20
                            && !typists.get(index).isDone())) {
                Thread.sleep(10);
            }
            cluster.runAdmin("verify").assertSuccess("VERIFIED: 7 documents");

            long[] seqs = IntStream.range(0, TYPED_DOCUMENT_COUNT)
                    .mapToLong(acknowledgedSeqs::get)
                    .toArray();
            String owner = cluster.sendRequest("GET", "large/placement", "")
                    .body()
                    .path("owner")
                    .asText();
            Future<CommandResult> result = executor.submit(() -> cluster.runAdmin("backup", backup, "--max-rate", "2"));
            while (!result.isDone()
                    && !Files.exists(
                            Path.of(backup, "shard-%04d-0.zst".formatted(ClusterConfig.getShard("large", 8))))) {
                Thread.sleep(10);
            }
            cluster.getCluster().killNode(owner);
            result.get().assertSuccess("Backed up 7 documents");
            typing.set(false);
            for (Future<Boolean> typist : typists) {
                typist.get();
            }
            return seqs;
        } finally {
            executor.shutdownNow();
        }
    }

    private boolean typeText(TestCluster cluster, int index) throws Exception {
        cluster.sendRequest("PUT", "typed-" + index, "");
        try (var editor = new TestEditor(
                cluster.getCluster().getGatewayUrls(), cluster.createEditorToken("typist"), "typed-" + index)) {
            while (typing.get()) {
                acknowledgedSeqs.set(index, editor.prependText(Long.toString(acknowledgedSeqs.get(index) % 10)));
            }
        }
        return true;
    }

    private static void assertDamagedBackupIsRefused(TestCluster target, String backup) throws IOException {
        Path file = Path.of(
                backup,
                BaseManifest.readManifest(ObjectStore.open(backup))
                        .shards()
                        .get(ClusterConfig.getShard("large", 8))
                        .files()
                        .get(1)
                        .key());
        byte[] original = Files.readAllBytes(file);
        byte[] damaged = original.clone();
        damaged[damaged.length / 2] ^= 1;
        Files.write(file, damaged);
        target.runAdmin("restore", backup).assertFailure(file + " is missing or damaged");
        Files.write(file, original);
    }

    /** Kills a slow restore between two parts of the large document. */
    private static void interruptRestore(TestCluster target, String backup) throws Exception {
        killRestore(target, "large", backup, "--max-rate", "0.02");
        target.runAdmin("status").assertFailure("The cluster's restore is incomplete");
        target.runAdmin("backup", backup + "-2").assertFailure("The cluster's restore is incomplete");
    }

    /** Starts {@code admin restore ARGUMENTS}, and kills it once it has written a part of {@code documentId}. */
    private static void killRestore(TestCluster target, String documentId, String... arguments) throws Exception {
        String problem = "Document " + documentId + ": its restore is incomplete";
        List<String> command = new ArrayList<>(JavaLauncher.createCommand(List.of("tool")));
        command.remove(command.size() - 1);
        command.addAll(List.of(
                "admin",
                "restore",
                "--data-dir",
                target.getCluster().getDataDirectory().toString()));
        command.addAll(List.of(arguments));
        Process restore = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            while (restore.isAlive() && !target.runAdmin("verify").output().contains(problem)) {
                Thread.sleep(100);
            }
        } finally {
            restore.destroyForcibly().waitFor();
        }
        target.runAdmin("verify").assertFailure(problem);
    }

    private static void assertRestoredPrefix(TestCluster source, TestCluster target, String documentId, long minSeq)
            throws Exception {
        var restored = target.sendRequest("GET", documentId, "").body();
        long seq = restored.path("seq").asLong();
        assertThat(seq).isGreaterThanOrEqualTo(minSeq);
        assertThat(restored.path("content"))
                .isEqualTo(source.sendRequest("GET", documentId + "?seq=" + seq, "")
                        .body()
                        .path("content"));
        String history = documentId + "/edits?limit=" + minSeq;
        assertThat(target.sendRequest("GET", history, "").body())
                .isEqualTo(source.sendRequest("GET", history, "").body());
    }

    /** The client reaches the new cluster only after its log has passed the client's seq. */
    private static void assertEarlierClientIsRefused(TestCluster source, TestCluster target) throws Exception {
        target.getCluster().killNode("gateway-2");
        List<URI> gatewayUrls = List.of(
                source.getCluster().getGatewayUrls().get(1),
                target.getCluster().getGatewayUrls().get(1));
        try (var editor = new TestEditor(gatewayUrls, source.createEditorToken("bob"), "large")) {
            long seq = editor.prependText("old ");
            source.getCluster().killNode("gateway-2");
            target.submitEditWithGeneration("large", "b", 1, seq - 1, "[{\"insert\":\"new \"}]");
            assertThat(target.submitEditWithGeneration("large", "b", 2, seq, "[{\"insert\":\"!\"}]")
                            .body()
                            .path("seq")
                            .asLong())
                    .isGreaterThan(seq);
            target.startNodes("gateway-2");

            assertThat(editor.waitForErrorCode()).isEqualTo("generation_mismatch");
            assertThat(editor.getText().substring(0, 5)).isEqualTo("old 4");
        }
    }
}
