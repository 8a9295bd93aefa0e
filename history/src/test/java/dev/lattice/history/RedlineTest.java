package dev.lattice.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.WordBoundaries;
import dev.lattice.protocol.history.Passage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Redlines are written as {@code [-deleted-]}, {@code [+inserted+]} and {@code [~formatted~]}, with ¶ for a newline. */
class RedlineTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Pay 1,000.50 now¶ | 7 | 1 | 5 | Pay [-1,000.50-][+1,050.50+] now¶
            the Buyer's agent¶ | 4 | 3 | Sell | the [-Buyer's-][+Seller's+] agent¶
            is valid¶ | 3 | 0 | in | is [-valid-][+invalid+]¶
            Pay now.¶ | 7 | 0 | " or later" | Pay now[+ or later+].¶
            any one¶ | 3 | 1 | "" | [-any one-][+anyone+]¶
            买方支付¶ | 0 | 1 | 卖 | [-买-][+卖+]方支付¶
            ok 👍🏻¶ | 5 | 2 | 🏿 | ok [-👍🏻-][+👍🏿+]¶
            Fees¶Term¶ | 4 | 0 | ¶Taxes | Fees¶[+Taxes¶+]Term¶
            Fees¶Term¶ | 4 | 5 | "" | Fees¶[-Term¶-]
            The Seller pays.¶The Buyer pays 5.¶ | 0 | 34 | The Buyer pays 6. | [-The Seller pays.¶-]The Buyer pays [-5-][+6+].¶
            within thirty business days¶ | 0 | 27 | within sixty calendar days | within [-thirty business-][+sixty calendar+] days¶
            """)
    void marksWholeWordsAndLines(String text, int index, int length, String replacement, String expectedRedline) {
        assertThat(new Draft(text).replaceRange("", index, length, replacement).formatRedline())
                .isEqualTo(expectedRedline);
    }

    @Test
    void doesNotJoinASuggestedDeletionAndItsReplacement() {
        Delta suggestion = Delta.builder()
                .retain(4)
                .retain(3, Attributes.of("del:a", "ann"))
                .insert("300", Attributes.of("ins", "a:ann"))
                .build();

        assertThat(new Draft("Pay 250¶").applyEdit("ann", suggestion).formatRedline())
                .contains("300+]")
                .doesNotContain("250300", "[-");
    }

    @Test
    void showsAnObjectWithAnotherTargetAsReplaced() {
        Delta reference = Delta.insertAt(4, "\uFFFC", Attributes.of("ref", "fees"));
        Delta replacement = Delta.builder()
                .retain(4)
                .insert("\uFFFC", Attributes.of("ref", "term"))
                .delete(1)
                .build();

        assertThat(new Draft("See .¶")
                        .applyEdit("a", reference)
                        .formatRange("b", 4, 1, "ref", "term")
                        .formatRedline(2))
                .isEqualTo("See [-\uFFFC-]b[+\uFFFC+]b.¶");
        assertThat(new Draft("See .¶")
                        .applyEdit("a", reference)
                        .applyEdit("b", replacement)
                        .formatRedline(2))
                .isEqualTo("See [-\uFFFC-]b[+\uFFFC+]b.¶");
        assertThat(new Draft("See .¶")
                        .applyEdit("a", reference)
                        .formatRange("b", 4, 1, "bold", true)
                        .formatRedline(2))
                .isEqualTo("See [~\uFFFC~]b.¶");
    }

    @Test
    void comparesTextAcrossChunks() {
        // Each chunk of 2^15 characters would end within a surrogate pair or a word.
        String start = "x" + "😀".repeat(32_766) + " ";
        String end = " " + "😀".repeat(40_000) + "¶";

        assertThat(new Draft(start + "Buyer" + end)
                        .replaceRange("a", start.length(), 3, "Sell")
                        .formatRedline())
                .isEqualTo(start + "[-Buyer-]a[+Seller+]a" + end);
    }

    @Test
    void ignoresTextThatWasDeletedAndCameBack() {
        Draft draft = new Draft("Term: 24 months¶Fees¶")
                .replaceRange("a", 6, 9, "")
                .replaceRange("a", 6, 0, "24 months")
                .replaceRange("b", 16, 4, "")
                .replaceRange("b", 15, 1, "¶Fees");

        assertThat(draft.formatRedline()).isEqualTo("Term: 24 months¶Fees¶");
    }

    @Test
    void marksTextThatCameBackWithOtherFormatsAsFormatted() {
        Draft draft = new Draft("Pay Acme¶")
                .replaceRange("a", 4, 4, "")
                .applyEdit("b", Delta.insertAt(4, "Acme", Attributes.of("bold", true)));

        assertThat(draft.formatRedline()).isEqualTo("Pay [~Acme~]b¶");
    }

    @Test
    void creditsUndoneDeletionToFirstAuthorButNotOtherTextOfItsLength() {
        Draft draft = new Draft("Pay¶")
                .replaceRange("a", 3, 0, " in cash")
                .replaceRange("b", 3, 8, "")
                .replaceRange("b", 3, 0, " in cash");
        assertThat(draft.formatRedline()).isEqualTo("Pay[+ in cash+]a¶");

        draft.replaceRange("b", 3, 8, "").replaceRange("b", 3, 0, " by wire");
        assertThat(draft.formatRedline()).isEqualTo("Pay[+ by wire+]b¶");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void creditsPastedRevisionOnlyWithItsOwnChanges(boolean deletesFirst) {
        Draft draft = new Draft("The Buyer shall pay 250 in cash.¶")
                .pressKeys("a", 20, ">3")
                .pressKeys("a", 16, "not ");
        String revision = "The Purchaser shall not pay 350 by wire.";
        if (deletesFirst) {
            draft.replaceRange("b", 0, 36, "").replaceRange("b", 0, 0, revision);
        } else {
            draft.replaceRange("b", 0, 36, revision);
        }

        assertThat(draft.formatRedline())
                .isEqualTo(
                        "The [-Buyer-]b[+Purchaser+]b shall [+not +]apay [-250 -]a[-in cash-]b[+350 +]a[+by wire+]b.¶");
    }

    @Test
    void creditsPasteToItsInserterIfItsSourceIsRestored() {
        Draft draft = new Draft("¶").replaceRange("a", 0, 0, "The Seller shall deliver. ");
        draft.replaceRange("b", 0, 17, "").replaceRange("b", 9, 0, "The Seller shall ");
        assertThat(draft.formatRedline()).isEqualTo("[+deliver. The Seller shall +]a¶");

        draft.replaceRange("b", 0, 0, "The Seller shall ").replaceRange("b", 43, 0, "pay.");
        assertThat(draft.formatRedline()).isEqualTo("[+The Seller shall deliver. +]a[+The Seller shall pay.+]b¶");
    }

    @Test
    void creditsSecondPasteOfOneCutToItsInserter() {
        Draft draft = new Draft("1 2 3¶").replaceRange("a", 0, 0, "The Seller shall ");
        draft.replaceRange("b", 0, 17, "")
                .replaceRange("b", 2, 0, "The Seller shall ")
                .replaceRange("b", 21, 0, "The Seller shall ");

        assertThat(draft.formatRedline()).isEqualTo("1 [+The Seller shall +]a2 [+The Seller shall +]b3¶");
    }

    @Test
    void keepsAuthorWhenPasteAndCutAreUndone() {
        Draft draft = new Draft("¶").replaceRange("a", 0, 0, "The Seller shall deliver. ");
        draft.replaceRange("b", 0, 17, "").replaceRange("b", 9, 0, "The Seller shall ");
        draft.replaceRange("b", 9, 17, "").replaceRange("b", 0, 0, "The Seller shall ");

        assertThat(draft.formatRedline()).isEqualTo("[+The Seller shall deliver. +]a¶");
    }

    @Test
    void keepsAuthorsThroughManyPastedRevisions() {
        String filler = "Boilerplate. ".repeat(20_000);
        Draft draft = new Draft("Pay 0 now¶" + filler + "¶").pressKeys("a", 0, "Never ");
        for (int amount = 1; amount <= 200; amount++) {
            draft.replaceRange("b", 0, draft.content.getText().indexOf('\n'), "Never Pay " + amount + " now");
        }

        assertThat(draft.formatRedline()).startsWith("[+Never +]aPay [-0-]b[+200+]b now¶");
    }

    @ParameterizedTest
    @CsvSource({"7, <, 0", "7, <<<, 210", "4, >>>, 210", "5, <>, 21"})
    void keepsAuthorWhenKeystrokesAreUndone(int caret, String keys, String deletedText) {
        Draft draft = new Draft("Pay  now¶").pressKeys("a", 4, "210").pressKeys("b", caret, keys);
        draft.replaceRange(
                "b", caret - (int) keys.chars().filter(key -> key == '<').count(), 0, deletedText);

        assertThat(draft.formatRedline()).isEqualTo("Pay [+210+]a now¶");
    }

    @Test
    void creditsRetypedAmountToItsTypistAlthoughItBeginsAlike() {
        Draft draft = new Draft("Pay  now¶").pressKeys("a", 4, "250000").pressKeys("b", 10, "<<<<<<275000");

        assertThat(draft.formatRedline()).isEqualTo("Pay [+275000+]b now¶");
    }

    @Test
    void creditsMoveToMoverAndMovedChangeToItsAuthor() {
        Draft draft = new Draft("Fees are due.¶The term is two years from the signing.¶End¶")
                .pressKeys("a", 9, "not ")
                .replaceRange("b", 0, 18, "")
                .replaceRange("b", 39, 0, "¶Fees are not due.");

        assertThat(draft.formatRedline())
                .isEqualTo(
                        "[-Fees are due.¶-]bThe term is two years from the signing.¶[+Fees are +]b[+not +]a[+due.¶+]bEnd¶");
    }

    @Test
    void creditsEachFormatToUserWhoSetIt() {
        Draft draft =
                new Draft("Pay Acme¶").formatRange("a", 4, 4, "strike", true).formatRange("b", 4, 4, "bold", true);
        assertThat(draft.formatRedline()).isEqualTo("Pay [~Acme~]a{bold=b}¶");

        draft.formatRange("b", 4, 4, "bold", null);
        assertThat(draft.formatRedline()).isEqualTo("Pay [~Acme~]a¶");

        draft.formatRange("b", 0, 8, "strike", true).formatRange("b", 0, 8, "strike", null);
        draft.formatRange("b", 0, 8, "strike", true);
        assertThat(draft.formatRedline()).isEqualTo("[~Pay ~]b[~Acme~]a¶");

        draft.formatRange("c", 0, 8, "strike", null).formatRange("d", 4, 4, "strike", true);
        assertThat(draft.formatRedline()).isEqualTo("Pay [~Acme~]d¶");

        assertThat(draft.restoreVersion("e", 3).formatRedline()).isEqualTo("Pay [~Acme~]d{bold=b}¶");
    }

    @Test
    void namesUserWhoStruckAnotherUsersInsertion() {
        Draft draft = new Draft("Pay¶").pressKeys("a", 3, " in cash").formatRange("b", 7, 4, "strike", true);

        assertThat(draft.formatRedline()).isEqualTo("Pay[+ in +]a[+cash+]a{strike=b}¶");
    }

    /** Each word begins with its typist's name, which shows who wrote it. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsWritersThroughRandomUndosRestoresAndRevisions(long seed) {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 100; round++) {
            var draft = new Draft("start end¶");
            for (int step = 0; step < 40; step++) {
                String text = draft.content.getText();
                String user = String.valueOf(random.nextInt(1, 5));
                int[] starts = IntStream.range(0, text.length())
                        .filter(index -> text.charAt(index) == ' ')
                        .toArray();
                int first = random.nextInt(starts.length);
                int start = starts[first];
                int end = starts[random.nextInt(first, starts.length)];
                String range = text.substring(start, end);
                String word = " " + user + "x" + step;
                switch (random.nextInt(6)) {
                    case 0 -> draft.replaceRange(user, start, end - start, word + range);
                    case 1 -> draft.replaceRange(user, start, end - start, "").replaceRange(user, start, 0, range);
                    case 2 -> draft.replaceRange(user, start, end - start, "");
                    case 3 -> draft.restoreVersion(user, random.nextLong(1, draft.history.getSeq() + 1));
                    default -> draft.pressKeys(user, start, word);
                }
            }

            for (Passage passage : assertHasBothVersions(draft, "start end\n")) {
                if (passage.type() == Passage.Type.INSERTED) {
                    assertThat(passage.content().getInsertedText().trim().split(" +"))
                            .as(draft::formatRedline)
                            .allMatch(word -> word.isEmpty() || word.startsWith(passage.user()));
                }
            }
        }
    }

    @Test
    void creditsEachWidenedWordToItsEditor() {
        Draft draft = new Draft("Pay 100 dollar¶").replaceRange("a", 4, 1, "2").replaceRange("b", 14, 0, "s");

        assertThat(draft.formatRedline()).isEqualTo("Pay [-100 -]a[-dollar-]b[+200 +]a[+dollars+]b¶");
    }

    @Test
    void findsChangedWordsInPastedRevisionOfLongContract() {
        String text = IntStream.range(0, 5000)
                .mapToObj(index -> "The Buyer shall pay invoice " + index + " to the Seller.")
                .collect(Collectors.joining("¶"));

        String redline = new Draft(text + "¶")
                .replaceRange("", 0, text.length(), text.replace("The Buyer", "The Seller"))
                .formatRedline();

        assertThat(redline).isEqualTo(text.replace("The Buyer", "The [-Buyer-][+Seller+]") + "¶");
    }

    @Test
    void marksReplacementWhenSearchExceedsBudget() {
        var random = new SplittableRandom(1);
        Supplier<String> createWords =
                () -> random.ints(100_000, 0, 10).mapToObj(Integer::toString).collect(Collectors.joining(" "));
        String text = createWords.get() + "\n";
        Draft draft = new Draft(text).replaceRange("a", 0, text.length() - 1, createWords.get());

        assertThat(assertHasBothVersions(draft, text)).hasSizeLessThanOrEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void randomEditsGiveBothVersionsInWholeWords(long seed) {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 300; round++) {
            String text = createText(random, random.nextInt(60)) + "\n";
            var draft = new Draft(text);
            for (int count = random.nextInt(8); count > 0; count--) {
                int index = random.nextInt(draft.content.getLength());
                int length = Math.min(random.nextInt(12), draft.content.getLength() - 1 - index);
                draft.replaceRange("user-" + count, index, length, createText(random, random.nextInt(6)));
            }

            int laterIndex = 0;
            boolean isAfterEqualText = false;
            for (Passage passage : assertHasBothVersions(draft, text)) {
                boolean isEqualText = passage.type() == Passage.Type.UNCHANGED;
                assertThat(isEqualText == isAfterEqualText
                                || WordBoundaries.isBoundary(draft.content.getText(), laterIndex))
                        .as(draft::formatRedline)
                        .isTrue();
                assertThat(passage.user().isEmpty()).isEqualTo(isEqualText);
                laterIndex += passage.type() == Passage.Type.DELETED
                        ? 0
                        : passage.content().getInsertedLength();
                isAfterEqualText = isEqualText;
            }
        }
    }

    private static List<Passage> assertHasBothVersions(Draft draft, String earlierText) {
        List<Passage> passages = draft.readPassages();
        assertThat(joinText(passages, Passage.Type.INSERTED)).isEqualTo(earlierText);
        assertThat(joinText(passages, Passage.Type.DELETED)).isEqualTo(draft.content.getText());
        return passages;
    }

    private static String joinText(List<Passage> passages, Passage.Type excludedType) {
        return passages.stream()
                .filter(passage -> passage.type() != excludedType)
                .map(passage -> passage.content().getInsertedText())
                .collect(Collectors.joining());
    }

    private static String createText(SplittableRandom random, int pieceCount) {
        List<String> pieces = List.of("a", "b", "of", "1", " ", " ", " ", ".", "\n");
        return random.ints(pieceCount, 0, pieces.size()).mapToObj(pieces::get).collect(Collectors.joining());
    }
}
