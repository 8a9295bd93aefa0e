package dev.lattice.runtime.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TextSearchTest {
    private final CostMeter meter = new CostMeter(Job.createUnmetered("alice"));

    @Test
    void findsTheMatchesOfANaiveSearch() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 20_000; round++) {
            String text = createText(random, 30);
            String pattern = createText(random, 7);
            List<Integer> indexes = new ArrayList<>();
            TextSearch.visitMatches(text, pattern, meter, indexes::add);

            assertThat(indexes)
                    .isEqualTo(IntStream.rangeClosed(0, text.length())
                            .filter(index -> text.startsWith(pattern, index))
                            .boxed()
                            .toList());
            assertThat(TextSearch.findFirstIndex(text, pattern, meter)).isEqualTo(text.indexOf(pattern));
        }
        assertThat(meter.getByteCount()).isZero();
    }

    /** A quadratic search needs 2 * 10^12 comparisons here. */
    @Test
    void searchesRepetitiveText() {
        assertThat(TextSearch.findFirstIndex("a".repeat(3_000_000) + "b", "a".repeat(1_000_000) + "b", meter))
                .isEqualTo(2_000_000);
    }

    private static String createText(SplittableRandom random, int maxLength) {
        return random.ints(random.nextInt(maxLength), 'a', 'c')
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
