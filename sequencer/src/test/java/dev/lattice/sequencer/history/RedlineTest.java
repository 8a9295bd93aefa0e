package dev.lattice.sequencer.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.history.Passage;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.Simulation;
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
    /** A document and its log. */
    private static final class Draft {
        private final Document content;
        private final StoredHistory history;

        Draft(String text) {
            content = Document.fromText(text.replace('¶', '\n'));
            history = new StoredHistory(new SimulatedDisk(new Simulation(1)).getStore(), content.toDelta());
        }

        Draft applyEdit(String user, Delta edit) {
            content.apply(edit);
            history.addEdit(user, history.getSeq(), edit);
            return this;
        }

        Draft replaceRange(String user, int index, int length, String text) {
            return applyEdit(
                    user,
                    Delta.builder()
                            .retain(index)
                            .insert(text.replace('¶', '\n'))
                            .delete(length)
                            .build());
        }

        List<Passage> readPassages() {
            var comparison = new VersionComparison(history.createReader(), 1, history.getSeq());
            return Passage.decodeAll(RedlineWriter.encodePassages(comparison).orElseThrow());
        }

        /** Leaves out the empty user. */
        String formatRedline() {
            return readPassages().stream()
                    .map(passage -> {
                        String text = passage.content().getInsertedText().replace('\n', '¶');
                        return switch (passage.type()) {
                            case UNCHANGED -> text;
                            case DELETED -> "[-" + text + "-]" + passage.user();
                            case INSERTED -> "[+" + text + "+]" + passage.user();
                            case FORMATTED -> "[~" + text + "~]" + passage.user();
                        };
                    })
                    .collect(Collectors.joining());
        }
    }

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
