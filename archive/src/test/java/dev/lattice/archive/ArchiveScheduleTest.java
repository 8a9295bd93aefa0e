package dev.lattice.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.archive.format.ArchiveHead;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.restore.ArchiveVerifier;
import dev.lattice.archive.restore.RestorePlan;
import dev.lattice.archive.write.Archiver;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.store.LogRecord;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random schedules with two archivers, whose clocks step and whose store fails, truncates, delays and repeats every kind of call.
 *
 * <ul>
 *   <li>A restore fails, or gives the cluster's state at its time, also if its own reads have faults.
 *   <li>Unless the cluster has dropped entries before they were archived, each time within the retention is restorable.
 *   <li>A time that was restorable stays so for the retention.
 *   <li>After the faults, one archiver is active, and no version of any object has the text of a deleted document.
 * </ul>
 */
class ArchiveScheduleTest {
    private static final int STEP_COUNT = 400;
    private static final Duration RETENTION = Duration.ofSeconds(60);
    private static final Duration BASE_INTERVAL = Duration.ofSeconds(20);

    private final ArchiveFixture fixture = new ArchiveFixture(RETENTION, BASE_INTERVAL);
    private final FakeCluster cluster = fixture.cluster;
    private final Archiver[] archivers = new Archiver[2];
    private final long[] clockOffsetsMillis = new long[2];
    private final List<Runnable> delayedChanges = new ArrayList<>();
    private final NavigableSet<Long> restoredMillis = new TreeSet<>();
    private Random random = new Random(0);
    private boolean hasFaults = true;
    private boolean dropsEntries;
    private long earliestMillis = Long.MAX_VALUE;
    private int pausedIndex = -1;
    private int cutOffIndex = -1;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("lattice.archiveSeedCount", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyRestoreGivesTheStateThatTheClusterHad(long seed) throws Exception {
        runSchedule(seed);

        hasFaults = false;
        cutOffIndex = -1;
        cluster.silentNodeIds.clear();
        cluster.maxPageEntryCount = Integer.MAX_VALUE;
        fixture.runRounds(archivers[0], 6);
        delayedChanges.forEach(Runnable::run);
        ArchiveFixture.Restored restored = fixture.restoreTexts(RestorePlan.LATEST);
        assertThat(restored.texts()).isEqualTo(cluster.getTexts());
        assertThat(restored.revocations()).containsExactlyInAnyOrderElementsOf(cluster.revocations);
        assertThat(archivers[0].getStatus().completeMillis()).isEqualTo(cluster.millis());
        assertThat(ArchiveVerifier.verifySource(fixture.readCatalog(), fixture.tasks)
                        .documentCount())
                .isEqualTo(cluster.getTexts().size());
        checkRestorableTimes();

        for (long endMillis = cluster.millis()
                        + RETENTION.plus(BASE_INTERVAL.multipliedBy(3)).toMillis();
                cluster.millis() < endMillis; ) {
            fixture.runRounds(archivers[0], 1);
            fixture.runRounds(archivers[1], 1);
        }
        assertThat(archivers)
                .filteredOn(archiver -> !archiver.isStandby())
                .singleElement()
                .satisfies(active -> assertThat(active.getStatus().problem()).isEmpty());
        assertThat(ArchiveVerifier.verifySource(fixture.readCatalog(), fixture.tasks)
                        .problems())
                .isEmpty();
        String contents = String.join("", fixture.listDecompressedObjects());
        cluster.getTexts()
                .forEach((documentId, text) -> assertThat(contents.contains(createFirstText(documentId)))
                        .as(documentId)
                        .isEqualTo(!text.equals(FakeCluster.DELETED)));
        checkRestorableTimes();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void seedDeterminesTheSchedule(long seed) throws Exception {
        var repetition = new ArchiveScheduleTest();

        runSchedule(seed);
        repetition.runSchedule(seed);

        assertThat(repetition.fixture.store.objects()).containsExactlyEntriesOf(fixture.store.objects());
        assertThat(repetition.random.nextLong()).isEqualTo(random.nextLong());
    }

    private void runSchedule(long seed) throws Exception {
        random = new Random(new SplittableRandom(seed).nextLong());
        dropsEntries = seed % 2 == 0;
        cluster.maxPageEntryCount = 1 + random.nextInt(10);
        Arrays.setAll(archivers, this::createArchiver);
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
            if (step % 25 == 0) {
                checkRestore(RestorePlan.LATEST);
                checkRestore(cluster.millis() - random.nextLong(RETENTION.toMillis()));
                checkRestorableTimes();
            }
        }
    }

    private void runStep() throws InterruptedException {
        String documentId = "document-" + random.nextInt(12);
        FakeCluster.Shard shard = cluster.getShard(documentId);
        String text = cluster.getTexts().getOrDefault(documentId, "");
        int index = random.nextInt(archivers.length);
        int action = random.nextInt(130);
        cluster.advanceClock(Duration.ofMillis(random.nextInt(1000)));
        if (action < 35) {
            if (!text.equals(FakeCluster.DELETED)) {
                cluster.typeText(
                        documentId,
                        text.isEmpty() ? createFirstText(documentId) : Character.toString('A' + random.nextInt(26)));
            }
        } else if (action < 47) {
            if (text.endsWith("\n") && action == 35) {
                cluster.appendRecord(new LogRecord.Deletion(documentId));
            } else if (text.endsWith("\n")) {
                cluster.annotateDocument(documentId, random.nextInt(3));
            }
        } else if (action < 49) {
            cluster.revocations.add(new StoredRevocation("user", documentId, cluster.millis(), ""));
        } else if (action < 52 && !dropsEntries) {
            shard.copiedIndex = shard.records.size();
        } else if (action < 51) {
            shard.expiredIndex = shard.records.size();
        } else if (action < 52) {
            cluster.forceRecovery(shard);
        } else if (action < 55) {
            shard.owner = "node-" + random.nextInt(3);
        } else if (action < 58) {
            cluster.silentNodeIds.clear();
            cluster.silentNodeIds.add("node-" + random.nextInt(6));
        } else if (action < 61) {
            if (!delayedChanges.isEmpty()) {
                delayedChanges.remove(random.nextInt(delayedChanges.size())).run();
            }
        } else if (action < 64) {
            clockOffsetsMillis[index] = random.nextLong(-1, 2)
                    * (random.nextBoolean() ? 60_000 : Duration.ofDays(30).toMillis());
        } else if (action < 66) {
            cutOffIndex = random.nextInt(2 * archivers.length);
        } else if (index != pausedIndex) {
            if (action < 68 && pausedIndex < 0) {
                archivers[index] = createArchiver(index);
            } else if (action < 104) {
                archivers[index].archiveLog();
            } else if (action < 118) {
                archivers[index].maintainBases();
            } else {
                archivers[index].expireObjects();
            }
        }
    }

    private static String createFirstText(String documentId) {
        return "<text of " + documentId + ">";
    }

    private Archiver createArchiver(int index) {
        var interceptor = new MemoryStore.Interceptor() {
            private String faultyKey = "";
            private int remainingFaultCount;

            @Override
            public void runChange(String key, Runnable change) throws IOException {
                int fault = selectFault(index);
                // A request that has timed out, or that the client has repeated, may take effect at any later time.
                if (fault == 1 || fault == 2) {
                    delayedChanges.add(change);
                }
                if (fault == 1 || fault == 3) {
                    throw new IOException("The request timed out");
                }
                change.run();
            }

            @Override
            public double startRead(String key) throws IOException {
                int fault = selectFault(index);
                if (fault == 1) {
                    throw new IOException("The read timed out");
                }
                if (fault == 2 || fault == 3) {
                    faultyKey = key;
                    // Some faults outlast the retries, but none lasts for a listing of the log, which would look like
                    // its loss.
                    remainingFaultCount = key.endsWith("/log") || random.nextBoolean() ? 1 : 4;
                }
                return hasFaults && key.equals(faultyKey) && remainingFaultCount-- > 0 ? random.nextDouble(-1, 1) : 1;
            }
        };
        return fixture.createArchiver(
                fixture.store.withInterceptor(interceptor),
                () -> cluster.instant().plusMillis(clockOffsetsMillis[index]),
                () -> index == cutOffIndex);
    }

    /** Returns 1 to 3 for a fault, and may first run other steps. */
    private int selectFault(int index) {
        int fault = hasFaults ? random.nextInt(80) : -1;
        if (fault == 0 && pausedIndex < 0 && random.nextInt(4) == 0) {
            runWhilePaused(index);
        }
        return fault;
    }

    private void runWhilePaused(int index) {
        pausedIndex = index;
        try {
            for (int stepCount = random.nextInt(random.nextBoolean() ? 30 : 200); stepCount > 0; stepCount--) {
                runStep();
            }
        } catch (InterruptedException exception) {
            throw new AssertionError(exception);
        }
        pausedIndex = -1;
    }

    /** Restores with faults. Several threads read, so each fault depends only on its key and on the earlier reads of that. */
    private void checkRestore(long targetMillis) throws Exception {
        long faultSeed = random.nextLong();
        Map<String, SplittableRandom> randomsByKey = new ConcurrentHashMap<>();
        MemoryStore store = fixture.store.withInterceptor(new MemoryStore.Interceptor() {
            @Override
            public double startRead(String key) throws IOException {
                SplittableRandom keyRandom =
                        randomsByKey.computeIfAbsent(key, unused -> new SplittableRandom(faultSeed + key.hashCode()));
                int fault = keyRandom.nextInt(200);
                if (fault == 0) {
                    throw new IOException("The read of " + key + " timed out");
                }
                return fault < 10 ? keyRandom.nextDouble(-1, 1) : 1;
            }
        });
        ArchiveFixture.Restored restored;
        try {
            restored = fixture.restoreTexts(ArchiveFixture.readCatalog(store), targetMillis, false, document -> {});
        } catch (IllegalArgumentException | IOException failure) {
            assertThat(failure).hasMessageContaining("cluster-42");
            OptionalLong offeredMillis = ArchiveFixture.parseRestorableMillis(failure);
            if (offeredMillis.isPresent()) {
                assertThat(isRestorable(offeredMillis.getAsLong())).isTrue();
            }
            return;
        }
        if (targetMillis != RestorePlan.LATEST) {
            assertThat(restored.completeMillis()).isEqualTo(targetMillis);
            assertStateAtTime(restored);
            return;
        }
        Collection<Map<String, String>> laterStates = cluster.textsByMillis
                .tailMap(cluster.textsByMillis.floorKey(restored.completeMillis()), true)
                .values();
        for (String documentId : cluster.getTexts().keySet()) {
            assertThat(laterStates)
                    .map(texts -> texts.getOrDefault(documentId, ""))
                    .contains(restored.texts().getOrDefault(documentId, ""));
        }
    }

    /** Restores without faults, to the oldest time within the retention, to the time of a record, and to an earlier target. */
    private void checkRestorableTimes() throws Exception {
        Catalog catalog = fixture.readCatalog();
        earliestMillis = Math.min(
                earliestMillis,
                RestorePlan.findEarliestTime(catalog).map(Instant::toEpochMilli).orElse(Long.MAX_VALUE));
        long startMillis = Math.max(earliestMillis, cluster.millis() - RETENTION.toMillis());
        long endMillis = Optional.ofNullable(catalog.head())
                .map(ArchiveHead::completeMillis)
                .orElse(0L);
        if (startMillis > endMillis) {
            return;
        }
        for (long targetMillis : restoredMillis.subSet(startMillis, true, endMillis, true).stream()
                .limit(1)
                .toList()) {
            assertThat(isRestorable(targetMillis))
                    .as("targetMillis=%d, once restored", targetMillis)
                    .isTrue();
        }
        long recordMillis = cluster.textsByMillis.floorKey(random.nextLong(startMillis, endMillis + 1));
        for (long targetMillis : List.of(startMillis, Math.max(startMillis, recordMillis - random.nextInt(2)))) {
            if (isRestorable(targetMillis)) {
                restoredMillis.add(targetMillis);
            } else {
                assertThat(dropsEntries)
                        .as("targetMillis=%d is refused", targetMillis)
                        .isTrue();
            }
        }
    }

    /** Returns whether the archive has every record up to {@code targetMillis}, and then checks the state. */
    private boolean isRestorable(long targetMillis) throws Exception {
        Catalog catalog = fixture.readCatalog();
        boolean lacksLaterChanges;
        try (var plan = RestorePlan.createPlan(catalog, targetMillis, null, true, fixture.tasks)) {
            if (plan.countIncompleteShards() > 0) {
                return false;
            }
            lacksLaterChanges = plan.lacksLaterChanges();
        }
        assertThat(!lacksLaterChanges || dropsEntries).as("lacksLaterChanges").isTrue();
        ArchiveFixture.Restored restored = fixture.restoreTexts(targetMillis, lacksLaterChanges, document -> {});
        assertStateAtTime(restored);
        ArchiveHead head = catalog.head();
        if (head != null && !lacksLaterChanges) {
            cluster.textsByMillis.floorEntry(head.completeMillis()).getValue().forEach((documentId, text) -> {
                if (text.equals(FakeCluster.DELETED)) {
                    assertThat(restored.texts()).containsEntry(documentId, text);
                }
            });
        }
        return true;
    }

    private void assertStateAtTime(ArchiveFixture.Restored restored) {
        var expectedTexts = new TreeMap<>(
                cluster.textsByMillis.floorEntry(restored.completeMillis()).getValue());
        restored.texts().forEach((documentId, text) -> {
            if (text.equals(FakeCluster.DELETED)
                    && text.equals(cluster.getTexts().get(documentId))) {
                expectedTexts.put(documentId, text);
            }
        });
        assertThat(restored.texts()).isEqualTo(expectedTexts);
        var expectedAnnotations = new TreeMap<>(cluster.annotationsByMillis
                .floorEntry(restored.completeMillis())
                .getValue());
        expectedAnnotations
                .keySet()
                .removeIf(key -> FakeCluster.DELETED.equals(expectedTexts.get(key.substring(0, key.indexOf('/')))));
        assertThat(restored.annotations()).isEqualTo(expectedAnnotations);
    }
}
