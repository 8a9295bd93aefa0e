package dev.lattice.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.cluster.TransferSettings;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.restore.RestorePlan;
import dev.lattice.archive.restore.ShardReplay;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.archive.write.ArchiveSettings;
import dev.lattice.archive.write.Archiver;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.store.DocumentAudit;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredDocument;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A fake cluster, a destination in memory, and archivers that run only when a test calls them. */
final class ArchiveFixture {
    static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

    private static final Pattern RESTORABLE_TIME = Pattern.compile("pass --time (\\S+Z)\\.");

    /** What a restore would write. */
    record Restored(
            Map<String, String> texts,
            long completeMillis,
            List<StoredRevocation> revocations,
            ShardReplay.Result result,
            List<String> problems) {}

    final FakeCluster cluster = new FakeCluster();
    final MemoryStore store = new MemoryStore();
    final ShardTaskRunner tasks = new ShardTaskRunner(new TransferSettings(1, 1, Duration.ZERO, false));
    private final ArchiveSettings settings;

    ArchiveFixture(Duration retention, Duration baseInterval) {
        settings = new ArchiveSettings(retention, baseInterval);
    }

    Archiver createArchiver(ObjectStore destination) {
        return new Archiver(cluster, destination, settings, cluster, tasks, Runnable::run);
    }

    void runRounds(Archiver archiver, int roundCount) throws InterruptedException {
        for (int round = 0; round < roundCount; round++) {
            cluster.advanceClock(ROUND_INTERVAL);
            archiver.archiveLog();
            archiver.maintainBases();
        }
    }

    Catalog readCatalog() throws IOException {
        return Catalog.readArchive(store.openChild(Catalog.getArchiveName(FakeCluster.CONFIG.clusterId())));
    }

    Restored restoreTexts(long targetMillis) throws IOException, InterruptedException {
        return restoreTexts(targetMillis, false, document -> {});
    }

    Restored restoreTexts(long targetMillis, boolean allowsIncomplete, Consumer<StoredDocument> inspectDocument)
            throws IOException, InterruptedException {
        Map<String, String> texts = new TreeMap<>();
        List<ShardReplay.Result> results = new ArrayList<>();
        try (var plan = RestorePlan.createPlan(readCatalog(), targetMillis, null, allowsIncomplete, tasks)) {
            for (int index = 0; index < plan.getShardCount(); index++) {
                results.add(plan.replayShard(index, documentId -> true, document -> {
                    inspectDocument.accept(document);
                    assertThat(texts.put(document.getDocumentId(), readText(document)))
                            .isNull();
                }));
            }
            ShardReplay.Result result = ShardReplay.Result.combine(results);
            assertThat(result.omissions()).isEmpty();
            return new Restored(
                    texts, plan.getCompleteTime().toEpochMilli(), plan.listRevocations(), result, plan.listProblems());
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
