package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Originals;
import dev.lattice.store.StoredMark;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HiddenTextPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("lattice.conflictSeeds", 3000);
    private static final int LENGTH = 60;

    /** Few characters, so that guesses often match. */
    private static final String ALPHABET = "aab1  .\n";

    @Test
    void marksDoNotDependOnDeletedTextOfAnUnprovenBase() {
        int markCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            String text = createText(random, LENGTH) + "\n";
            int start = random.nextInt(LENGTH / 2);
            int end = start + 1 + random.nextInt(random.nextBoolean() ? 3 : LENGTH / 2);
            String guess = text.substring(start, end);
            String otherText = text.substring(0, start) + createText(random, guess.length()) + text.substring(end);
            int guessIndex = random.nextBoolean() ? start : random.nextInt(LENGTH - guess.length());
            List<Delta> theirs = List.of(
                    Delta.deleteAt(start, guess.length()),
                    Delta.insertAt(guessIndex, random.nextBoolean() ? guess : ""));
            int index = random.nextInt(Math.max(0, start - 3), end);
            int deletedLength = random.nextInt(Math.min(LENGTH - index, random.nextBoolean() ? 3 : 30));
            Delta mine = Delta.deleteAt(index, deletedLength)
                    .compose(Delta.insertAt(
                            random.nextBoolean() ? index : random.nextInt(LENGTH - deletedLength),
                            random.nextBoolean() ? guess : createText(random, random.nextInt(3))));

            List<List<Object>> marks = listVisibleFields(text, theirs, mine);
            assertThat(listVisibleFields(otherText, theirs, mine))
                    .as("seed=%d", seed)
                    .isEqualTo(marks);
            markCount += marks.size();
        }
        assertThat(markCount).isGreaterThan(SEED_COUNT / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"https://example.com/right", "https://example.com/wrong"})
    void marksAReplacedFormatWhateverTheDeletedFormatWas(String guess) {
        var scenario = new BatchScenario("See offer here.\n");
        scenario.logBaseEdit("them", createLinkEdit("https://example.com/right"));
        scenario.addLocalEdit(createLinkEdit(guess));
        scenario.logRemoteEdit("them", BatchScenario.parseEdit("See [offer>annex]"));
        scenario.logLocalEdit();

        assertThat(DeletedWordPropertyTest.findMarks(scenario, Originals.NO_READABLE_SEQ))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Our price is 4711.", "Our price is 4712."})
    void marksALaterPasteOfHiddenFormattedTextByItsLength(String pastedText) {
        var scenario = new BatchScenario("Our price is 4711.\nEnd \n");
        scenario.addLocalEdit(createLinkEdit("https://example.com/"));
        scenario.logRemoteEdit("them", Delta.deleteAt(0, pastedText.length()));
        scenario.logLocalEdit();
        List<StoredMark> marks = DeletedWordPropertyTest.findMarks(scenario, Originals.NO_READABLE_SEQ);
        scenario.logReadAccess("them", 1);
        scenario.logRemoteEdit("them", Delta.insertAt(5, pastedText));
        scenario.logReadAccess("admin", 1);
        scenario.logRemoteEdit("admin", Delta.insertAt(0, pastedText));

        var table = new MarkTable();
        table.updateMarks(scenario.createReader(), 5, marks, List.of());

        assertThat(table.listConflicts("")).map(Conflict::start).containsExactly(5 + pastedText.length());
    }

    private static Delta createLinkEdit(String link) {
        return Delta.builder().retain(4).retain(5, Attributes.of("link", link)).build();
    }

    /** Returns all that a mark has, except the content of its wordings. */
    private static List<List<Object>> listVisibleFields(String base, List<Delta> theirs, Delta mine) {
        var scenario = new BatchScenario(base);
        scenario.addLocalEdit(mine);
        theirs.forEach(edit -> scenario.logRemoteEdit("them", edit));
        scenario.logLocalEdit();
        return DeletedWordPropertyTest.findMarks(scenario, Originals.NO_READABLE_SEQ).stream()
                .map(mark -> Arrays.<Object>asList(
                        mark.conflict().withoutWordings(),
                        mark.conflict().wordings().stream()
                                .map(Conflict.Wording::user)
                                .toList(),
                        mark.isOpen(),
                        mark.text(),
                        mark.markedText()))
                .toList();
    }

    private static String createText(SplittableRandom random, int length) {
        return random.ints(length, 0, ALPHABET.length())
                .mapToObj(index -> ALPHABET.substring(index, index + 1))
                .collect(Collectors.joining());
    }
}
