package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.codec.DeclarationCodec;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Costs are counted in work units and in entries read, so no result depends on the machine. */
class DetectorLimitsTest {
    @Test
    void checksACrowdedRoomAtACostThatDoesNotGrow() {
        MemoryLog log = Room.createLog(100, 1200, 8);
        ConflictDetector detector = ConflictDetector.create(log, 1);
        long partCount = log.getHeadSeq() / 4;
        long[] workCounts = new long[5];
        for (int part = 1; part <= 4; part++) {
            detector.advanceTo(log, part * partCount);
            workCounts[part] = detector.getWorkCount();
        }

        assertThat(detector.listConflicts()).isNotEmpty();
        assertThat(workCounts[4] - workCounts[3])
                .isLessThan(3 * (workCounts[2] - workCounts[1]) / 2)
                .isLessThan(2000 * partCount);
        assertThat(Detectors.exportCheckpoint(detector).length).isLessThan(200_000);
    }

    @Test
    void movesMillionsOfCharactersWithoutWorkForEach() {
        int length = 4_000_000;
        var log = new MemoryLog("Title\n" + "not ".repeat(length / 4 - 1) + "due\nEnd\n");
        String moved = log.getText().substring(6, 6 + length);
        log.appendEdit("alice", Delta.deleteAt(6, length), Declaration.createPlain(1, 1, null));
        var source = new Source(0, false, Address.inVersion(1, 6, length));
        log.appendEdit(
                "alice",
                Delta.insertAt(0, moved),
                Declaration.createPlain(2, 1, null).withReferences(References.fromSources(List.of(source))));
        log.appendEdit("bob", Delta.EMPTY, Declaration.createPlain(1, 1, OutlineCodec.encode(Delta.deleteAt(1006, 4))));
        ConflictDetector detector = ConflictDetector.create(log, 1);

        detector.advanceTo(log, 4);

        assertThat(detector.listConflicts())
                .singleElement()
                .extracting(OpenConflict::start, OpenConflict::end)
                .containsExactly(1000, 1004);
        assertThat(detector.getWorkCount()).isLessThan(length / 20);
    }

    @Test
    void stopsResolvingADeclarationThatNamesAFragmentedDocumentThousandsOfTimes() {
        MemoryLog log = createTypedLog(4000);
        long seq = log.getHeadSeq();
        List<Declaration.Range> ranges =
                Collections.nCopies(DeclarationCodec.MAX_LIST_SIZE, new Declaration.Range(0, log.getLength()));
        var references = new References(List.of(), List.of(), List.of(), null, List.of(), ranges);
        log.appendEdit("bob", Delta.EMPTY, Declaration.createPlain(seq, 1, null).withReferences(references));
        ConflictDetector detector = ConflictDetector.create(log, seq);

        detector.advanceTo(log, seq + 1);

        assertThat(detector.listConflicts()).isNotEmpty();
        assertThat(detector.getWorkCount()).isLessThan(35_000_000);
    }

    @Test
    void checksADeletionOfEverythingAgainstManyKeysInLinearWork() {
        assertThat(countWorkOfLateDeletion(8000)).isLessThan(12 * countWorkOfLateDeletion(800));
    }

    @Test
    void marksAnEditThatIsOlderThanTheReplayLimitWithoutReadingThatFar() {
        MemoryLog log = createTypedLog(1000);
        var detector = Detectors.createDetector(log, Checkpoint.createEmpty(1001), 1001, 100, 0);
        log.appendEdit("bob", Delta.insertAt(0, "Old "), Declaration.createPlain(1, 1, null));

        detector.advanceTo(log, 1002);

        assertThat(detector.listConflicts())
                .singleElement()
                .extracting(OpenConflict::start)
                .isEqualTo(0);
        assertThat(log.visitedCount).isEqualTo(1);
    }

    @Test
    void replaysAtMostThriceTheLogForEditsThatNameEverOlderVersions() {
        MemoryLog log = createTypedLog(4000);
        ConflictDetector detector = ConflictDetector.create(log, log.getHeadSeq());
        for (long seenSeq = 3990; seenSeq > 0; seenSeq -= 10) {
            log.appendEdit("bob", Delta.EMPTY, Declaration.createPlain(log.getHeadSeq(), seenSeq, null));
            detector.advanceTo(log, log.getHeadSeq());
        }

        assertThat(log.visitedCount).isLessThan(3 * log.getHeadSeq());
    }

    @Test
    void dropsItsWindowAsTheLogGrowsAndKeepsItsConflicts() {
        var log = new MemoryLog("Pay 250 now\n");
        ConflictDetector detector = ConflictDetector.create(log, 1);
        detector.addMark(log, new Conflict(7, 1, 4, 7, List.of("alice"), List.of()), Set.of());
        String text = "word ".repeat(200_000);
        for (int count = 0; count < 60; count++) {
            log.appendEdit(
                    "alice",
                    Delta.insertAt(8, text),
                    Declaration.createPlain(log.getHeadSeq(), log.getHeadSeq(), null));
            log.appendEdit(
                    "alice",
                    Delta.deleteAt(8, text.length()),
                    Declaration.createPlain(log.getHeadSeq(), log.getHeadSeq(), null));
            detector.advanceTo(log, log.getHeadSeq());
            assertThat(detector.estimateHeapBytes()).isLessThan(80 << 20);
        }

        assertThat(ScheduleTest.describeConflicts(detector)).containsExactly("7 [4, 7) [alice] []");
    }

