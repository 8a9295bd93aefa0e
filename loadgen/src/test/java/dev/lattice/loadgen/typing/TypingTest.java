package dev.lattice.loadgen.typing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.SuggesterRules;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TypingTest {
    @Test
    void typesEveryOverdueKeystrokeAtOnce() {
        long dueNanos = 10_000_000_000L;
        var schedule = new KeystrokeSchedule(new SplittableRandom(1), 100, 0);
        var scheduledTimes = new ArrayList<Long>();

        schedule.consumeDueKeystrokes(dueNanos, scheduledTimes::add);

        assertThat(scheduledTimes).hasSizeBetween(800, 1200).isSorted().allMatch(nanos -> nanos <= dueNanos);
        assertThat(schedule.getNextNanos()).isGreaterThan(dueNanos);
    }

    @Test
    void schedulesBurstsAtTheMeanRateFromTheFirstSecond() {
        var random = new SplittableRandom(1);
        int[] countsBySecond = new int[20];
        int pauseCount = 0;
        for (int typistIndex = 0; typistIndex < 5000; typistIndex++) {
            var schedule = new KeystrokeSchedule(random, 5, 0);
            while (schedule.getNextNanos() < 20_000_000_000L) {
                long nanos = schedule.getNextNanos();
                countsBySecond[RunClock.convertToSecond(nanos)]++;
                schedule.advance();
                pauseCount += schedule.getNextNanos() - nanos > 1_000_000_000 ? 1 : 0;
            }
        }

        assertThat(Arrays.stream(countsBySecond)).allMatch(count -> count > 23_500 && count < 26_500);
        assertThat(pauseCount).isGreaterThan(5000);
    }

    @Test
    void generatesValidContentOfTheRequestedLength() throws IOException {
        for (int characters : IntStream.concat(IntStream.range(1, 1500), IntStream.of(350_000))
                .toArray()) {
            String json = new String(
                    ContractText.writeContentJson(new ByteWriter(), "document-" + characters, characters)
                            .toByteArray(),
                    StandardCharsets.UTF_8);

            assertThat(Document.fromContent(DeltaJson.fromJson(BenchJson.MAPPER.readTree(json)))
                            .getLength())
                    .isEqualTo(characters);
        }
    }

    @Test
    void generatesTablesAndReferencesWithTargets() {
        Delta content = StructuredContract.generateContent("document", 300_000);
        List<String> references = listValues(content, "ref");

        assertThat(Document.fromContent(content).getLength()).isBetween(300_000, 302_000);
        assertThat(listValues(content, "cell")).doesNotHaveDuplicates().hasSizeBetween(28 * 18, 32 * 18);
        assertThat(references)
                .hasSizeBetween(380, 440)
                .allMatch(id -> listValues(content, "bookmark:" + id).size() == 1);
    }

    @Test
    void keepsNewLinesInTheirCells() {
        var random = new SplittableRandom(1);
        Delta content = StructuredContract.generateContent("document", 3000);
        var typists = new ArrayList<TypingModel>();
        while (typists.size() < 30) {
            typists.add(new TypingModel(random, content, null));
        }
        for (int keyIndex = 0; keyIndex < 2000; keyIndex++) {
            TypingModel typist = typists.get(random.nextInt(typists.size()));
            boolean isLine = random.nextInt(4) == 0;
            Delta edit = typist.typeKey(new Keystroke(
                            0,
                            isLine ? Keystroke.Action.LINE : Keystroke.Action.INSERT,
                            isLine ? "\n" : "a",
                            "bold",
                            random.nextInt(4) == 0,
                            random.nextDouble()))
                    .delta();
            content = content.compose(edit);
            typists.stream().filter(other -> !other.equals(typist)).forEach(other -> other.handleRemoteEdit(edit));
        }

        List<Boolean> areInCells = content.getComponents().stream()
                .filter(component -> component.text().contains("\n"))
                .map(component -> component.attributes().hasValue("cell"))
                .toList();
        assertThat(listValues(content, "cell")).hasSizeGreaterThan(18).isSorted();
        assertThat(areInCells.subList(areInCells.indexOf(true), areInCells.lastIndexOf(true)))
                .containsOnly(true);
    }

    @Test
    void makesOnlyEditsThatASuggesterMay() {
        var random = new SplittableRandom(1);
        Delta content = StructuredContract.generateContent("document", 3000);
        var typist = new TypingModel(random, content, null);
        typist.suggestAs("ann");
        for (int keyIndex = 0; keyIndex < 2000; keyIndex++) {
            Keystroke.Action action = Keystroke.Action.values()[random.nextInt(Keystroke.Action.values().length)];
            Delta edit = typist.typeKey(new Keystroke(
                            0,
                            action,
                            action == Keystroke.Action.LINE ? "\n" : "a",
                            random.nextBoolean() ? "bold" : "italic",
                            random.nextInt(20) == 0,
                            random.nextDouble()))
                    .delta();

            SuggesterRules.validateEdit(edit, Document.fromContent(content), "ann");
            content = content.compose(edit);
        }

        assertThat(listValues(content, "italic")).isNotEmpty();
    }

    private static List<String> listValues(Delta content, String key) {
        return content.getComponents().stream()
                .filter(component -> component.attributes().hasValue(key))
                .map(component -> String.valueOf(component.attributes().getValue(key)))
                .toList();
    }

    @Test
    void drawsLengthsAroundTheMedian() {
        int[] lengths = IntStream.range(0, 10_001)
                .map(index -> ContractText.drawLength("stored-" + index, 33_000, 0.9))
                .sorted()
                .toArray();

        assertThat(lengths[5000]).isBetween(31_000, 35_000);
        assertThat(lengths[10_000]).isBetween(300_000, 340_000);
    }
}
