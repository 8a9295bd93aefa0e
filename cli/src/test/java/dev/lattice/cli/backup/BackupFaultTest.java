package dev.lattice.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.cli.CommandResult;
import dev.lattice.cli.TestCluster;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.log.EntryApplier;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.RestoreRecord;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.DeltaJson;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.store.LogRecord;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backup, restore and verification on real processes, when a replica or the target is not as it should be. */
class BackupFaultTest {
    @TempDir
    Path directory;

    @Test
    void backupAndVerificationSurviveBadBlock() throws Exception {
        List<String> texts =
                IntStream.range(0, 8).mapToObj(BackupFaultTest::createText).toList();
        String backup = directory.resolve("backup").toString();
        List<String> samples = new ArrayList<>();
        try (var source = new TestCluster(directory.resolve("source"), 1, 1)) {
            for (int index = 0; index < texts.size(); index++) {
                source.createDocument("contract-" + index, "{\"text\":\"" + texts.get(index) + "\"}");
                samples.add(readStoredSample(source, "contract-" + index));
            }
            for (int number = 1; number <= 3; number++) {
                flipStoredBit(source, "sequencer-" + number, samples.get(2 * number));
            }

            CommandResult result = source.runAdmin("backup", backup);

            result.assertSuccess("Backed up 8 documents");
            assertThat(result.output()).contains("Shard 0 is unreadable");
        }
        try (var target = new TestCluster(directory.resolve("target"), 1, 1)) {
            target.runAdmin("restore", backup).assertSuccess("Restored 8 documents");
            flipStoredBit(target, "sequencer-2", samples.get(7));

            CommandResult result = target.runAdmin("verify");

            result.assertFailure("FAILED: 8 documents, 1 problems");
            assertThat(result.output()).contains("Shard 0 is unreadable", "Sequencer sequencer-2");
            for (int index = 0; index < texts.size(); index++) {
                assertThat(target.readText("contract-" + index).equals(texts.get(index) + "\n"))
                        .isTrue();
            }
        }
    }

    @Test
    void verificationCompletesItsReportWithoutASequencer() throws Exception {
        try (var cluster = new TestCluster(directory.resolve("source"), 1, 1)) {
            cluster.getCluster().stopNode("sequencer-2");
            cluster.createDocument("contract", "{\"text\":\"a\"}");

            CommandResult result = cluster.runAdmin("verify", "--retry-timeout=10s");

            result.assertFailure("FAILED: 0 documents, 1 problems");
            assertThat(result.output()).contains("1 of 1 shards were not verified", "sequencer-2");
        }
    }

    @Test
    void verificationCompletesItsReportAlthoughShardsAreUnserved() throws Exception {
        try (var cluster = new TestCluster(directory.resolve("source"), 1, 2)) {
            List.of("sequencer-1", "sequencer-2", "sequencer-3").forEach(cluster.getCluster()::stopNode);

            CommandResult result = cluster.runAdmin("verify", "--retry-timeout=2s");

            result.assertFailure("FAILED: 0 documents, 1 problems");
            assertThat(result.output()).contains("2 of 2 shards were not verified");
        }
    }

    @Test
    void backupOmitsOnlyDocumentsThatNoneCanRead() throws Exception {
        List<String> texts =
                IntStream.range(0, 8).mapToObj(BackupFaultTest::createText).toList();
        String backup = directory.resolve("backup").toString();
        // The block with the text of contract-5 starts with the head of contract-4.
        List<Integer> lostIndexes = List.of(4, 5);
        List<String> samples = new ArrayList<>();
        try (var source = new TestCluster(directory.resolve("source"), 1, 1)) {
            for (int index = 0; index < texts.size(); index++) {
                source.createDocument("contract-" + index, "{\"text\":\"" + texts.get(index) + "\"}");
                samples.add(readStoredSample(source, "contract-" + index));
            }
            for (int number = 1; number <= 3; number++) {
                flipStoredBit(source, "sequencer-" + number, samples.get(number));
                flipStoredBit(source, "sequencer-" + number, samples.get(5));
            }

            CommandResult result = source.runAdmin("backup", backup);

            result.assertFailure("No replica of shard 0 can read");
            assertThat(result.output()).contains("Backed up 6 documents");
            assertThat(source.submitEdit("contract-7", "client", 1, 1, "[{\"insert\":\"a\"}]")
                            .status())
                    .isEqualTo(200);
        }
        try (var target = new TestCluster(directory.resolve("target"), 1, 1)) {
            target.runAdmin("restore", backup).assertFailure("No replica of shard 0 can read");

            for (int index = 0; index < texts.size(); index++) {
                assertThat(lostIndexes.contains(index)
                                || target.readText("contract-" + index).equals(texts.get(index) + "\n"))
                        .isTrue();
            }
            target.runAdmin("verify").assertSuccess("6 documents");
        }
    }

