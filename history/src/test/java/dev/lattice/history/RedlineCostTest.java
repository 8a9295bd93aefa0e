package dev.lattice.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.history.Passage;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.MemoryBudget;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Short logs whose redlines need much time or memory, against limits of 10 million units and 20 MB. */
class RedlineCostTest {
    private static void computeRedline(Draft draft) {
        computeRedline(draft, 1);
    }

    private static List<Passage> computeRedline(Draft draft, long fromSeq) {
        var meter = new CostMeter(new MemoryBudget(64 << 20).startJob("reader", 0), 10_000_000);
        var comparison = new VersionComparison(draft.history.createReader(), fromSeq, draft.history.getSeq(), meter);
        return Passage.decodeAll(RedlineWriter.encodePassages(comparison, 1).orElseThrow());
    }

    private static void assertExceedsLimit(Draft draft, String limitName) {
        assertThatThrownBy(() -> computeRedline(draft))
                .isInstanceOf(CostMeter.TooCostlyException.class)
                .hasMessageStartingWith(limitName);
    }

    private static Draft createFragmentedDraft(int insertCount) {
        DeltaBuilder edit = Delta.builder();
        IntStream.range(0, insertCount).forEach(index -> edit.retain(1).insert(" "));
        return new Draft("a".repeat(insertCount) + "¶").applyEdit("a", edit.build());
    }

    @Test
    void chargesMemoryOfSeparateChanges() {
        assertExceedsLimit(createFragmentedDraft(100_000), "byteCount");
    }

    @Test
    void chargesEachSpanThatFormatEditCovers() {
        Draft draft = createFragmentedDraft(5000);
        computeRedline(draft);
        for (int count = 0; count < 100; count++) {
            draft.formatRange("b", 0, 10_000, "bold", count % 2 == 0 ? true : null);
        }

        assertExceedsLimit(draft, "cost");
    }

    @Test
    void tracesEachSourceOfFragmentedRedoOnce() {
        int count = 5000;
        Draft draft = new Draft("a".repeat(count) + "¶").declareEdits();
        DeltaBuilder inserts = Delta.builder();
        IntStream.range(0, count).forEach(index -> inserts.retain(1).insert(" "));
        Delta edit = inserts.build();
        Delta undo = draft.content.invert(edit);

        draft.applyEdit("a", edit).applyEdit("b", undo);
        for (int round = 0; round < 2; round++) {
            long clientSeq = draft.history.getSeq() - 2;
            boolean isPending = round > 0;
            draft.declareSources(IntStream.range(0, count)
                            .mapToObj(index -> isPending
                                    ? new Address(1, clientSeq, "", index, 1)
                                    : Address.inVersion(2, 2 * index + 1, 1))
                            .toArray(Address[]::new))
                    .applyEdit("b", edit);
            if (!isPending) {
                draft.applyEdit("b", undo);
            }
        }

        assertThat(computeRedline(draft, 1))
                .extracting(Passage::user)
                .contains("a")
                .doesNotContain("b");
    }

    @Test
    void evictsOldestDeletionsByMemory() {
        Draft draft = createFragmentedDraft(2500);
        String text = "a ".repeat(2500);
        for (int count = 0; count < 80; count++) {
            draft.replaceRange("b", 0, text.length(), text);
        }

        assertThat(computeRedline(draft, 1))
                .extracting(Passage::user)
                .contains("a")
                .doesNotContain("b");
    }

    @Test
    void creditsRestorerIfHistoryBeforeFromSeqExceedsLimit() {
        Draft draft = createFragmentedDraft(100_000).replaceRange("b", 0, 0, "Clause ");
        draft.replaceText("c", "Clause ", "").restoreVersion("d", 3);

        assertThat(computeRedline(draft, 4)).extracting(Passage::user).containsExactly("d", "");
    }

    @Test
    void reservesCostForEntriesAfterFromSeq() {
        Draft draft = createFragmentedDraft(5000).replaceRange("b", 0, 0, "Clause ");
        for (int count = 0; count < 200; count++) {
            draft.formatRange("b", 0, 10_000, "bold", count % 2 == 0 ? true : null);
        }
        long sourceSeq = draft.history.getSeq();
        draft.replaceText("c", "Clause ", "").restoreVersion("d", sourceSeq);

        assertThat(computeRedline(draft, sourceSeq + 1))
                .extracting(Passage::user)
                .containsExactly("d", "");
    }

    @Test
    void chargesAllPastesToOneLimit() {
        var random = new SplittableRandom(1);
        var draft = new Draft("¶");
        for (int count = 0; count < 20; count++) {
            String text = random.ints(3000, 0, 10).mapToObj(Integer::toString).collect(Collectors.joining(" "));
            draft.replaceRange("a", 0, draft.content.getLength() - 1, text);
        }

        assertExceedsLimit(draft, "cost");
    }

    @Test
    void sharesOneSourceVersionAmongForgedRestores() {
        Draft draft =
                new Draft("¶").replaceRange("a", 0, 0, "契".repeat(1_000_000)).replaceRange("a", 0, 1_000_000, "");
        for (int count = 0; count < 700; count++) {
            draft.applyRestore("a", 2, draft.history.getSeq(), Delta.insertAt(0, "x"));
        }

        // One copy of version 2 per restore would exceed the byteCount limit.
        assertThat(computeRedline(draft, 1))
                .extracting(passage -> passage.type() + ":" + passage.content().getInsertedText())
                .containsExactly("INSERTED:" + "x".repeat(700), "UNCHANGED:\n");
    }

    @Test
    void chargesEachSourceVersion() {
        Draft draft = new Draft("契".repeat(1_000_000) + "¶").pressKeys("a", 0, "x".repeat(20));
        for (int seq = 1; seq <= 20; seq++) {
            draft.applyRestore("a", seq, draft.history.getSeq(), Delta.insertAt(0, "x"));
        }

        assertExceedsLimit(draft, "byteCount");
    }
}
