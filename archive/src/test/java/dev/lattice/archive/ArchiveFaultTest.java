package dev.lattice.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.restore.ArchiveVerifier;
import dev.lattice.archive.restore.RestorePlan;
import dev.lattice.archive.write.Archiver;
import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.RequestKey;
import dev.lattice.store.LogRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single faults of the destination, of clocks and of an archiver's network. */
class ArchiveFaultTest {
    private static final Duration RETENTION = Duration.ofSeconds(200);
    private static final Duration BASE_INTERVAL = Duration.ofSeconds(40);
    private static final int BASE_ROUND_COUNT = 21;
    private static final int ERASURE_ROUND_COUNT = 160;

    private final ArchiveFixture fixture = new ArchiveFixture(RETENTION, BASE_INTERVAL);
    private final FakeCluster cluster = fixture.cluster;
    private Predicate<String> isChangeRefused = key -> false;
    private Predicate<String> isReadTruncated = key -> false;
    private Duration clockOffset = Duration.ZERO;
    private boolean isCutOff;
    private final Archiver archiver = fixture.createArchiver(
            fixture.store.withInterceptor(new MemoryStore.Interceptor() {
                @Override
                public void runChange(String key, Runnable change) throws IOException {
                    if (isChangeRefused.test(key)) {
                        throw new IOException("Access Denied");
                    }
                    change.run();
                }

                @Override
                public double startRead(String key) {
                    return isReadTruncated.test(key) ? 0.5 : 1;
                }
            }),
            () -> cluster.instant().plus(clockOffset),
            () -> isCutOff);

    @BeforeEach
    void archiveFirstVersions() throws InterruptedException {
        List.of("a", "b", "c", "d").forEach(documentId -> cluster.typeText(documentId, "text-" + documentId));
        fixture.runRounds(archiver, 2);
    }