    /** A repair or a deletion of the adjacent documents leaves such a range. */
    @ParameterizedTest
    @CsvSource({"b, 3, after \"a\"", "'', 2, from \"\""})
    void backupOmitsOnlyLostRangeThatStartsAndEndsAtDocumentPrefixes(
            String firstLostId, int expectedCount, String expectedStart) throws Exception {
        Function<String, byte[]> createPrefix = documentId -> new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(0))
                .writeRaw((documentId + '\0').getBytes(StandardCharsets.UTF_8))
                .toByteArray();
        try (var cluster = new TestCluster(directory, 1, 1)) {
            for (String documentId : List.of("a", "d", "e")) {
                cluster.createDocument(documentId, "{\"text\":\"a\"}");
            }
            cluster.getCluster().stop();
            for (String nodeId : List.of("sequencer-1", "sequencer-2", "sequencer-3")) {
                try (var store = RocksDbStore.open(directory.resolve(nodeId + "/replicas/store"))) {
                    var batch = new WriteBatch();
                    batch.markLost(createPrefix.apply(firstLostId), createPrefix.apply("d"));
                    store.write(batch, true);
                }
            }
            cluster.getCluster().start();

            CommandResult result =
                    cluster.runAdmin("backup", directory.resolve("backup").toString());

            result.assertFailure("can read its document IDs " + expectedStart + " and before \"d\"");
            assertThat(result.output()).contains("Backed up " + expectedCount + " documents");
        }
    }

    @Test
    void backupWithLostReplicaHasEveryReadableDocument() throws Exception {
        List<String> samples = new ArrayList<>();
        try (var source = new TestCluster(directory.resolve("source"), 1, 1)) {
            for (int index = 0; index < 8; index++) {
                source.createDocument("contract-" + index, "{\"text\":\"" + createText(index) + "\"}");
                samples.add(readStoredSample(source, "contract-" + index));
            }
            for (int number = 1; number <= 3; number++) {
                flipStoredBit(source, "sequencer-" + number, samples.get(5));
            }
            // A salvage at the start keeps a later compaction from halting the sequencer.
            for (String nodeId : List.of("sequencer-1", "sequencer-2", "sequencer-3")) {
                source.getCluster().stopNode(nodeId);
                Files.writeString(
                        source.getCluster().getDataDirectory().resolve(nodeId + "/replicas/store/DAMAGED"), "");
            }
            List.of("sequencer-1", "sequencer-2", "sequencer-3").forEach(source.getCluster()::startNode);
            assertThat(source.submitEdit("contract-0", "client", 1, 1, "[{\"insert\":\"a\"}]")
                            .status())
                    .isEqualTo(200);
            // This backup waits until every replica has applied that edit.
            source.runAdmin("backup", directory.resolve("first").toString()).assertFailure("No replica of shard 0");
            source.getCluster().stopNode("sequencer-3");
            assertThat(source.submitEdit("contract-7", "client", 1, 1, "[{\"insert\":\"a\"}]")
                            .status())
                    .isEqualTo(200);

            CommandResult result =
                    source.runAdmin("backup", directory.resolve("second").toString(), "--retry-timeout=20s");

            result.assertFailure("the unavailable sequencers [sequencer-3] may hold them");
            assertThat(result.output()).contains("Backed up 6 documents");
        }
    }

    @Test
    void restoredRevocationStaysInQuotaOfItsRequester() throws Exception {
        var revocation = new StoredRevocation("alice", "contract", 1, "bob");
        String backup = directory.resolve("backup").toString();
        try (var source = new TestCluster(directory.resolve("source"), 1, 1);
                var admin = connectAdmin(source)) {
            admin.storeRevocation(revocation);
            source.runAdmin("backup", backup).assertSuccess("Backed up 0 documents");
        }
        try (var target = new TestCluster(directory.resolve("target"), 1, 1);
                var admin = connectAdmin(target)) {
            target.runAdmin("restore", backup).assertSuccess("Restored 0 documents");

            assertThat(admin.readTable(MetadataTable.REVOCATIONS).values())
                    .flatMap(bucket -> bucket.value().revocations())
                    .containsExactly(revocation);
        }
    }

    @Test
    void restoreWritesOtherDocumentsAndFailsForIdThatWasTaken() throws Exception {
        String backup = directory.resolve("backup").toString();
        try (var source = new TestCluster(directory.resolve("source"), 1, 1)) {
            source.createDocument("first", "{\"text\":\"1\"}");
            source.createDocument("second", "{\"text\":\"2\"}");
            source.runAdmin("backup", backup).assertSuccess("Backed up 2 documents");
        }
        try (var target = new TestCluster(directory.resolve("target"), 1, 1);
                var admin = connectAdmin(target)) {
            // What a restore leaves if it is interrupted before its first document.
            admin.putRecord(
                    MetadataTable.RESTORES,
                    RestoreRecord.KEY,
                    new RestoreRecord(
                            BaseManifest.readManifest(ObjectStore.open(backup)).backupId(), true));
            target.runAdmin("verify").assertFailure("restore is incomplete");
            target.runAdmin("backup", backup + "-2").assertFailure("restore is incomplete");
            target.runAdmin("document", "first").assertSuccess("Document: does not exist");
            target.createDocument("first", "");
            target.runAdmin("document", "first").assertSuccess("Document: exists, at seq=1");
            target.sendRequest("DELETE", "first?generation=" + target.readGeneration("first"), "");
            target.runAdmin("document", "first").assertSuccess("Document: deleted");

            target.runAdmin("restore", backup).assertFailure("Restored all documents but [first]");

            assertThat(target.readText("second")).isEqualTo("2\n");
            target.runAdmin("backup", backup + "-2").assertSuccess("Backed up 2 documents");
        }
    }

    @Test
    void backupFailsAtDocumentWithoutHead() throws Exception {
        byte[] key = new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(0))
                .writeRaw("orphan\0c".getBytes(StandardCharsets.UTF_8))
                .toByteArray();
        try (var cluster = new TestCluster(directory, 1, 1)) {
            cluster.getCluster().stop();
            for (String nodeId : List.of("sequencer-1", "sequencer-2", "sequencer-3")) {
                try (var store = RocksDbStore.open(directory.resolve(nodeId + "/replicas/store"))) {
                    store.write(new WriteBatch().put(key, new byte[] {1}), true);
                }
            }
            cluster.getCluster().start();

            cluster.runAdmin("backup", directory.resolve("backup").toString()).assertFailure("orphan: it has no head");
        }
    }

    /** The text fills several blocks even when it is compressed. */
    private static String createText(int seed) {
        var bytes = new byte[90_000];
        new Random(seed).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    /** Returns some bytes of the document's compressed first entry, which table files hold verbatim. */
    private static String readStoredSample(TestCluster cluster, String documentId) throws Exception {
        JsonNode edit = cluster.sendRequest("GET", documentId + "/edits?after=0", "")
                .body()
                .at("/edits/0");
        var entry = new Entry(
                edit.get("user").asText(),
                "",
                0,
                edit.get("time").asLong(),
                DeltaCodec.encode(DeltaJson.fromJson(edit.get("delta"))));
        byte[] chunk =
                LogRecord.Creation.compressEntry(documentId, 0, entry, 1, null).compressedChunk();
        return new String(chunk, 45_000, 24, StandardCharsets.ISO_8859_1);
    }

    /** Waits until the node has flushed {@code sample} to a table file, and flips a bit of it there. */
    private static void flipStoredBit(TestCluster cluster, String nodeId, String sample) throws Exception {
        Path storeDirectory = cluster.getCluster().getDataDirectory().resolve(nodeId + "/replicas/store");
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
        while (System.nanoTime() < deadlineNanos) {
            try (var tables = Files.newDirectoryStream(storeDirectory, "*.sst")) {
                for (Path table : tables) {
                    // The retained log has the text too, under an earlier key.
                    String content = Files.readString(table, StandardCharsets.ISO_8859_1);
                    int offset = content.lastIndexOf(sample);
                    if (offset > content.indexOf(sample)) {
                        try (var channel = FileChannel.open(table, StandardOpenOption.WRITE)) {
                            channel.write(ByteBuffer.wrap(new byte[] {(byte) (content.charAt(offset) ^ 1)}), offset);
                        }
                        return;
                    }
                }
            }
            Thread.sleep(100);
        }
        throw new AssertionError("No table file in " + storeDirectory + " holds the text");
    }

    private static ClusterAdmin connectAdmin(TestCluster cluster) {
        return new ClusterAdmin(
                Ensemble.parse("127.0.0.1:" + (cluster.getCluster().getSpec().basePort() + 80), null));
    }
}
