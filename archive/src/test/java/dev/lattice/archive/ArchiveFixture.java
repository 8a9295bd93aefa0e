package dev.lattice.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.cluster.TransferSettings;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.Compression;
import dev.lattice.archive.restore.RestorePlan;
import dev.lattice.archive.restore.ShardReplay;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.archive.write.ArchiveSettings;
import dev.lattice.archive.write.Archiver;
import dev.lattice.archive.write.ArchiverEnvironment;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.store.DocumentAudit;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredDocument;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A fake cluster, a destination in memory, and archivers that run only when a test calls them. */
final class ArchiveFixture {
    static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

    private static final Pattern RESTORABLE_TIME = Pattern.compile("pass --time (\\S+Z)\\.");

    /** What a restore would write. */
    record Restored(
            Map<String, String> texts,
            Map<String, String> annotations,
            long completeMillis,
            List<StoredRevocation> revocations,
            ShardReplay.Result result,
            List<String> problems) {}

    final FakeCluster cluster = new FakeCluster();
    final MemoryStore store = new MemoryStore();
    final ShardTaskRunner tasks = new ShardTaskRunner(new TransferSettings(1, 1, Duration.ZERO, false));
    private final ArchiveSettings settings;
    private final Random idRandom = new Random(0);

    ArchiveFixture(Duration retention, Duration baseInterval) {
        settings = new ArchiveSettings(retention, baseInterval);
    }

    Archiver createArchiver(ObjectStore destination) {
        return createArchiver(destination, cluster, () -> false);
    }

    /** While {@code isCutOff}, no sequencer answers this archiver. */
    Archiver createArchiver(ObjectStore destination, InstantSource wallClock, BooleanSupplier isCutOff) {
        return createArchiver(destination, wallClock, task -> {
            Set<String> silentNodeIds = Set.copyOf(cluster.silentNodeIds);
            if (isCutOff.getAsBoolean()) {
                cluster.shards.forEach(shard -> cluster.silentNodeIds.add(shard.owner));
            }
            task.run();
            cluster.silentNodeIds.retainAll(silentNodeIds);
        });
    }

    Archiver createArchiver(ObjectStore destination, InstantSource wallClock, Executor pollExecutor) {
        var environment = new ArchiverEnvironment(
                wallClock,
                () -> TimeUnit.MILLISECONDS.toNanos(cluster.millis()),
                () -> new UUID(idRandom.nextLong(), idRandom.nextLong()),
                pollExecutor);
        return new Archiver(cluster, destination, settings, environment, tasks);
    }

    void runRounds(Archiver archiver, int roundCount) throws InterruptedException {
        for (int round = 0; round < roundCount; round++) {
            cluster.advanceClock(ROUND_INTERVAL);
            archiver.archiveLog();
            archiver.maintainBases();
            archiver.expireObjects();
        }
    }

    Catalog readCatalog() throws IOException {
        return readCatalog(store);
    }

    static Catalog readCatalog(ObjectStore destination) throws IOException {
        return Catalog.readArchive(destination.openChild(Catalog.getArchiveName(FakeCluster.CONFIG.clusterId())));
    }

    Restored restoreTexts(long targetMillis) throws IOException, InterruptedException {
        return restoreTexts(targetMillis, false, document -> {});
    }

    Restored restoreTexts(long targetMillis, boolean allowsIncomplete, Consumer<StoredDocument> inspectDocument)
            throws IOException, InterruptedException {
        return restoreTexts(readCatalog(), targetMillis, allowsIncomplete, inspectDocument);
    }

    Restored restoreTexts(
            Catalog catalog, long targetMillis, boolean allowsIncomplete, Consumer<StoredDocument> inspectDocument)
            throws IOException, InterruptedException {
        Map<String, String> texts = new TreeMap<>();
        Map<String, String> annotations = new TreeMap<>();
        List<ShardReplay.Result> results = new ArrayList<>();
        try (var plan = RestorePlan.createPlan(catalog, targetMillis, null, allowsIncomplete, tasks)) {
            for (int index = 0; index < plan.getShardCount(); index++) {
                results.add(plan.replayShard(index, documentId -> true, document -> {
                    inspectDocument.accept(document);
                    addAnnotations(document, annotations);
                    assertThat(texts.put(document.getDocumentId(), readText(document)))
                            .isNull();
                }));
            }
            ShardReplay.Result result = ShardReplay.Result.combine(results);
            assertThat(result.omissions()).isEmpty();
            return new Restored(
                    texts,
                    annotations,
                    plan.getCompleteTime().toEpochMilli(),
                    plan.listRevocations(),
                    result,
                    plan.listProblems());
        }
    }

    /** Returns the time that a failed restore offers instead. */
    static OptionalLong parseRestorableMillis(Throwable failure) {
        return RESTORABLE_TIME
                .matcher(String.valueOf(failure.getMessage()))
                .results()
                .mapToLong(match -> Instant.parse(match.group(1)).toEpochMilli())
                .findFirst();
    }

    /** Returns the contents of the compressed objects, and of their old versions. */
    List<String> listDecompressedObjects() {
        return Stream.concat(
                        store.objects().entrySet().stream(),
                        store.oldVersions().entrySet().stream()
                                .map(version -> Map.entry(version.getKey().key(), version.getValue())))
                .filter(object -> object.getKey().endsWith(".zst"))
                .map(object -> new String(Compression.decompress(object.getValue()), StandardCharsets.ISO_8859_1))
                .toList();
    }

    private static void addAnnotations(StoredDocument document, Map<String, String> annotations) {
        String documentId = document.getDocumentId();
        var reader = new DocumentReader(document, 0, documentId, List.of());
        reader.readVersionNames(1, 1).values().forEach(name -> annotations.put(documentId + "/name", name));
        reader.getComments()
                .readThreads("")
                .values()
                .forEach(thread -> annotations.put(documentId + "/thread", thread.toString()));
        reader.getConflicts()
                .findCheckpoint()
                .ifPresent(bytes -> annotations.put(documentId + "/conflicts", Arrays.toString(bytes)));
    }

    private static String readText(StoredDocument document) {
        DocumentHead head = DocumentAudit.auditDocument(document).head();
        return head.deleted()
                ? FakeCluster.DELETED
                : new DocumentReader(document, 0, document.getDocumentId(), List.of())
                        .readContent(head.seq())
                        .toDelta()
                        .getComponent(0)
                        .text();
    }
}
