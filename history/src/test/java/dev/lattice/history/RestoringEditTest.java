package dev.lattice.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.history.Passage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoringEditTest {
    /** Every word is unique, so a word that both versions have is unchanged. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void concurrentDeletionOfUnchangedWordSurvives(long seed) {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 200; round++) {
            List<String> sourceWords = IntStream.range(0, 20)
                    .mapToObj(index -> "old" + index + (random.nextInt(5) == 0 ? "x.\n" : "x "))
                    .toList();
            String sourceText = String.join("", sourceWords) + "\n";
            var draft = new Draft(sourceText);
            List<String> words = new ArrayList<>(sourceWords);
            for (int step = 0; step < 6; step++) {
                int first = random.nextInt(words.size());
                int index = String.join("", words.subList(0, first)).length();
                List<String> range = words.subList(first, random.nextInt(first, words.size()) + 1);
                int length = String.join("", range).length();
                switch (random.nextInt(4)) {
                    case 0 -> range.set(random.nextInt(range.size()), "new" + step + " ");
                    case 1 -> range.add(random.nextInt(range.size()), "new" + step + " ");
                    case 2 -> range.remove(random.nextInt(range.size()));
                    default -> {}
                }
                String text = String.join("", range);
                switch (random.nextInt(3)) {
                    case 0 -> draft.replaceRange("a", index, length, text);
                    case 1 -> draft.replaceRange("a", index, length, "").replaceRange("a", index, 0, text);
                    default -> draft.pressKeys("a", index, ">".repeat(length) + text);
                }
            }
            words.retainAll(sourceWords);
            String word = words.get(random.nextInt(words.size())).replaceAll("\\W", "");
            Delta deletion = Delta.deleteAt(draft.findText(word), word.length());
            Delta restore = draft.createRestore(1);

            draft.applyEdit("c", deletion).applyEdit("b", deletion.transformSubmitted(restore, false));

            assertThat(draft.content.getText()).isEqualTo(sourceText.replace(word, ""));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void restoresTextAndFormatsAfterRandomEdits(long seed) {
        var random = new SplittableRandom(seed);
        List<String> pieces = List.of("a", "a b", "of ", "1,0", " ", ".", "\n", "😀", "😁", "契", "\u0301");
        for (int round = 0; round < 100; round++) {
            var draft = new Draft("a b of 1,0.¶a b¶");
            List<Delta> versions = new ArrayList<>(List.of(draft.content.toDelta()));
            for (int step = 0; step < 40; step++) {
                String text = draft.content.getText();
                int count = text.codePointCount(0, text.length());
                int first = random.nextInt(count);
                int start = text.offsetByCodePoints(0, first);
                int length = text.offsetByCodePoints(start, random.nextInt(Math.min(4, count - first))) - start;
                int seq = random.nextInt(versions.size()) + 1;
                switch (random.nextInt(6)) {
                    case 0 ->
                        assertThat(draft.restoreVersion("b", seq).content.toDelta())
                                .isEqualTo(versions.get(seq - 1));
                    case 1 ->
                        draft.formatRange(
                                "c", text.indexOf('\n', start), 1, "align", random.nextBoolean() ? "center" : null);
                    default ->
                        draft.replaceRange("a" + step % 2, start, length, pieces.get(random.nextInt(pieces.size())));
                }
                versions.add(draft.content.toDelta());
                assertThat(draft.formatRedline(seq))
                        .as("a change without a user")
                        .doesNotContainPattern("](?!a[01]|b|c)");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void restoresTablesAndObjectsAfterRandomEdits(long seed) {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 100; round++) {
            var draft = new Draft("a b¶");
            List<Delta> versions = new ArrayList<>(List.of(draft.content.toDelta()));
            for (int step = 0; step < 30; step++) {
                int index = random.nextInt(draft.content.getLength());
                int length = Math.min(random.nextInt(3), draft.content.getLength() - 1 - index);
                int seq = random.nextInt(versions.size()) + 1;
                String id = "i" + random.nextInt(3);
                DeltaBuilder edit = Delta.builder().retain(index);
                switch (random.nextInt(5)) {
                    case 0 -> edit.insert("\uFFFC", Attributes.of(random.nextBoolean() ? "ref" : "footnote", id));
                    case 1 -> edit.insert("\n", Attributes.of("cell", "t/" + id + "/" + random.nextInt(2)));
                    case 2 -> edit.retain(1, Attributes.of("bookmark:" + id, true));
                    default -> edit.insert(random.nextBoolean() ? "a" : " ");
                }
                if (random.nextInt(6) == 0) {
                    assertThat(draft.restoreVersion("b", seq).content.toDelta()).isEqualTo(versions.get(seq - 1));
                } else {
                    draft.applyEdit(
                            "a" + step % 2, edit.delete(Math.max(0, length - 1)).build());
                }
                versions.add(draft.content.toDelta());
                assertThat(draft.formatRedline(seq))
                        .as("a change without a user")
                        .doesNotContainPattern("](?!a[01]|b|creator)");
                DeltaBuilder later = Delta.builder();
                draft.readPassages(seq).stream()
                        .filter(passage -> passage.type() != Passage.Type.DELETED)
                        .flatMap(passage -> passage.content().getComponents().stream())
                        .forEach(run -> later.insert(run.text(), run.attributes()));
                assertThat(later.build()).isEqualTo(draft.content.toDelta());
            }
        }
    }

    @Test
    void retainsUneditedCharactersOfChangedWord() {
        Draft draft = new Draft("Pay 1,250 now¶").replaceText("a", "2", "9");

        assertThat(draft.createRestore(1))
                .isEqualTo(Delta.builder().retain(6).insert("2").delete(1).build());
    }

    @Test
    void ignoresRepeatedTextThatWasDeletedAndAppended() {
        Draft draft = new Draft("Sign here¶Sign here¶End¶")
                .replaceRange("a", 0, 10, "")
                .replaceRange("a", 10, 0, "Sign here¶");

        assertThat(draft.createRestore(1)).isEqualTo(Delta.EMPTY);
    }

    @Test
    void creditsTwiceRestoredClauseToItsWriter() {
        Draft draft = new Draft("Terms¶End¶")
                .insertAfter("a", "Terms¶", "No claims.¶")
                .replaceText("b", "No claims.¶", "")
                .restoreVersion("c", 2)
                .replaceText("b", "No claims.¶", "")
                .restoreVersion("d", 4);

        assertThat(draft.formatRedline(5)).isEqualTo("Terms¶[+No claims.¶+]aEnd¶");
    }

    @Test
    void creditsRetainedEqualWordsAsInSourceVersion() {
        Draft draft = new Draft("¶")
                .replaceRange("a", 0, 0, "pay the fee")
                .replaceText("b", "pay the fee", "")
                .pressKeys("c", 0, "waive the claim")
                .restoreVersion("d", 2);

        assertThat(draft.formatRedline()).isEqualTo("[+pay the fee+]a¶");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void creditsEditWithForgedRestoreIdToItsUser(boolean isOvertaken) {
        Draft draft = new Draft("Buyer ¶Seller ¶")
                .insertAfter("a", "Buyer ", "waives")
                .replaceText("b", "waives", "");
        if (isOvertaken) {
            draft.insertAfter("b", "Buyer ", "waives");
        }
        draft.applyRestore("b", 2, 3, Delta.insertAt(draft.content.getLength() - 1, "waives"));

        assertThat(draft.formatRedline()).endsWith("Seller [+waives+]b¶");
        assertThat(draft.formatRedline(draft.history.getSeq() - 1)).endsWith("Seller [+waives+]b¶");
    }

    @Test
    void creditsFormatWithForgedRestoreIdToItsUser() {
        Draft draft = new Draft("See terms¶")
                .formatRange("a", 4, 5, "link", "https://example.com/a")
                .replaceRange("b", 0, 0, "")
                .applyRestore(
                        "b",
                        2,
                        3,
                        Delta.builder()
                                .retain(4)
                                .retain(5, Attributes.of("link", "https://example.com/b"))
                                .build());

        assertThat(draft.formatRedline()).isEqualTo("See [~terms~]b¶");
    }

    @Test
    void creditsWordThatOvertakenRestoreAssemblesToItsAssembler() {
        Draft draft = new Draft("Pay ¶")
                .insertAfter("a", "Pay ", "12345")
                .replaceText("b", "1", "")
                .replaceText("b", "5", "");
        Delta restore = draft.createRestore(2);
        Delta deletion = Delta.deleteAt(4, 3);
        draft.applyEdit("b", deletion).applyRestore("b", 2, 4, deletion.transformSubmitted(restore, false));

        assertThat(draft.formatRedline()).isEqualTo("Pay [+15+]b¶");
        assertThat(draft.formatRedline(5)).isEqualTo("Pay [+15+]b¶");
    }

    /** Release 0.3.0 logged the inverse of the edits. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAuthorsThroughOvertakenRestore(boolean invertsEdits) {
        Draft draft = new Draft("Terms ¶")
                .insertAfter("a", "Terms ", "pay the fee")
                .replaceText("b", "pay the fee", "waive the claim");
        Delta restore = invertsEdits
                ? Delta.builder().retain(6).insert("pay the fee").delete(15).build()
                : draft.createRestore(2);
        Delta insertion = Delta.insertAt(0, "New ");
        draft.applyEdit("c", insertion).applyRestore("d", 2, 3, insertion.transformSubmitted(restore, false));

        assertThat(draft.formatRedline()).isEqualTo("[+New +]cTerms [+pay the fee+]a¶");
        assertThat(draft.formatRedline(4)).isEqualTo("New Terms [-waive-]d[+pay+]a the [-claim-]d[+fee+]a¶");
    }
}