    @Test
    void unreadableManifestIsKeptAndReportedUntilItCanBeRead() throws Exception {
        long targetMillis = cluster.millis();
        String manifestKey = findKey("manifest.json");
        cluster.typeText("a", "1");
        isReadTruncated = manifestKey::equals;

        fixture.runRounds(archiver, 3 * BASE_ROUND_COUNT);

        assertThat(archiver.getStatus().problem()).contains(manifestKey);
        assertThat(archiver.hasExpiryProblem()).isTrue();
        assertThat(fixture.restoreTexts(targetMillis).texts()).containsEntry("a", "text-a\n");
        isReadTruncated = key -> false;
        fixture.runRounds(archiver, BASE_ROUND_COUNT);
        assertThat(archiver.getStatus().problem()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest.json", "values/", "000000000002-"})
    void lostObjectCausesANewBaseCopyAndErasureEnds(String keyPart) throws Exception {
        fixture.runRounds(archiver, 1);
        fixture.store.objects().remove(findKey(keyPart.startsWith("0") ? Segment.createKeyPrefix(2) : keyPart));
        cluster.appendRecord(new LogRecord.Deletion("a"));

        fixture.runRounds(archiver, BASE_ROUND_COUNT);
        assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).isEqualTo(cluster.getTexts());
        fixture.runRounds(archiver, ERASURE_ROUND_COUNT);

        assertThat(fixture.listDecompressedObjects()).noneMatch(content -> content.contains("text-a"));
        assertThat(archiver.getStatus().problem()).isEmpty();
    }

    @Test
    void damagedBaseCopyDoesNotReplaceAnIntactOne() throws Exception {
        cluster.typeText("a", "1");
        fixture.runRounds(archiver, BASE_ROUND_COUNT);
        long targetMillis = cluster.millis();
        Catalog.Base newest = fixture.readCatalog()
                .groupBasesByShard()
                .getOrDefault(cluster.shards.indexOf(cluster.getShard("a")), List.of())
                .get(0);
        fixture.store.objects().put(findKey(newest.copy().files().get(0).key()), new byte[] {1});

        fixture.runRounds(archiver, (int) RETENTION.plusSeconds(20).dividedBy(ArchiveFixture.ROUND_INTERVAL));

        assertThat(fixture.restoreTexts(targetMillis + 20_000).texts()).isEqualTo(cluster.getTexts());
    }

    @Test
    void lockedVersionsAreReportedAndRetriedWhileArchivingContinues() throws Exception {
        isChangeRefused = key -> key.endsWith("?versionId");
        cluster.appendRecord(new LogRecord.Deletion("a"));
        fixture.runRounds(archiver, ERASURE_ROUND_COUNT);
        for (int round = 0; round < BASE_ROUND_COUNT; round++) {
            fixture.runRounds(archiver, 1);
            assertThat(archiver.getStatus().problem()).contains("Cannot delete", "Access Denied");
        }
        assertThat(archiver.getStatus().completeMillis()).isEqualTo(cluster.millis());

        isChangeRefused = key -> false;
        fixture.runRounds(archiver, BASE_ROUND_COUNT);

        assertThat(archiver.hasExpiryProblem()).isFalse();
        assertThat(fixture.listDecompressedObjects()).noneMatch(content -> content.contains("text-a"));
        assertThat(fixture.store.oldVersions()).hasSizeLessThanOrEqualTo(BASE_ROUND_COUNT);
    }

    @Test
    void undeletableObjectKeepsNoOther() throws Exception {
        isChangeRefused = findKey("manifest.sha256")::equals;
        cluster.appendRecord(new LogRecord.Deletion("a"));

        fixture.runRounds(archiver, ERASURE_ROUND_COUNT);

        assertThat(archiver.hasExpiryProblem()).isTrue();
        assertThat(fixture.listDecompressedObjects()).noneMatch(content -> content.contains("text-a"));
    }

    @ParameterizedTest
    @ValueSource(ints = {30, -30})
    void briefStepOfEveryClockErasesNothing(int offsetDays) throws Exception {
        long targetMillis = cluster.millis();
        cluster.typeText("a", "1");
        fixture.runRounds(archiver, BASE_ROUND_COUNT);
        clockOffset = Duration.ofDays(offsetDays);
        cluster.clockOffset = clockOffset;
        fixture.runRounds(archiver, BASE_ROUND_COUNT);
        clockOffset = Duration.ZERO;
        cluster.clockOffset = clockOffset;
        fixture.runRounds(archiver, BASE_ROUND_COUNT);

        assertThat(fixture.restoreTexts(targetMillis).texts()).containsEntry("a", "text-a\n");
    }

    @Test
    void archiverThatStartsDuringAForwardStepErasesNothing() throws Exception {
        long targetMillis = cluster.millis();
        cluster.typeText("a", "1");
        fixture.runRounds(archiver, BASE_ROUND_COUNT);
        cluster.clockOffset = Duration.ofDays(30);
        Archiver restarted =
                fixture.createArchiver(fixture.store, () -> cluster.instant().plus(cluster.clockOffset), () -> false);
        fixture.runRounds(restarted, BASE_ROUND_COUNT);
        cluster.clockOffset = Duration.ZERO;
        fixture.runRounds(restarted, BASE_ROUND_COUNT);

        assertThat(fixture.restoreTexts(targetMillis).texts()).containsEntry("a", "text-a\n");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2 * BASE_ROUND_COUNT})
    void timeAfterABriefForwardStepIsRefusedIfLaterRecordsPrecedeIt(int laterRoundCount) throws Exception {
        long beforeMillis = cluster.millis();
        typeDuringClockStep(Duration.ofSeconds(30));
        cluster.typeText("a", "2");
        long targetMillis = cluster.millis();
        fixture.runRounds(archiver, laterRoundCount);

        assertThatThrownBy(() -> fixture.restoreTexts(targetMillis))
                .hasMessageContaining("clocks may have stepped")
                .satisfies(failure -> assertThat(
                                ArchiveFixture.parseRestorableMillis(failure).orElseThrow())
                        .isBetween(beforeMillis, targetMillis - 2));
        assertThat(fixture.restoreTexts(beforeMillis).texts()).containsEntry("a", "text-a\n");
    }

