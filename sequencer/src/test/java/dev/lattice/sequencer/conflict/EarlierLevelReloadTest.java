package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.store.StoredMark;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mark is stored after the deletion of its clause, and loaded after an unrelated insert with its text. */
class EarlierLevelReloadTest {
    @Test
    void leavesAnUnrelatedInsertUnmarkedAtLevel4() {
        assertThat(isOpenAfterReload(UnaryOperator.identity())).isFalse();
    }

    @Test
    @ExpectedToFail(value = "The form of level 3 lacks the deleted context", withExceptions = AssertionError.class)
    void leavesAnUnrelatedInsertUnmarkedAtLevel3() {
        assertThat(isOpenAfterReload(StoredMark::withoutDetails)).isFalse();
    }

    private static boolean isOpenAfterReload(UnaryOperator<StoredMark> toStoredForm) {
        String rest = " within ten days of delivery.\nEnd\n";
        var scenario = BatchScenario.mergeEdits("The Buyer pays [250>300]" + rest, "The Buyer pays [250>500]" + rest);
        StoredMark mark = scenario.findMarks().get(0);
        scenario.logRemoteEdit(
                "carol", BatchScenario.parseEdit("[The Buyer pays 300500 within ten days of delivery.>]"));
        StoredMark stored = toStoredForm.apply(MarkTable.advanceMark(scenario.createReader(), mark, 4));
        scenario.logRemoteEdit("carol", BatchScenario.parseEdit("\nEnd[>: see order 300500, annex B.]"));

        return MarkTable.advanceMark(scenario.createReader(), stored, 5).isOpen();
    }
}
