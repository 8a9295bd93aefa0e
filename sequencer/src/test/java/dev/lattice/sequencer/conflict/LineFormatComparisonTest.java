package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Originals;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.Job;
import dev.lattice.store.ClientKey;
import dev.lattice.store.PendingCheck;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineFormatComparisonTest {
    @ParameterizedTest
    @CsvSource({
        "format, 4, split, 4, Fees",
        "format, 4, split, 2, Fe¶es",
        "format, 4, delete, 4, Fees",
        "format, 8, delete, 4, Fees",
        "format, 4, split, 0, ''",
        "format, 4, split, 5, ''",
        "format, 4, split, 6, ''",
        "format, 4, delete, 0, ''",
        "format, 4, delete, 8, ''"
    })
    void marksOnlyTextThatGetsTheWrongFormat(
            String firstKind, int firstIndex, String secondKind, int secondIndex, String expected) {
        Delta first = createEdit(firstKind, firstIndex);
        Delta second = createEdit(secondKind, secondIndex);

        assertThat(findMarkedText(first, second)).isEqualTo(expected);
        assertThat(findMarkedText(second, first)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"¶Term., ' Due.', ¶Term. Due.", "' Due.', ¶Term, ''", "¶Term, ¶Law, ''"})
    void marksAppendThatLandsInANewLastLine(String logged, String overtaken, String expected) {
        assertThat(findMarkedText(
                        Delta.insertAt(13, logged.replace('¶', '\n')),
                        Delta.insertAt(13, overtaken.replace('¶', '\n'))))
                .isEqualTo(expected);
    }

    private static Delta createEdit(String kind, int index) {
        return switch (kind) {
            case "format" ->
                Delta.builder()
                        .retain(index)
                        .retain(1, Attributes.of("block", "h1"))
                        .build();
            case "split" -> Delta.insertAt(index, "\n");
            default -> Delta.builder().retain(index).delete(1).build();
        };
    }

    @ParameterizedTest
    @CsvSource({"strike, 2, XY", "strike, 0, XY", "strike, 4, XY", "strike, 5, ''", "bold, 2, XY"})
    void marksInsertWithinConcurrentStrikethrough(String key, int index, String expected) {
        Delta format = Delta.builder().retain(4, Attributes.of(key, true)).build();

        assertThat(findMarkedText(format, Delta.insertAt(index, "XY"))).isEqualTo(expected);
        assertThat(findMarkedText(Delta.insertAt(index, "XY"), format)).isEqualTo(expected);
    }

    private static String findMarkedText(Delta logged, Delta overtaken) {
        var fixture = new MarkFixture("Fees\nPay\nEnd.\n");
        fixture.logEdit("alice", logged);
        fixture.logEdit("bob", logged.transformSubmitted(overtaken, false));
        var check =
                new PendingCheck(3, new ClientKey("bob", "c"), new Originals(Originals.encodeEdit(1, 1, overtaken), 1));
        String text = fixture.createReader().readContent(3).getText().replace('\n', '¶');
        return String.join(
                "|",
                new OriginalChecker()
                                .checkOriginals(
                                        fixture.createReader(),
                                        check,
                                        1,
                                        new CostMeter(Job.createUnmetered(Job.NO_USER)))
                                .marks()
                                .stream()
                                .map(mark -> text.substring(
                                        mark.conflict().start(), mark.conflict().end()))
                                .toList());
    }
}
