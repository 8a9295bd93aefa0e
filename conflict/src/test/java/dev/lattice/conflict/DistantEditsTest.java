package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.conflict.EditChecker.Mode;
import dev.lattice.conflict.Passages.DisputedRun;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A checker that reads every edit on its author's screen is the oracle. */
class DistantEditsTest {
    @Test
    void findsTheSameDisputesInARoomWithLessWork() {
        MemoryLog log = Room.createLog(20, 20_000, 6);

        List<EditChecker> checkers = checkTwice(log);

        assertThat(checkers.get(0).disputes.isEmpty()).isFalse();
        assertThat(checkers.get(0).window.work.getUnitCount())
                .isLessThan(3 * checkers.get(1).window.work.getUnitCount() / 4);
    }

    @Test
    void findsTheSameDisputesAmongEditsThatAreComposedAcrossJumps() {
        long composedCount = 0;
        for (long seed = 0; seed < 6; seed++) {
            Window window =
                    checkTwice(Room.createLaggingLog(seed, 12, 8000, 10)).get(0).window;
            composedCount += IntStream.rangeClosed(2, (int) window.getHeadSeq())
                    .mapToObj(window::getEdit)
                    .filter(edit ->
                            edit.isDistant && ChangeSpan.listSpans(edit.delta).size() > 1)
                    .count();
        }

        assertThat(composedCount).isGreaterThan(10);
    }

    @Test
    void findsTheSameDisputesInSchedulesWithDistantLines() {
        long distantCount = ScheduleTest.listSeeds()
                .map(seed -> {
                    var schedule = new Schedule(seed, 40);
                    schedule.runSchedule();
                    Window window = checkTwice(schedule.owner.log).get(0).window;
                    return IntStream.rangeClosed(2, (int) window.getHeadSeq())
                            .mapToObj(window::getEdit)
                            .filter(edit -> edit.isDistant && edit.action != null && edit.action.hasMissed(edit.seq))
                            .count();
                })
                .sum();

        assertThat(distantCount).isGreaterThan(400);
    }

    private static List<EditChecker> checkTwice(MemoryLog log) {
        List<EditChecker> checkers = List.of(createChecker(log, true), createChecker(log, false));
        log.visitEdits(1, log.getHeadSeq(), edit -> {
            checkers.forEach(checker -> checker.applyEdit(edit, Mode.CHECK));
            assertThat(describeDisputes(checkers.get(0)))
                    .as(() -> "seq=%d of text=%s"
                            .formatted(edit.seq(), log.readContent(1).getText(0, 40)))
                    .isEqualTo(describeDisputes(checkers.get(1)));
            return true;
        });
        return checkers;
    }

    private static EditChecker createChecker(MemoryLog log, boolean skipsDistantEdits) {
        var checker = new EditChecker(new Window(1, log.readContent(1), new WorkCounter()));
        checker.skipsDistantEdits = skipsDistantEdits;
        return checker;
    }

    /** Costs the checker no work. */
    private static List<String> describeDisputes(EditChecker checker) {
        long unitCount = checker.window.work.getUnitCount();
        List<DisputedRun> runs = Passages.listRuns(checker.disputes, checker.window.getHead(), 0, Integer.MAX_VALUE);
        checker.window.work.addUnits(unitCount - checker.window.work.getUnitCount());
        return runs.stream()
                .map(run -> "[%d, %d) faults=%d label=%d parties=%s"
                        .formatted(
                                run.index(),
                                run.getEnd(),
                                run.dispute().faults(),
                                run.startId() + run.dispute().labelOffset(),
                                run.dispute().parties().stream()
                                        .map(Party::editSeq)
                                        .toList()))
                .toList();
    }
}
