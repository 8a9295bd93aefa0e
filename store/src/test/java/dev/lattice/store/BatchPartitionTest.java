package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.WriteBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas split one log into different batches. Every partition must store the same documents in RocksDB. */
class BatchPartitionTest {
    private static final int SEED_COUNT = 150;
    private static final int[] MAX_BATCH_SIZES = {1, 2, 5, 20, Integer.MAX_VALUE};

    @Test
    void everyPartitionOfLogStoresExpectedDocuments(@TempDir Path directory) {
        try (var store = RocksDbStore.open(directory.resolve("store"))) {
            int shard = 0;
            for (int seed = 0; seed < SEED_COUNT; seed++) {
                var random = new SplittableRandom(seed);
                List<RandomDocumentLog> documents = createDocuments(random);
                List<LogEntry> entries = interleaveRecords(documents, random);
                Set<List<Object>> replicaStates = new HashSet<>();
                for (int maxBatchSize : MAX_BATCH_SIZES) {
                    shard++;
                    for (List<LogEntry> batchEntries : partitionEntries(entries, maxBatchSize, random)) {
                        var batch = new WriteBatch();
                        new DocumentApplier().applyEntries(shard, batchEntries, store, batch);
                        store.write(batch, false);
                    }
                    List<Object> state = new ArrayList<>(readUploadIndex(store, shard));
                    for (RandomDocumentLog document : documents) {
                        StoredDocument stored = readDocument(store, shard, document.documentId);
                        assertMatchesModel(stored, document, "seed=" + seed + ", maxBatchSize=" + maxBatchSize);
                        state.add(describeDocument(stored));
                    }
                    replicaStates.add(state);
                }
                assertThat(replicaStates).as("seed=%d", seed).hasSize(1);
            }
        }
    }

    /** {@code admin verify} applies the entries that a replica lacks to its own copy, in one batch. */
    @Test
    void copyOfVerifierReachesExpectedDocument() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            var document = new RandomDocumentLog("contract", random);
            var copy = new StoredDocument("contract", value -> () -> value);

            copy.applyEntries(interleaveRecords(List.of(document), random));

            assertMatchesModel(copy, document, "seed=" + seed);
        }
    }

    @Test
    void logsContainEveryKindOfRecord() {
        Set<Class<?>> missingTypes = new HashSet<>(List.of(LogRecord.class.getPermittedSubclasses()));
        missingTypes.addAll(List.of(LogRecord.Numbered.class.getPermittedSubclasses()));
        missingTypes.removeIf(Class::isInterface);
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            for (RandomDocumentLog document : createDocuments(new SplittableRandom(seed))) {
                document.records.forEach(record -> missingTypes.remove(record.getClass()));
            }
        }
        assertThat(missingTypes).as("types to add to RandomDocumentLog").isEmpty();
    }

    private static List<RandomDocumentLog> createDocuments(SplittableRandom random) {
        return IntStream.range(0, 4)
                .mapToObj(index -> new RandomDocumentLog("contract-" + index, random))
                .toList();
    }

    private static List<LogEntry> interleaveRecords(List<RandomDocumentLog> documents, SplittableRandom random) {
        List<Iterator<LogRecord>> sources = new ArrayList<>();
        documents.forEach(document -> sources.add(document.records.iterator()));
        List<LogEntry> entries = new ArrayList<>();
        while (!sources.isEmpty()) {
            Iterator<LogRecord> source = sources.get(random.nextInt(sources.size()));
            if (source.hasNext()) {
                entries.add(new LogEntry(1, entries.size() + 1, source.next().encode()));
            } else {
                sources.remove(source);
            }
        }
        return entries;
    }

    private static List<List<LogEntry>> partitionEntries(
            List<LogEntry> entries, int maxBatchSize, SplittableRandom random) {
        List<List<LogEntry>> batches = new ArrayList<>();
        for (int startIndex = 0; startIndex < entries.size(); ) {
            int size = Math.min(random.nextInt(maxBatchSize) + 1, entries.size() - startIndex);
            batches.add(entries.subList(startIndex, startIndex + size));
            startIndex += size;
        }
        return batches;
    }

    private static StoredDocument readDocument(KeyValueReader store, int shard, String documentId) {
        var keys = new DocumentKeys(shard, documentId);
        var document = new StoredDocument(documentId, value -> () -> value);
        store.scanRange(keys.addPrefix(new byte[0]), keys.addPrefix(new byte[] {-1}), stored -> {
            document.addValue(DocumentValue.fromStored(stored).value());
            return true;
        });
        return document;
    }

    private static List<String> readUploadIndex(KeyValueReader store, int shard) {
        byte[] prefix = EntryApplier.createKeyPrefix(shard);
        List<String> rows = new ArrayList<>();
        store.scanRange(
                prefix,
                new UploadIndex(shard).createEndKey(),
                stored -> rows.add(formatValue(stored).substring(2 * prefix.length)));
        return rows;
    }

    private static List<Object> describeDocument(StoredDocument document) {
        return List.of(
                document.readHead().stopped() ? document.readHead() : DocumentAudit.auditDocument(document),
                document.streamValues()
                        .filter(value -> !DocumentKeys.isReplicaSpecific(value.key()))
                        .map(BatchPartitionTest::formatValue)
                        .toList());
    }

    private static String formatValue(KeyValueReader.KeyValue value) {
        return HexFormat.of().formatHex(value.key()) + "=" + HexFormat.of().formatHex(value.value());
    }

    private static void assertMatchesModel(StoredDocument stored, RandomDocumentLog model, String context) {
        DocumentHead head = stored.readHead();
        assertThat(stored.isRestoring()).as(context).isFalse();
        assertThat(head.seq()).as(context).isEqualTo(model.expectedTexts.size());
        assertThat(head.nonce())
                .as(context)
                .isEqualTo(model.expectedTexts.isEmpty() ? 0 : model.isNonceReset ? Long.MIN_VALUE : model.nonce);
        assertThat(head.deleted()).as(context).isEqualTo(model.isDeleted);
        if (!model.isDeleted) {
            assertThat(head.freeze() != null).as(context).isEqualTo(model.isFrozen);
            assertThat(head.stopped()).as(context).isEqualTo(model.isStopped);
            for (int seq = 1; seq <= model.expectedTexts.size(); seq++) {
                assertThat(stored.createReader().readContent(seq).getText())
                        .as(context)
                        .isEqualTo(model.expectedTexts.get(seq - 1));
            }
        }
    }
}