    @Test
    void recordFromALongBackwardStepRefusesNoEarlierTime() throws Exception {
        long targetMillis = cluster.millis();
        cluster.typeText("a", "0");
        typeDuringClockStep(Duration.ofDays(-30));

        assertThat(fixture.restoreTexts(targetMillis).texts()).containsEntry("a", "text-a\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbyReplacesAnArchiverThatReachesLessOfTheCluster(boolean reachesSequencers) throws Exception {
        Archiver standby = fixture.createArchiver(fixture.store);
        runBoth(standby, 10);
        assertThat(List.of(archiver.isStandby(), standby.isStandby())).containsExactly(false, true);

        isCutOff = !reachesSequencers;
        archiver.setCoordinatorsReachable(false);
        cluster.typeText("a", "1");
        runBoth(standby, 3);

        assertThat(List.of(archiver.isStandby(), standby.isStandby())).containsExactly(true, false);
        assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).isEqualTo(cluster.getTexts());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateAnswerCausesATakeoverOnlyIfNoBytesArrive(boolean isReceiving) throws Exception {
        var isAnswerLate = new AtomicBoolean();
        List<Runnable> latePolls = new ArrayList<>();
        Archiver active = fixture.createArchiver(fixture.store, cluster, poll -> {
            if (isAnswerLate.get()) {
                latePolls.add(poll);
            } else {
                poll.run();
            }
        });
        fixture.runRounds(active, 5);
        archiver.archiveLog();
        assertThat(List.of(active.isStandby(), archiver.isStandby())).containsExactly(false, true);

        isAnswerLate.set(true);
        cluster.isReceivingLog = isReceiving;
        cluster.typeText("a", "1");
        for (int round = 0; round < 5; round++) {
            fixture.runRounds(active, 1);
            archiver.archiveLog();
        }

        assertThat(archiver.isStandby()).isEqualTo(isReceiving);
        latePolls.forEach(Runnable::run);
        fixture.runRounds(active, 1);
        assertThat(fixture.restoreTexts(RestorePlan.LATEST).texts()).isEqualTo(cluster.getTexts());
    }

    @Test
    void unservedShardCausesNoTakeover() throws Exception {
        Archiver standby = fixture.createArchiver(fixture.store);
        cluster.getShard("a").owner = "";

        for (int round = 0; round < 10; round++) {
            runBoth(standby, 1);
            assertThat(standby.isStandby()).isTrue();
        }
    }

    @Test
    void archiverWhoseWriteStallsYieldsBeforeItWritesTheHead() throws Exception {
        Archiver standby = fixture.createArchiver(fixture.store);
        cluster.typeText("a", "1");
        isChangeRefused = key -> {
            isChangeRefused = unused -> false;
            runRoundsUnchecked(standby, 4);
            return false;
        };

        archiver.archiveLog();
        standby.archiveLog();

        assertThat(List.of(archiver.isStandby(), standby.isStandby())).containsExactly(true, false);
    }

    @Test
    void newArchiverReadsTheEntriesOfADamagedLastSegmentAgain() throws Exception {
        cluster.typeText("a", "1");
        long targetMillis = cluster.millis();
        fixture.runRounds(archiver, 1);
        fixture.store.objects().put(findKey(Segment.createKeyPrefix(3)), new byte[0]);

        fixture.runRounds(fixture.createArchiver(fixture.store), 5);

        assertThat(fixture.restoreTexts(targetMillis).texts()).isEqualTo(cluster.getTexts());
    }

    @Test
    void lostSegmentStopsOnlyTheShardsThatItHeld() throws Exception {
        String otherId = List.of("b", "c", "d").stream()
                .filter(documentId -> !cluster.getShard(documentId).equals(cluster.getShard("a")))
                .findFirst()
                .orElseThrow();
        for (String documentId : List.of("a", otherId)) {
            cluster.typeText(documentId, "1");
            fixture.runRounds(archiver, 1);
        }
        fixture.store.objects().remove(findKey(Segment.createKeyPrefix(3)));

        assertThat(fixture.restoreTexts(RestorePlan.LATEST, true, document -> {})
                        .texts())
                .containsEntry("a", "text-a\n")
                .containsEntry(otherId, "1text-" + otherId + "\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierTimeIsRefusedIfALostSegmentHasADeletion(boolean isLastSegment) throws Exception {
        long targetMillis = cluster.millis();
        cluster.appendRecord(new LogRecord.Deletion("a"));
        fixture.runRounds(archiver, 1);
        if (!isLastSegment) {
            cluster.typeText("b", "1");
            fixture.runRounds(archiver, 1);
        }
        fixture.store.objects().put(findKey(Segment.createKeyPrefix(3)), new byte[0]);

        assertThatThrownBy(() -> fixture.restoreTexts(targetMillis))
                .hasMessageContainingAll("000000000003-", "may have deletions", "--allow-incomplete");
    }

    @Test
    void recordWithoutATimeRefusesOnlyTheTimesThatItMayPrecede() throws Exception {
        cluster.datesRecords = false;
        long beforeMillis = cluster.millis();
        cluster.annotateDocument("a", 1);
        long betweenMillis = cluster.millis();
        fixture.runRounds(archiver, 1);

        assertThatThrownBy(() -> fixture.restoreTexts(betweenMillis))
                .hasMessageContaining("document a has changed")
                .satisfies(failure -> assertThat(ArchiveFixture.parseRestorableMillis(failure))
                        .hasValue(beforeMillis));
        assertThat(fixture.restoreTexts(beforeMillis).annotations()).isEmpty();
        assertThat(fixture.restoreTexts(cluster.millis()).annotations()).containsKey("a/thread");
    }

    @Test
    void laterHoldReplacesALiftAndADeletionThatAForcedRecoveryHasDropped() throws Exception {
        List<Integer> recordCounts =
                cluster.shards.stream().map(shard -> shard.records.size()).toList();
        long beforeLiftMillis = cluster.millis();
        appendHold("a", 1, true);
        appendHold("a", 2, false);
        long afterLiftMillis = cluster.millis();
        cluster.appendRecord(new LogRecord.Deletion("b"));
        fixture.runRounds(archiver, 1);
        for (int index = 0; index < recordCounts.size(); index++) {
            FakeCluster.Shard shard = cluster.shards.get(index);
            shard.records.subList(recordCounts.get(index), shard.records.size()).clear();
            shard.payloads
                    .subList(recordCounts.get(index), shard.payloads.size())
                    .clear();
            cluster.forceRecovery(shard);
        }
        List.of("a", "b").forEach(documentId -> appendHold(documentId, 1, true));
        fixture.runRounds(archiver, 2);

        for (long targetMillis : List.of(beforeLiftMillis, afterLiftMillis)) {
            Map<String, Boolean> holdsById = new HashMap<>();
            fixture.restoreTexts(
                    targetMillis,
                    false,
                    document -> holdsById.put(
                            document.getDocumentId(), document.readHead().hold().isActive()));
            assertThat(holdsById).containsEntry("a", true).containsEntry("b", true);
        }
    }

    @Test
    void verificationIgnoresObjectsThatExpireMeanwhile() throws Exception {
        cluster.typeText("a", "1");
        fixture.runRounds(archiver, BASE_ROUND_COUNT);
        Catalog catalog = fixture.readCatalog();

        fixture.runRounds(archiver, ERASURE_ROUND_COUNT);

        assertThat(ArchiveVerifier.verifySource(catalog, fixture.tasks).problems())
                .isEmpty();
    }

    /** More rounds with an edit follow than a restore reads ahead. */
    private void typeDuringClockStep(Duration offset) throws InterruptedException {
        cluster.clockOffset = offset;
        for (int count = 0; count < 12; count++) {
            cluster.typeText("a", "1");
            archiver.archiveLog();
        }
        cluster.clockOffset = Duration.ZERO;
        fixture.runRounds(archiver, 1);
    }

    private void appendHold(String documentId, long revision, boolean isActive) {
        cluster.appendRecord(new LogRecord.Hold(
                documentId,
                new LegalHold(revision, isActive, "counsel", cluster.millis()),
                new RequestKey(0, cluster.millis())));
    }

    private void runBoth(Archiver standby, int roundCount) throws InterruptedException {
        for (int round = 0; round < roundCount; round++) {
            fixture.runRounds(archiver, 1);
            standby.archiveLog();
        }
    }

    private void runRoundsUnchecked(Archiver standby, int roundCount) {
        try {
            fixture.runRounds(standby, roundCount);
        } catch (InterruptedException exception) {
            throw new AssertionError(exception);
        }
    }

    private String findKey(String keyPart) {
        return fixture.store.objects().keySet().stream()
                .filter(key -> key.contains(keyPart))
                .findFirst()
                .orElseThrow();
    }
}
