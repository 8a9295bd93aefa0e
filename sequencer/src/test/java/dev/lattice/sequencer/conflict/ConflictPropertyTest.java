package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.StoredMark;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConflictPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("lattice.conflictSeeds", 3000);
    private static final int FIELD_COUNT = 4;
    private static final List<String> INSERTS =
            List.of("0", "75", ",000", "un", " ", "not ", " days", "\n", ". ", "😀", "条");

    /**
     * Each field is one number between fixed words, so splitting at those words gives every version's passages without
     * the checker's help.
     */
    @Test
    void marksEachNumberThatNeitherSideWroteWithBothNumbers() {
        int conflictCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            var scenario = new BatchScenario(IntStream.range(0, FIELD_COUNT)
                    .mapToObj(index -> "USD " + random.nextInt(1, 100_000) + " net\n")
                    .collect(Collectors.joining()));
            for (int count = random.nextInt(1, 8); count > 0; count--) {
                scenario.addLocalEdit(editNumber(random, scenario.mine));
            }
            for (int count = random.nextInt(1, 8); count > 0; count--) {
                scenario.logRemoteEdit("them", editNumber(random, scenario.getHead()));
            }
            List<String> theirs = listNumbers(scenario.getHead());
            while (scenario.hasPendingEdit()) {
                scenario.logLocalEdit();
            }
            List<String> base = listNumbers(scenario.versions.get(0));
            List<String> mine = listNumbers(scenario.mine);
            List<String> merged = listNumbers(scenario.getHead());

            List<List<String>> expected = IntStream.range(0, FIELD_COUNT)
                    .filter(index ->
                            Stream.of(mine.get(index), theirs.get(index)).noneMatch(merged.get(index)::equals)
                                    || (merged.get(index).equals(base.get(index))
                                            && !mine.get(index).equals(theirs.get(index))))
                    .mapToObj(index -> List.of(merged.get(index), "them:" + theirs.get(index), "me:" + mine.get(index)))
                    .toList();
            assertThat(scenario.findMarks())
                    .as("seed=%d", seed)
                    .map(StoredMark::conflict)
                    .map(conflict -> List.of(
                            scenario.getHead().getText(conflict.start(), conflict.end()),
                            BatchScenario.listWordings(conflict).get(0),
                            BatchScenario.listWordings(conflict).get(1)))
                    .isEqualTo(expected);
            conflictCount += expected.size();
        }
        assertThat(conflictCount).isGreaterThan(SEED_COUNT / 2);
    }

    @Test
    void offersOnlySlicesOfRealVersions() {
        int wordingCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            var scenario = new BatchScenario(
                    "The Buyer's price is 260,000 net.\nPay within 10 days of delivery\n\nIt is not liable for loss\n");
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                scenario.addLocalEdit(editAnywhere(random, scenario.mine));
            }
            while (scenario.hasPendingEdit()) {
                if (random.nextInt(3) == 0) {
                    scenario.logLocalEdit();
                } else {
                    scenario.logRemoteEdit("user" + random.nextInt(2), editAnywhere(random, scenario.getHead()));
                }
            }

            for (StoredMark mark : scenario.findMarks()) {
                assertThat(mark.text())
                        .isEqualTo(scenario.getHead()
                                .getText(
                                        mark.conflict().start(), mark.conflict().end()));
                for (Conflict.Wording wording : mark.conflict().wordings()) {
                    String text = DeltaCodec.decode(wording.content()).getInsertedText();
                    List<Document> sources = wording.user().equals("me") ? List.of(scenario.mine) : scenario.versions;
                    assertThat(sources)
                            .as("seed=%d, wording=%s:%s", seed, wording.user(), text)
                            .anyMatch(version -> version.getText().contains(text));
                    wordingCount++;
                }
            }
        }
        assertThat(wordingCount).isGreaterThan(SEED_COUNT / 2);
    }

    private static List<String> listNumbers(Document content) {
        return content.getText()
                .lines()
                .map(line -> line.substring(4, line.length() - 4))
                .toList();
    }

    private static Delta editNumber(SplittableRandom random, Document content) {
        List<String> numbers = listNumbers(content);
        int field = random.nextInt(FIELD_COUNT);
        int length = numbers.get(field).length();
        int offset = random.nextInt(length + 1);
        int fieldStart = 4
                + numbers.stream()
                        .limit(field)
                        .mapToInt(number -> number.length() + 9)
                        .sum();
        return Delta.builder()
                .retain(fieldStart + offset)
                .insert(random.nextBoolean() ? "" : Integer.toString(random.nextInt(100)))
                .delete(random.nextInt(length - offset + 1))
                .build();
    }

    private static Delta editAnywhere(SplittableRandom random, Document content) {
        int start = pickIndex(random, content, 0, content.getLength());
        int end = pickIndex(
                random, content, start, Math.min(content.getLength(), start + (random.nextInt(4) == 0 ? 40 : 4)));
        Delta deletion = Delta.deleteAt(start, end - start);
        if (end - start > 12 && random.nextBoolean()) {
            Document rest = content.createSnapshot();
            rest.apply(deletion);
            return deletion.compose(
                    Delta.insertAt(pickIndex(random, rest, 0, rest.getLength()), content.getText(start, end)));
        }
        return deletion.compose(
                Delta.insertAt(start, random.nextInt(3) == 0 ? "" : INSERTS.get(random.nextInt(INSERTS.size()))));
    }

    private static int pickIndex(SplittableRandom random, Document content, int origin, int bound) {
        int index = random.nextInt(origin, bound);
        return Character.isLowSurrogate(content.getCharAt(index)) ? index - 1 : index;
    }
}