    @Test
    void countsTheImagesOfItsWindow() {
        var log = new MemoryLog("Plan\n");
        ConflictDetector detector = ConflictDetector.create(log, 1);
        String image = "data:image/png;base64," + "QUJD".repeat(250_000);
        Delta insert =
                Delta.builder().insert("\uFFFC", Attributes.of("image", image)).build();

        log.appendEdit("alice", insert, Declaration.createPlain(1, 1, null));
        detector.advanceTo(log, 2);

        assertThat(detector.estimateHeapBytes()).isGreaterThan(image.length());
    }

    @Test
    void countsTheRunsOfDeletedText() {
        int runCount = 20_000;
        var log = new MemoryLog("ab".repeat(runCount / 2) + "\n");
        DeltaBuilder formats = Delta.builder();
        for (int index = 0; index < runCount / 2; index++) {
            formats.retain(1).retain(1, Attributes.of("bold", true));
        }
        log.appendEdit("alice", formats.build(), Declaration.createPlain(1, 1, null));
        ConflictDetector detector = ConflictDetector.create(log, 2);

        log.appendEdit("alice", Delta.deleteAt(0, runCount), Declaration.createPlain(2, 2, null));
        detector.advanceTo(log, 3);

        assertThat(detector.estimateHeapBytes()).isGreaterThan(90L * runCount);
    }

    @Test
    void endsTheSegmentsOfABusyRoomWithoutADifferenceAndReadsEachEntryAtMostTwice() {
        MemoryLog log = Room.createLog(8, 3000, 100, 3);
        ConflictDetector segmented = ConflictDetector.create(log, 1);
        var whole = new ConflictDetector(
                segmented.getSegmentStart(), new DetectorLimits(100_000, 128, 192 << 20, 32_768, 32_768));
        long visitedCount = 0;
        for (long seq = 21; seq <= log.getHeadSeq(); seq += 20) {
            whole.advanceTo(log, seq);
            log.visitedCount = 0;

            segmented.advanceTo(log, seq);

            visitedCount += log.visitedCount;
            assertThat(segmented.listConflicts())
                    .extracting(conflict -> List.of(conflict.id(), conflict.start(), conflict.end()))
                    .isEqualTo(whole.listConflicts().stream()
                            .map(conflict -> List.of(conflict.id(), conflict.start(), conflict.end()))
                            .toList());
        }

        assertThat(whole.listConflicts()).isNotEmpty();
        assertThat(visitedCount).isLessThan(2 * log.getHeadSeq());
        assertThat(segmented.estimateHeapBytes()).isLessThan(whole.estimateHeapBytes() / 2);
    }

    @Test
    void joinsTheNearestConflictsBeyondTheLimitAndRestoresThemWithoutAReplay() {
        int markCount = 3000;
        var log = new MemoryLog("due and ".repeat(markCount) + "\n");
        ConflictDetector detector = ConflictDetector.create(log, 1);
        for (int index = 0; index < markCount; index++) {
            detector.addMark(
                    log,
                    new Conflict(10L * (index + 1), 1, 8 * index, 8 * index + 3, List.of("alice"), List.of()),
                    Set.of());
        }

        ConflictDetector restored = ConflictDetector.restore(log, Detectors.exportCheckpoint(detector));

        List<OpenConflict> conflicts = restored.listConflicts();
        assertThat(conflicts).hasSize(Passages.MAX_PASSAGE_COUNT);
        assertThat(MemoryLog.formatConflicts(log.getText(), conflicts).replaceAll("\\[.*?]", ""))
                .doesNotContain("due");
        assertThat(ScheduleTest.describeConflicts(restored)).isEqualTo(ScheduleTest.describeConflicts(detector));
        assertThat(log.visitedCount).isZero();
    }

    private static long countWorkOfLateDeletion(int keyCount) {
        MemoryLog log = createTypedLog(keyCount);
        int length = log.readContent(1).getLength() - 1;
        Delta outline = Delta.deleteAt(0, length);
        Delta delta = outline;
        for (long seq = 2; seq <= log.getHeadSeq(); seq++) {
            delta = log.getEdit(seq).delta().transformSubmitted(delta, false);
        }
        log.appendEdit("bob", delta, Declaration.createPlain(1, 1, OutlineCodec.encode(outline)));
        ConflictDetector detector = ConflictDetector.create(log, 1);
        detector.advanceTo(log, log.getHeadSeq());
        assertThat(detector.listConflicts()).isNotEmpty();
        return detector.getWorkCount();
    }

    private static MemoryLog createTypedLog(int keyCount) {
        var random = new SplittableRandom(1);
        var log = new MemoryLog(Schedule.drawText(random, keyCount / 10, 20));
        for (int count = 0; count < keyCount; count++) {
            log.appendEdit("alice", Delta.insertAt(1 + random.nextInt(log.getLength() - 1), "x"), null);
        }
        return log;
    }
}
