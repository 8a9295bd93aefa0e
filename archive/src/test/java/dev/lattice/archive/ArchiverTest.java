package dev.lattice.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.archive.format.ArchiveHead;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.restore.ArchiveVerifier;
import dev.lattice.archive.restore.RestorePlan;
import dev.lattice.archive.write.Archiver;
import dev.lattice.log.LogEntry;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.history.Author;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.store.DocumentAudit;
import dev.lattice.store.FreezeStamp;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiverTest {
    private static final Duration RETENTION = Duration.ofSeconds(200);
    private static final Duration BASE_INTERVAL = Duration.ofSeconds(40);
    private static final int BASE_ROUND_COUNT = 21;

    private final ArchiveFixture fixture = new ArchiveFixture(RETENTION, BASE_INTERVAL);
    private final FakeCluster cluster = fixture.cluster;
    private final AtomicBoolean isDestinationFull = new AtomicBoolean();
    private final Archiver archiver =
            fixture.createArchiver(fixture.store.withInterceptor(new MemoryStore.Interceptor() {
                @Override
                public void runChange(String key, Runnable change) throws IOException {
                    if (isDestinationFull.get()) {
                        throw new IOException("No space left on device");
                    }
                    change.run();
                }
            }));

    @BeforeEach
    void archiveFirstVersions() throws InterruptedException {
        List.of("a", "b", "c", "d").forEach(documentId -> cluster.typeText(documentId, documentId));
        fixture.runRounds(archiver, 2);
    }

    @Test
    void restoresToAMillisecondWithinASegment() throws Exception {
        cluster.typeText("a", "1");
        long targetMillis = cluster.millis();
        cluster.typeText("a", "2");
        fixture.runRounds(archiver, 1);

        assertThat(fixture.restoreTexts(targetMillis).texts()).containsEntry("a", "1a\n");
        assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).containsEntry("a", "21a\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierTimeKeepsLaterDeletionsAndRevocationsAndNamesFreezes(boolean isLogExpired) throws Exception {
        long targetMillis = cluster.millis();
        cluster.typeText("later", "x");
        List.of("a", "later").forEach(documentId -> cluster.appendRecord(new LogRecord.Deletion(documentId)));
        cluster.appendRecord(new LogRecord.Freeze("b", new FreezeStamp("signer", cluster.millis())));
        cluster.revocations.add(new StoredRevocation("former", "c", cluster.millis(), "admin"));
        if (isLogExpired) {
            cluster.shards.forEach(shard -> shard.expiredIndex = shard.records.size());
        }
        fixture.runRounds(archiver, 2);

        ArchiveFixture.Restored restored = fixture.restoreTexts(targetMillis);

        assertThat(restored.texts())
                .isEqualTo(Map.of(
                        "a", FakeCluster.DELETED, "later", FakeCluster.DELETED, "b", "b\n", "c", "c\n", "d", "d\n"));
        assertThat(restored.revocations()).isEqualTo(cluster.revocations);
        assertThat(restored.result().lostFreezes()).singleElement().asString().contains("Document b", "signer");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyTimeHasTheLatestLegalHolds(boolean isLogExpired) throws Exception {
        var hold = new LegalHold(1, true, "counsel", cluster.millis());
        List.of("a", "b").forEach(documentId -> cluster.appendRecord(new LogRecord.Hold(documentId, hold, null)));
        fixture.runRounds(archiver, 1);
        long targetMillis = cluster.millis();
        cluster.typeText("later", "x");
        cluster.appendRecord(new LogRecord.Hold("b", new LegalHold(2, false, "judge", cluster.millis()), null));
        List.of("c", "later").forEach(documentId -> cluster.appendRecord(new LogRecord.Hold(documentId, hold, null)));
        if (isLogExpired) {
            cluster.shards.forEach(shard -> shard.expiredIndex = shard.records.size());
        }
        fixture.runRounds(archiver, 2);

        Map<String, Boolean> holdsById = new HashMap<>();
        Consumer<StoredDocument> recordHold = document -> holdsById.put(
                document.getDocumentId(), document.readHead().hold().isActive());
        ArchiveFixture.Restored restored = fixture.restoreTexts(targetMillis, false, recordHold);
        assertThat(holdsById).isEqualTo(Map.of("a", true, "b", false, "c", true, "d", false));
        assertThat(restored.result().lostFreezes()).singleElement().asString().contains("Document later", "counsel");
        holdsById.clear();
        fixture.restoreTexts(RestorePlan.LATEST, false, recordHold);
        assertThat(holdsById).isEqualTo(Map.of("a", true, "b", false, "c", true, "d", false, "later", true));
    }

    @Test
    void keepsValuesOfEveryRecordKind() throws Exception {
        List<LogRecord> records = List.of(
                new LogRecord.VersionName("a", 1, "Final"),
                new LogRecord.DisputeCheckpoint("a", new byte[] {1, 2, 3}),
                new LogRecord.AuthorName("a", new Author("user", "User")),
                new LogRecord.Freeze("a", new FreezeStamp("signer", cluster.millis())));
        records.forEach(cluster::appendRecord);
        fixture.runRounds(archiver, 1);
        List<DocumentAudit> replayedAudits = new ArrayList<>();
        fixture.restoreTexts(
                RestorePlan.LATEST, false, document -> replayedAudits.add(DocumentAudit.auditDocument(document)));

        fixture.runRounds(archiver, BASE_ROUND_COUNT);
        List<DocumentAudit> copiedAudits = new ArrayList<>();
        fixture.restoreTexts(
                RestorePlan.LATEST, false, document -> copiedAudits.add(DocumentAudit.auditDocument(document)));

        assertThat(replayedAudits)
                .isEqualTo(copiedAudits)
                .anyMatch(audit -> audit.head().freeze() != null);
    }

    @Test
    void completesRestoreOfDocumentThatABaseCopyHasInPart() throws Exception {
        var source = new StoredDocument("copy", value -> () -> value);
        byte[] entry = new Entry("user", "client", 1, 0, DeltaCodec.encode(Delta.insertAt(0, "copy\n"))).toBytes();
        source.applyEntries(List.of(new LogEntry(1, 1, new LogRecord.Creation("copy", 1, entry).encode())));
        List<KeyValue> values = source.streamValues().toList();
        cluster.appendRecord(new LogRecord.Restoration("copy", false, values.subList(0, 1)));
        fixture.runRounds(archiver, BASE_ROUND_COUNT);
        assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).doesNotContainKey("copy");

        cluster.appendRecord(new LogRecord.Restoration("copy", true, values.subList(1, values.size())));
        fixture.runRounds(archiver, 1);

        assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).containsEntry("copy", "copy\n");
    }

    @Test
    void anyLostOrDamagedObjectGivesTheWholeStateOrAnErrorWithARestorableTime() throws Exception {
        for (int round = 0; round < 30; round++) {
            cluster.typeText("abcd".substring(round % 4, round % 4 + 1), "x");
            fixture.runRounds(archiver, 1);
        }
        int offerCount = 0;
        for (var object : Map.copyOf(fixture.store.objects()).entrySet()) {
            byte[] flipped = object.getValue().clone();
            flipped[flipped.length / 2] ^= 4;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(flipped, flipped.length / 2), new byte[0])) {
                fixture.store.objects().put(object.getKey(), damaged);
                assertThat(ArchiveVerifier.verifySource(fixture.readCatalog(), fixture.tasks)
                                .problems())
                        .as(object.getKey())
                        .hasSizeGreaterThanOrEqualTo(object.getKey().contains(Segment.createKeyPrefix(1)) ? 0 : 1);
                offerCount += checkLatestRestore();
            }
            fixture.store.objects().remove(object.getKey());
            offerCount += checkLatestRestore();
            fixture.store.objects().put(object.getKey(), object.getValue());
        }
        assertThat(offerCount).isPositive();
    }

    @Test
    void incompleteRestoreStopsEachShardAtTheDamage() throws Exception {
        cluster.typeText("a", "1");
        fixture.runRounds(archiver, 1);
        cluster.typeText("a", "2");
        fixture.runRounds(archiver, 1);
        fixture.store.objects().keySet().removeIf(key -> key.contains(Segment.createKeyPrefix(4)));

        assertThatThrownBy(() -> fixture.restoreTexts(RestorePlan.LATEST))
                .hasMessageContainingAll("000000000004-* is missing", "can be restored up to");
        assertThat(fixture.restoreTexts(RestorePlan.LATEST, true, document -> {})
                        .texts())
                .containsEntry("a", "1a\n");
    }

    @Test
    void refusesTimesOutsideTheArchive() {
        assertThatThrownBy(() -> fixture.restoreTexts(1))
                .hasMessageContaining("Its earliest time is 2027-01-07T00:00:02");
        assertThatThrownBy(() -> fixture.restoreTexts(cluster.millis() + 1))
                .hasMessageContaining("can be restored up to " + cluster.instant());
    }

    @Test
    void fullDestinationRaisesTheLagAndLosesNothing() throws Exception {
        long completeMillis = cluster.millis();
        isDestinationFull.set(true);
        cluster.typeText("a", "1");
        fixture.runRounds(archiver, 10);
        assertThat(archiver.getStatus().completeMillis()).isEqualTo(completeMillis);
        assertThat(archiver.getStatus().problem()).contains("No space left");

        isDestinationFull.set(false);
        fixture.runRounds(archiver, 1);

        assertThat(archiver.getStatus().completeMillis()).isEqualTo(cluster.millis());
        assertThat(archiver.getStatus().problem()).isEmpty();
        assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).isEqualTo(cluster.getTexts());
    }

    @Test
    void lagIncludesAShardWhoseLogHasExpiredUntilItIsCopied() throws Exception {
        long completeMillis = cluster.millis();
        cluster.typeText("a", "1");
        cluster.getShard("a").expiredIndex = cluster.getShard("a").records.size();
        cluster.advanceClock(ArchiveFixture.ROUND_INTERVAL);
        archiver.archiveLog();
        assertThat(archiver.getStatus().completeMillis()).isEqualTo(completeMillis);
        assertThat(archiver.getStatus().problem()).isEqualTo("1 shards wait for a base copy");
        int readCount = cluster.shardReadCount;

        fixture.runRounds(archiver, 2);

        assertThat(cluster.shardReadCount).isEqualTo(readCount + 1);
        assertThat(ArchiveVerifier.verifySource(fixture.readCatalog(), fixture.tasks)
                        .summary())
                .endsWith("between %s and %s."
                        .formatted(
                                Instant.ofEpochMilli(completeMillis),
                                cluster.instant().minus(ArchiveFixture.ROUND_INTERVAL)));
        assertThat(archiver.getStatus().completeMillis()).isEqualTo(cluster.millis());
        assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).isEqualTo(cluster.getTexts());
    }

    @Test
    void standbyTakesOverWithoutABaseCopyAndTheFirstArchiverYields() throws Exception {
        Archiver standby = fixture.createArchiver(fixture.store);
        int readCount = cluster.shardReadCount;
        cluster.typeText("a", "1");
        fixture.runRounds(standby, 2);
        assertThat(standby.isStandby()).isTrue();

        fixture.runRounds(standby, 1);
        archiver.archiveLog();

        assertThat(List.of(standby.isStandby(), archiver.isStandby())).containsExactly(false, true);
        assertThat(cluster.shardReadCount).isEqualTo(readCount);
        assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).isEqualTo(cluster.getTexts());
    }

    @Test
    void startsAgainInADestinationThatWasEmptied() throws Exception {
        fixture.store.objects().clear();

        fixture.runRounds(archiver, 2);

        assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).isEqualTo(cluster.getTexts());
    }

    @Test
    void reusesUnchangedShardsAndExpiresErasedText() throws Exception {
        cluster.typeText("a", "secret");
        fixture.runRounds(archiver, BASE_ROUND_COUNT);
        cluster.appendRecord(new LogRecord.Deletion("a"));
        assertThat(fixture.listDecompressedObjects()).anyMatch(content -> content.contains("secret"));
        int readCount = cluster.shardReadCount;

        fixture.runRounds(
                archiver, (int) RETENTION.plus(BASE_INTERVAL.multipliedBy(3)).dividedBy(ArchiveFixture.ROUND_INTERVAL));

        assertThat(fixture.listDecompressedObjects()).noneMatch(content -> content.contains("secret"));
        assertThat(cluster.shardReadCount).isEqualTo(readCount + 1);
        assertThat(fixture.restoreTexts(cluster.millis() - RETENTION.toMillis()).texts())
                .isEqualTo(cluster.getTexts());
        assertThat(ArchiveVerifier.verifySource(fixture.readCatalog(), fixture.tasks)
                        .problems())
                .isEmpty();
    }

    @Test
    void sourceWithSeveralClustersNeedsAChoice() throws Exception {
        new ArchiveHead("other", 0, 0, 0, 0, 0).writeHead(fixture.store.openChild(Catalog.getArchiveName(7)));

        assertThatThrownBy(() -> Catalog.readSource(fixture.store, name -> true))
                .hasMessageContainingAll("several clusters", "cluster-42, until 2027", "cluster-7");
        assertThat(Catalog.readSource(fixture.store, name -> !name.equals("cluster-7"))
                        .manifests())
                .isNotEmpty();
    }

    /** Returns 1 if the restore has offered an earlier time, and 0 if it has succeeded. */
    private int checkLatestRestore() throws Exception {
        try {
            assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).isEqualTo(cluster.getTexts());
            return 0;
        } catch (IllegalArgumentException failure) {
            long offeredMillis = ArchiveFixture.parseRestorableMillis(failure).orElseThrow(() -> failure);
            assertThat(fixture.restoreTexts(offeredMillis).texts())
                    .isEqualTo(cluster.textsByMillis.floorEntry(offeredMillis).getValue());
            return 1;
        }
    }
}
