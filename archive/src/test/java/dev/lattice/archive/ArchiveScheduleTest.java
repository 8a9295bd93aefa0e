package dev.lattice.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.archive.restore.ArchiveVerifier;
import dev.lattice.archive.restore.RestorePlan;
import dev.lattice.archive.write.Archiver;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.store.LogRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random schedules of edits and faults with two archivers. A restore must fail, or give a state that the cluster had. */
class ArchiveScheduleTest {
    private static final int STEP_COUNT = 250;
    private static final Duration RETENTION = Duration.ofSeconds(60);

    private final ArchiveFixture fixture = new ArchiveFixture(RETENTION, Duration.ofSeconds(20));
    private final FakeCluster cluster = fixture.cluster;
    private final Archiver[] archivers = new Archiver[2];
    private final List<Runnable> delayedChanges = new ArrayList<>();
    private Random random = new Random(0);
    private boolean hasFaults = true;
    private int pausedIndex = -1;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("lattice.archiveSeedCount", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyRestoreGivesAStateThatTheClusterHad(long seed) throws Exception {
        random = new Random(seed);
        cluster.maxPageEntryCount = 1 + random.nextInt(10);
        Arrays.setAll(archivers, this::createArchiver);
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
            if (step % 25 == 0) {
                checkRestore(RestorePlan.LATEST);
                checkRestore(cluster.millis() - random.nextLong(RETENTION.toMillis()));
            }
        }

        hasFaults = false;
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
    }

    private void runStep() throws InterruptedException {
        String documentId = "document-" + random.nextInt(12);
        FakeCluster.Shard shard = cluster.getShard(documentId);
        String text = cluster.getTexts().getOrDefault(documentId, "");
        int index = random.nextInt(archivers.length);
        int action = random.nextInt(100);
        cluster.advanceClock(Duration.ofMillis(random.nextInt(1000)));
        if (action < 45) {
            if (!text.equals(FakeCluster.DELETED)) {
                cluster.typeText(documentId, Character.toString('A' + random.nextInt(26)));
            }
        } else if (action < 47) {
            if (text.endsWith("\n")) {
                cluster.appendRecord(
                        random.nextBoolean()
                                ? new LogRecord.Deletion(documentId)
                                : new LogRecord.VersionName(documentId, 1, "name"));
            }
        } else if (action < 49) {
            cluster.revocations.add(new StoredRevocation("user", documentId, cluster.millis(), ""));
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
        } else if (index != pausedIndex) {
            if (action < 63 && pausedIndex < 0) {
                archivers[index] = createArchiver(index);
            } else if (action < 88) {
                archivers[index].archiveLog();
            } else {
                archivers[index].maintainBases();
            }
        }
    }

    private Archiver createArchiver(int index) {
        return fixture.createArchiver(fixture.store.withInterceptor(change -> {
            int fault = hasFaults ? random.nextInt(40) : -1;
            if (fault == 0 && pausedIndex < 0) {
                runWhilePaused(index);
            } else if (fault == 1 || fault == 2) {
                // A write that has timed out may take effect at any later time.
                delayedChanges.add(fault == 1 ? change : () -> {});
                throw new IOException("The write timed out");
            }
            change.run();
        }));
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

    private void checkRestore(long targetMillis) throws Exception {
        ArchiveFixture.Restored restored;
        try {
            restored = fixture.restoreTexts(targetMillis);
        } catch (IllegalArgumentException failure) {
            OptionalLong offeredMillis = ArchiveFixture.parseRestorableMillis(failure);
            if (offeredMillis.isPresent()) {
                assertTextsAtTime(fixture.restoreTexts(offeredMillis.getAsLong()));
            }
            return;
        }
        if (targetMillis != RestorePlan.LATEST) {
            assertThat(restored.completeMillis()).isEqualTo(targetMillis);
            assertTextsAtTime(restored);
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

    private void assertTextsAtTime(ArchiveFixture.Restored restored) {
        var expectedTexts = new TreeMap<>(
                cluster.textsByMillis.floorEntry(restored.completeMillis()).getValue());
        restored.texts().forEach((documentId, text) -> {
            if (text.equals(FakeCluster.DELETED)
                    && text.equals(cluster.getTexts().get(documentId))) {
                expectedTexts.put(documentId, text);
            }
        });
        assertThat(restored.texts()).isEqualTo(expectedTexts);
    }
}
