package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.conflict.ConflictDetector.SegmentStart;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A detector is a function of its log, and each replay is bounded. See {@link ScheduleTest} for a longer search. */
class SegmentTest {
    private static final SegmentStart FIRST_START = SegmentStart.decode(new byte[0]);

    /** A schedule has about 12 entries. */
    private static final DetectorLimits SHORT_SEGMENTS = new DetectorLimits(100_000, 128, 192 << 20, 3, 5);

    /** Replays of more than a few entries fail. */
    private static final DetectorLimits SHORT_REPLAYS = new DetectorLimits(100_000, 128, 8000, 3, 5);

    @Test
    void givesEqualResultsAfterRandomRoundsReleasesFailoversAndMarkEdits() {
        ScheduleTest.listSeeds().forEach(seed -> {
            var schedule = new Schedule(seed);
            schedule.runSchedule();
            compareDetectors(schedule.owner.log, seed % 3 == 0 ? SHORT_REPLAYS : SHORT_SEGMENTS, seed, 3);
        });
    }

    @Test
    void givesEqualResultsInBusyRooms() {
        compareDetectors(Room.createLog(20, 1200, 60, 3), DetectorLimits.DEFAULT, 1, 100);
        compareDetectors(Room.createLaggingLog(2, 12, 1200, 200), DetectorLimits.DEFAULT, 2, 100);
    }

    @Test
    void marksEveryFaultOfEveryVersionInShortSegments() {
        ScheduleTest.listSeeds().forEach(seed -> {
            var schedule = new Schedule(seed);
            SimulatedOwner owner = schedule.owner;
            owner.detector = new ConflictDetector(FIRST_START, SHORT_SEGMENTS);
            owner.detector.advanceTo(owner.log, 1);
            owner.onEntry =
                    entry -> assertThat(owner.oracle.listMisses(owner.getHead(), owner.detector.listConflicts()))
                            .as("seed=%d seq=%d", seed, entry.seq())
                            .isEmpty();
            schedule.runSchedule();
        });
    }

    @Test
    void marksALateEditOnceItsReplayExceedsTheByteLimit() {
        String text = "word ".repeat(70_000);
        var log = new MemoryLog("Title " + text + "\n");
        for (int count = 0; count < 1000; count++) {
            log.appendEdit(
                    "alice",
                    Delta.builder().retain(6).insert(text).delete(text.length()).build(),
                    null);
        }
        ConflictDetector detector = ConflictDetector.create(log, log.getHeadSeq());
        for (int count = 0; count < 20; count++) {
            log.appendEdit("bob", Delta.insertAt(3 + count, "x"), Declaration.createPlain(1, 1, null));
        }

        detector.advanceTo(log, log.getHeadSeq());

        assertThat(detector.listConflicts())
                .singleElement()
                .extracting(OpenConflict::start)
                .isEqualTo(0);
        assertThat(detector.estimateHeapBytes()).isLessThan(4 << 20);
        assertThat(log.visitedCount).as("the entries of one failed replay").isLessThan(150);
    }

    @Test
    void replaysNoEntryBeforeTheVersionOfAnEditThatIsTwoBehind() {
        MemoryLog log = createReplacementLog(200);
        ConflictDetector detector = ConflictDetector.create(log, log.getHeadSeq());
        long screenSeq = log.getHeadSeq() - 2;
        log.appendEdit("bob", Delta.insertAt(1, "x"), Declaration.createPlain(screenSeq, screenSeq, null));

        detector.advanceTo(log, log.getHeadSeq());

        assertThat(detector.listConflicts()).isEmpty();
        assertThat(log.visitedCount).isLessThanOrEqualTo(5);
    }

    @Test
    void stopsAtTheWorkLimitOfACallAndNamesTheAuthorOfTheLateEdit() {
        MemoryLog log = createReplacementLog(20);
        ConflictDetector detector = ConflictDetector.create(log, log.getHeadSeq());
        log.appendEdit("bob", Delta.insertAt(1, "x"), Declaration.createPlain(1, 1, null));

        assertThatThrownBy(() -> detector.advanceTo(log, log.getHeadSeq(), 100_000))
                .isInstanceOfSatisfying(
                        WorkLimitException.class,
                        exception -> assertThat(exception.getUser()).isEqualTo("bob"));

        assertThat(detector.getWorkCount()).isLessThan(200_000);
        detector.advanceTo(log, log.getHeadSeq());
        assertThat(detector.listConflicts()).isEmpty();
    }

