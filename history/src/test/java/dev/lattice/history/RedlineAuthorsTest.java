package dev.lattice.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.history.Passage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A redline marks no untouched word, and each user whom it credits changed that word or format. */
class RedlineAuthorsTest {
    private static final List<String> VOCABULARY = List.of("the", "Buyer", "shall", "not", "1000", "of");
    private static final Attributes CENTER = Attributes.of("align", "center");

    /** A word with its trailing space in both versions, where it may be empty, and who changed it. */
    private static final class Word {
        final String earlierText;
        final Set<String> editors = new HashSet<>();
        String text;

        Word(String text) {
            earlierText = text;
            this.text = text;
        }
    }

    /** Every second word is never edited, so that the model needs no alignment. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void marksNoUntouchedWordAndCreditsOnlyEditorsOfEachWord(long seed) {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 500; round++) {
            List<Word> words = new ArrayList<>();
            for (int index = 0; index < 11; index++) {
                words.add(new Word(index % 2 == 1 && random.nextBoolean() ? "" : selectWord(random)));
            }
            var draft = new Draft(joinWords(words) + "¶");
            for (int step = 0; step < 8; step++) {
                int wordIndex = 1 + 2 * random.nextInt(5);
                editWord(
                        random,
                        draft,
                        joinWords(words.subList(0, wordIndex)).length(),
                        words.get(wordIndex),
                        "u" + step);
            }

            List<Passage> passages = draft.readPassages();
            for (boolean isLater : new boolean[] {false, true}) {
                List<String> users = new ArrayList<>();
                passages.stream()
                        .filter(passage -> passage.type() != (isLater ? Passage.Type.DELETED : Passage.Type.INSERTED))
                        .forEach(passage -> users.addAll(
                                Collections.nCopies(passage.content().getInsertedLength(), passage.user())));
                int index = 0;
                for (Word word : words) {
                    String text = isLater ? word.text : word.earlierText;
                    assertThat(users.subList(index, index + text.trim().length()))
                            .as(() -> "word=" + text + " in " + draft.formatRedline())
                            .allMatch(user -> user.isEmpty() || word.editors.contains(user));
                    index += text.length();
                }
                assertThat(users).hasSize(index + 1);
            }
        }
    }

    private static void editWord(SplittableRandom random, Draft draft, int index, Word word, String user) {
        int start = 0;
        int end = word.text.length();
        String text = random.nextInt(3) == 0 && end > 0 ? "" : selectWord(random);
        if (end > 2 && random.nextBoolean()) {
            start = random.nextInt(end - 1);
            end = start + random.nextInt(2);
            text = start == end || random.nextBoolean() ? "7" : "";
        }
        draft.replaceRange(user, index + start, end - start, text);
        word.text = word.text.substring(0, start) + text + word.text.substring(end);
        word.editors.add(user);
    }

    private static String selectWord(SplittableRandom random) {
        return VOCABULARY.get(random.nextInt(VOCABULARY.size())) + " ";
    }

    private static String joinWords(List<Word> words) {
        return words.stream().map(word -> word.text).collect(Collectors.joining());
    }

    /** Every character is unique, so each edit makes a word that never existed. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void namesLastUserWhoShortenedNewWordUnlessUndone(long seed) {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 200; round++) {
            Draft draft = new Draft("Pay  now¶").insertAfter("writer", "Pay ", "ABCDEFGHIJKLMNOQ");
            for (int step = 0; step < 5; step++) {
                String previousRedline = draft.formatRedline();
                int length = random.nextInt(1, 3);
                int index = random.nextInt(4, draft.findText(" now") - length + 1);
                String text = draft.content.getText(index, index + length);
                String user = "u" + step;
                boolean usesBackspace = random.nextBoolean();
                draft.pressKeys(
                        user, usesBackspace ? index + length : index, (usesBackspace ? "<" : ">").repeat(length));
                assertThat(draft.formatRedline()).contains("+]" + user);

                if (random.nextBoolean()) {
                    assertThat(draft.replaceRange(user, index, 0, text).formatRedline())
                            .isEqualTo(previousRedline);
                } else if (random.nextInt(3) == 0) {
                    assertThat(draft.restoreVersion("restorer", draft.history.getSeq() - length)
                                    .formatRedline())
                            .isEqualTo(previousRedline);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,000,000 | 1 | 4 | 1,000
            1,000,000 | 5 | 4 | 1,000
            unlimited | 0 | 2 | limited
            any one | 3 | 1 | anyone
            """)
    void creditsShortenedWordToDeleter(String word, int offset, int length, String expectedWord) {
        Draft draft =
                new Draft("Cap: 500 now¶").replaceText("a", "500", word).replaceRange("b", 5 + offset, length, "");

        assertThat(draft.formatRedline()).isEqualTo("Cap: [-500-]a[+" + expectedWord + "+]b now¶");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2500", "000", "2", "200"})
    void takesNoPartOfForwardDeletionsForUndo(String amount) {
        Draft draft = new Draft("Pay  now¶")
                .pressKeys("a", 4, "250000")
                .pressKeys("b", 4, ">>>>>>")
                .replaceRange("b", 4, 0, amount);

        assertThat(draft.formatRedline()).isEqualTo("Pay [+" + amount + "+]b now¶");
    }

    @Test
    void showsDeletedWordBelowSimilarNewClause() {
        Draft draft = new Draft("Terms¶The Buyer shall not assign.¶")
                .replaceText("b", "not ", "")
                .insertAfter("a", "Terms¶", "The Buyer shall not disclose.¶");

        assertThat(draft.formatRedline())
                .isEqualTo("Terms¶[+The Buyer shall not disclose.¶+]aThe Buyer shall [-not -]bassign.¶");
    }

    @Test
    void showsFormatOfShortWordBetweenReplacements() {
        Draft draft = new Draft("Seller is not liable.¶")
                .formatRange("x", 10, 3, "strike", true)
                .formatRange("c", 10, 3, "strike", null)
                .replaceText("a", "is", "and its agents are")
                .replaceText("a", "liable", "responsible");

        assertThat(draft.formatRedline(2))
                .isEqualTo("Seller [-is-]a[+and its agents are+]a [~not~]c [-liable-]a[+responsible+]a.¶");
    }

    @Test
    void namesUserWhoRemovedFormatOfChangedWord() {
        Draft draft = new Draft("No fee¶")
                .formatRange("x", 3, 3, "strike", true)
                .formatRange("c", 3, 3, "strike", null)
                .insertAfter("a", "fee", "s");

        assertThat(draft.formatRedline(2)).isEqualTo("No [-fee-]a[+fees+]a{strike=c}¶");
    }

    @Test
    void creditsShortInsertToInserterAlthoughEqualTextWasDeletedElsewhere() {
        Draft draft = new Draft("Buyer shall pay.¶Seller shall deliver.¶")
                .insertAfter("a", "Buyer shall ", "not ")
                .replaceText("b", "not ", "")
                .insertAfter("b", "Seller shall ", "not ");

        assertThat(draft.formatRedline()).isEqualTo("Buyer shall pay.¶Seller shall [+not +]bdeliver.¶");
    }

    @Test
    void creditsRestOfWordToItsEditorAndNotToAdjacentEdit() {
        Draft draft = new Draft("Pay 100 dollars.¶").replaceText("a", "1", "2").replaceText("b", " dollars", "");

        assertThat(draft.formatRedline()).isEqualTo("Pay [-100-]a[- dollars-]b[+200+]a.¶");
    }

    @Test
    void separatesNewLineFromReplacedFirstWordOfNextLine() {
        Draft draft = new Draft("Terms¶The Buyer pays.¶")
                .insertAfter("a", "Terms", "¶Payment")
                .replaceText("b", "The", "Each");

        assertThat(draft.formatRedline()).isEqualTo("Terms¶[+Payment¶+]a[-The-]b[+Each+]b Buyer pays.¶");
    }

    @Test
    void keepsAuthorOfLineFormatThroughSplit() {
        Draft draft = new Draft("Pay now¶End¶").formatRange("b", 7, 1, "align", "center");

        assertThat(draft.applyEdit("a", Delta.insertAt(4, "\n", CENTER)).formatRedline())
                .isEqualTo("Pay [+¶+]a{align=b}now[~¶~]bEnd¶");
        assertThat(draft.replaceRange("a", 4, 1, "").formatRedline()).isEqualTo("Pay now[~¶~]bEnd¶");
        assertThat(draft.applyEdit("a", Delta.insertAt(7, "\n", CENTER))
                        .pressKeys("a", 8, "New")
                        .formatRedline())
                .isEqualTo("Pay now[~¶~]b[+New¶+]aEnd¶");
        assertThat(draft.pressKeys("a", 11, "<<<<").formatRedline()).isEqualTo("Pay now[~¶~]bEnd¶");
    }

    @ParameterizedTest
    @CsvSource({"4, 678", "5, 578", "7, 567"})
    void creditsRestorerWithDeletingWordThatRestoredCharacterExtends(int index, String shortened) {
        Draft draft = new Draft("Pay now¶")
                .replaceRange("a", 4, 0, "5678 ")
                .replaceRange("b", index, 1, "")
                .restoreVersion("d", 2);

        assertThat(draft.formatRedline(3)).isEqualTo("Pay [-" + shortened + "-]d[+5678+]a now¶");
    }

    @Test
    void creditsWriterWithDeletingWordThatWasExtendedAfterFromSeq() {
        Draft draft = new Draft("Pay 500 now¶")
                .replaceRange("a", 7, 0, "0")
                .replaceRange("b", 7, 1, "")
                .restoreVersion("d", 2);

        assertThat(draft.formatRedline()).isEqualTo("Pay [-500-]a[+5000+]a now¶");
    }

    @Test
    void keepsAuthorsOfLineFormatsThroughJoinAndItsUndo() {
        Draft draft = new Draft("Pay ¶now¶")
                .formatRange("b", 4, 1, "align", "center")
                .formatRange("c", 8, 1, "align", "right");
        Delta join =
                Delta.builder().retain(4).delete(1).retain(3).retain(1, CENTER).build();
        Delta undo = draft.content.invert(join);

        assertThat(draft.applyEdit("a", join).formatRedline()).isEqualTo("Pay [-¶-]anow[~¶~]b");
        assertThat(draft.applyEdit("a", undo).formatRedline()).isEqualTo("Pay [~¶~]bnow[~¶~]c");
    }

    @Test
    void keepsAuthorOfMovedSentenceThatIsComposedWithLongerTyping() {
        String sentence = "No refund is due. ";
        Delta edit = Delta.builder()
                .insert(sentence + "Taxes are extra in every country. ")
                .retain(6)
                .delete(sentence.length())
                .build();
        Draft draft =
                new Draft("Terms¶End¶").insertAfter("a", "Terms¶", sentence).applyEdit("z", edit);

        assertThat(draft.formatRedline())
                .isEqualTo("[+No refund is due. +]a[+Taxes are extra in every country. +]zTerms¶End¶");
    }

    @ParameterizedTest
    @ValueSource(strings = {"100", "1000"})
    void keepsAuthorOfNumberAfterUndoOfTypingOverIt(String typed) {
        Draft draft = new Draft("Pay 500 now¶")
                .replaceText("a", "500", "1000")
                .replaceText("z", "1000", "1")
                .pressKeys("z", 5, typed.substring(1))
                .replaceText("z", typed, "1000");

        assertThat(draft.formatRedline()).isEqualTo("Pay [-500-]a[+1000+]a now¶");
    }
}
