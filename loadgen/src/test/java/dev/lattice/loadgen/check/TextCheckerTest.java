package dev.lattice.loadgen.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TextCheckerTest {
    @Test
    void acceptsRemainderOfDeleteThatOverlapsAConcurrentOne() {
        assertThat(checkSecondDelete(true, 1, Delta.deleteAt(4, 7))).isEmpty();
    }

    @Test
    void failsWhenOverlappingDeleteIsNotTransformed() {
        assertThat(checkSecondDelete(true, 1, Delta.deleteAt(4, 11)))
                .hasValueSatisfying(defect -> assertThat(defect).contains("did not delete"));
    }

    @Test
    void failsWhenOverlappingDeleteIsDropped() {
        assertThat(checkSecondDelete(true, 1, Delta.EMPTY))
                .hasValueSatisfying(defect -> assertThat(defect).contains("keeps"));
    }

    @Test
    void excusesOnlyDeletesThatTheTypistHadNotSeen() {
        assertThat(checkSecondDelete(true, 2, Delta.deleteAt(4, 7))).isPresent();
        assertThat(checkSecondDelete(false, 1, Delta.deleteAt(4, 7))).isPresent();
    }

    @Test
    void acceptsOmittedInsertOnlyIfItsTypistDeletedIt() {
        assertThat(new TextChecker(true).checkEntry(Delta.insertAt(0, "a"), createEdit("ab", "b", 0)))
                .isEmpty();
        assertThat(new TextChecker(true).checkEntry(Delta.insertAt(0, "a"), createEdit("ab", "", 0)))
                .isPresent();
    }

    @Test
    void replaysEditsThatSpanChunks() {
        var random = new SplittableRandom(1);
        var text = new ReplayedText();
        var expected = new StringBuilder();
        for (int index = 0; index < 300; index++) {
            int start = random.nextInt(expected.length() + 1);
            int end = random.nextInt(start, Math.min(expected.length(), start + 12_000) + 1);
            String inserted = Integer.toString(index).repeat(1 + random.nextInt(index % 2 == 0 ? 3 : 8000));
            Delta delta = Delta.builder()
                    .retain(start)
                    .insert(inserted, Attributes.NONE)
                    .delete(end - start)
                    .build();

            assertThat(text.applyDelta(delta)).isEqualTo(expected.substring(start, end));
            expected.replace(start, end, inserted);
        }
        assertThat(text.getText()).isEqualTo(expected.toString());
    }

    /** One typist has deleted "250 ". Another deleted "250 Euros. ", and {@code logged} is that edit's entry. */
    private static Optional<String> checkSecondDelete(boolean overlapsDeletes, long seenSeq, Delta logged) {
        var checker = new TextChecker(overlapsDeletes);
        assertThat(checker.checkEntry(Delta.insertAt(0, "Pay 250 Euros. Sign here.\n"), null))
                .isEmpty();
        assertThat(checker.checkEntry(Delta.deleteAt(4, 4), createEdit("", "250 ", 1)))
                .isEmpty();
        return checker.checkEntry(logged, createEdit("", "250 Euros. ", seenSeq));
    }

    private static TypingRecord.Edit createEdit(String insertedText, String deletedText, long seenSeq) {
        return new TypingRecord.Edit(new long[1], insertedText, deletedText, seenSeq);
    }
}