    @Test
    void marksDisputedTextThatReturnsFromBeyondTheByteLimit() {
        var log = new MemoryLog("Pay 250 now\n");
        var detector = new ConflictDetector(FIRST_START, SHORT_REPLAYS);
        detector.advanceTo(log, 1);
        detector.addMark(log, new Conflict(7, 1, 4, 7, List.of("alice"), List.of()), Set.of());
        log.appendEdit("alice", Delta.deleteAt(4, 4), Declaration.createPlain(1, 1, null));
        for (int count = 0; count < 50; count++) {
            log.appendEdit("alice", Delta.insertAt(7, "!"), null);
        }
        var source = new Source(0, false, Address.inVersion(1, 4, 4));
        long seq = log.getHeadSeq();
        log.appendEdit(
                "alice",
                Delta.insertAt(0, "250 "),
                Declaration.createPlain(seq, seq, null).withReferences(References.fromSources(List.of(source))));

        detector.advanceTo(log, log.getHeadSeq());

        assertThat(MemoryLog.formatConflicts(log.getText(), detector.listConflicts()))
                .startsWith("[250");
    }

    @Test
    void replaysNothingForTheBackspaceAndTheKeyOfADisputedSurrogatePair() {
        var log = new MemoryLog("Pay \uD842\uDFB7 now\n");
        ConflictDetector detector = ConflictDetector.create(log, 1);
        detector.addMark(log, new Conflict(7, 1, 4, 6, List.of("alice"), List.of()), Set.of());
        for (Delta delta :
                List.of(Delta.deleteAt(4, 2), Delta.insertAt(4, "\uD842\uDFB7"), Delta.insertAt(4, "a word"))) {
            for (int count = 0; count < 1500; count++) {
                log.appendEdit("alice", Delta.insertAt(log.getLength() - 1, "!"), null);
            }
            detector.advanceTo(log, log.getHeadSeq());
            log.appendEdit("alice", delta, null);
            log.visitedCount = 0;

            detector.advanceTo(log, log.getHeadSeq());

            assertThat(log.visitedCount).isOne();
        }
    }

    /** Each entry replaces one word in 1,000 positions. */
    private static MemoryLog createReplacementLog(int entryCount) {
        var log = new MemoryLog("Title of " + "the buyer ".repeat(1000) + "\n");
        for (int count = 0; count < entryCount; count++) {
            DeltaBuilder delta = Delta.builder().retain(8);
            for (int index = 0; index < 1000; index++) {
                delta.retain(5).insert(count % 2 == 0 ? "Payer" : "buyer").delete(5);
            }
            log.appendEdit("alice", delta.build(), null);
        }
        return log;
    }

    /** One detector lists every version. The other has rounds of about {@code roundLength} entries, and is often discarded. */
    private static void compareDetectors(MemoryLog log, DetectorLimits limits, long seed, int roundLength) {
        var random = new SplittableRandom(seed);
        var running = new ConflictDetector(FIRST_START, limits);
        var discarded = new ConflictDetector(FIRST_START, limits);
        for (long seq = 2; seq <= log.getHeadSeq(); seq++) {
            running.advanceTo(log, seq);
            List<OpenConflict> conflicts = running.listConflicts();
            if (random.nextInt(roundLength) > 0 && seq < log.getHeadSeq()) {
                continue;
            }
            int fault = random.nextInt(4);
            if (fault == 0) {
                discarded.releaseWindow();
            } else if (fault == 1) {
                discarded = new ConflictDetector(
                        SegmentStart.decode(discarded.getSegmentStart().checkpoint()), limits);
            } else if (fault == 2) {
                try {
                    discarded.advanceTo(log, seq, random.nextInt(200 * roundLength));
                } catch (WorkLimitException exception) {
                    assertThat(discarded.hasWindow()).isFalse();
                }
            }
            discarded.advanceTo(log, seq);
            assertThat(describeState(discarded)).as("seed=%d seq=%d", seed, seq).isEqualTo(describeState(running));
            int request = random.nextInt(20);
            int index = random.nextInt(log.readContent(seq - 1).getLength());
            for (ConflictDetector detector : List.of(running, discarded)) {
                if (request == 0 && !conflicts.isEmpty()) {
                    detector.dismissConflict(conflicts.get(0).id(), seq);
                    detector.endSegment();
                } else if (request == 1) {
                    detector.addMark(
                            log, new Conflict(seq, seq - 1, index, index + 1, List.of("x"), List.of()), Set.of());
                    detector.endSegment();
                }
            }
        }
    }

    private static List<Object> describeState(ConflictDetector detector) {
        List<String> conflicts = detector.listConflicts().stream()
                .map(conflict -> "%d [%d, %d) %s %s %s"
                        .formatted(
                                conflict.id(),
                                conflict.start(),
                                conflict.end(),
                                conflict.users(),
                                new TreeMap<>(conflict.editSeqsByUser()),
                                conflict.wordings().stream()
                                        .map(wording -> wording.user()
                                                + Arrays.toString(wording.content())
                                                + new TreeSet<>(wording.readers()))
                                        .toList()))
                .toList();
        return List.of(conflicts, Arrays.toString(detector.getSegmentStart().checkpoint()));
    }
}
