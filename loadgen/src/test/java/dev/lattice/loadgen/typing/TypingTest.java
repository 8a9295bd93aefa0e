package dev.lattice.loadgen.typing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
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
    void drawsLengthsAroundTheMedian() {
        int[] lengths = IntStream.range(0, 10_001)
                .map(index -> ContractText.drawLength("stored-" + index, 33_000, 0.9))
                .sorted()
                .toArray();

        assertThat(lengths[5000]).isBetween(31_000, 35_000);
        assertThat(lengths[10_000]).isBetween(300_000, 340_000);
    }
}
