package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Originals;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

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
