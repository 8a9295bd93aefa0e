package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.conflict.SafetyOracle.Fault;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Set {@code lattice.scheduleCount} and {@code lattice.firstSeed} for a longer search. */
class ScheduleTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("lattice.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("lattice.scheduleCount", 400))
                .parallel();
    }

    @Test
    void marksEveryFaultOfEveryVersion() {
        listSeeds().forEach(seed -> runChecked(new Schedule(seed), seed, () -> {}));
    }

    /** These found text that counted as seen once it was deleted again, and faults of unchecked, composed, equal and undone changes. */
    @Test
    void marksEveryFaultOfSchedulesThatOnceHadAMiss() {
        LongStream.of(
                        10237, 10015652, 10013644, 10104468, 10136276, 20030268, 20123592, 10084900, 10130061, 20011181,
                        20076361, 20121215, 30036729)
                .forEach(seed -> runChecked(new Schedule(seed), seed, () -> {}));
    }

    @Test
    @ExpectedToFail(
            value = "The merged word stays unmarked; see journal/id-links.md",
            withExceptions = AssertionError.class)
    void marksAKeyBesideADeletionThatIsPartlyRestored() {
        runChecked(new Schedule(1531009068), 1531009068, () -> {});
    }

    @Test
    @ExpectedToFail(
            value = "The merged word stays unmarked; see journal/id-links.md",
            withExceptions = AssertionError.class)
    void marksALineJoinAfterTwoMoves() {
        runChecked(new Schedule(1532012101), 1532012101, () -> {});
    }

    @Test
    @ExpectedToFail(
            value = "The merged word stays unmarked; see journal/id-links.md",
            withExceptions = AssertionError.class)
    void marksAnEditOfTwoChangesBesideADeletion() {
        runChecked(new Schedule(1532036859), 1532036859, () -> {});
    }

    @Test
    void marksEveryFaultIfNewOwnersContinueFromCheckpoints() {
        listSeeds().forEach(seed -> {
            var schedule = new Schedule(seed);
            var random = new SplittableRandom(seed);
            runChecked(schedule, seed, () -> {
                if (random.nextInt(3) == 0) {
                    SimulatedOwner owner = schedule.owner;
                    List<String> expected = describeConflicts(owner.detector);
                    Checkpoint checkpoint = Checkpoint.decode(Detectors.exportCheckpoint(owner.detector));
                    // Without a margin, the window starts within these short logs.
                    owner.detector = Detectors.createDetector(
                            owner.log, checkpoint, checkpoint.seq(), DetectorLimits.DEFAULT.maxReplayCount(), 0);
                    assertThat(describeConflicts(owner.detector))
                            .as("seed=%d", seed)
                            .isEqualTo(expected);
                }
            });
        });
    }

    @Test
    void findsTheSameConflictsInOneBatch() {
        listSeeds().forEach(seed -> {
            var schedule = new Schedule(seed);
            schedule.runSchedule();
            MemoryLog log = schedule.owner.log;
            ConflictDetector detector = ConflictDetector.create(log, 1);
            detector.advanceTo(log, log.getHeadSeq());

            assertThat(describeConflicts(detector))
                    .as("seed=%d", seed)
                    .isEqualTo(describeConflicts(schedule.owner.detector));
        });
    }

    @Test
    void findsAFaultInThreeOfFourConflicts() {
        List<Boolean> results = listSeeds()
                .mapToObj(Schedule::new)
                .flatMap(schedule -> {
                    schedule.runSchedule();
                    List<Tagged> head = schedule.owner.getHead();
                    List<Fault> faults = schedule.owner.oracle.listFaults(head);
                    return schedule.owner.detector.listConflicts().stream()
                            .map(conflict -> faults.stream()
                                    .anyMatch(fault -> Schedule.coversFault(Tagged.joinValues(head), conflict, fault)));
                })
                .toList();

        assertThat(results).hasSizeGreaterThan(200);
        assertThat(results.stream().filter(hasFault -> !hasFault).count()).isLessThan(results.size() / 4);
    }

    @Test
    void offersOfflineUsersOnlyWordingsThatTheyHadOnTheirScreens() {
        long wordingCount = listSeeds()
                .map(seed -> {
                    var schedule = new Schedule(seed);
                    if (schedule.profile != Schedule.Profile.OFFLINE) {
                        return 0;
                    }
                    schedule.runSchedule();
                    long count = 0;
                    for (OpenConflict conflict : schedule.owner.detector.listConflicts()) {
                        for (OpenConflict.Wording wording : conflict.wordings()) {
                            SimulatedEditor author =
                                    schedule.editors.get(wording.user().charAt(0) - 'A');
                            assertThat(author.screens)
                                    .as("seed=%d", seed)
                                    .anyMatch(screen -> screen.contains(Schedule.readText(wording)));
                            count++;
                        }
                    }
                    return count;
                })
                .sum();

        assertThat(wordingCount).isGreaterThan(30);
    }

    private static void runChecked(Schedule schedule, long seed, Runnable afterEntry) {
        SimulatedOwner owner = schedule.owner;
        owner.onEntry = entry -> {
            assertThat(owner.oracle.listMisses(owner.getHead(), owner.detector.listConflicts()))
                    .as(() -> "seed=%d seq=%d text=%s".formatted(seed, entry.seq(), owner.formatConflicts()))
                    .isEmpty();
            afterEntry.run();
        };
        schedule.runSchedule();
    }

    static List<String> describeConflicts(ConflictDetector detector) {
        return detector.listConflicts().stream()
                .map(conflict -> "%d [%d, %d) %s %s"
                        .formatted(
                                conflict.id(),
                                conflict.start(),
                                conflict.end(),
                                conflict.users(),
                                conflict.wordings().stream()
                                        .map(Schedule::readText)
                                        .toList()))
                .toList();
    }
}
