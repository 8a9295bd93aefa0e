package dev.lattice.sequencer.comment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuoteIndexTest {
    @Test
    void findsWhatASearchForEachQuoteFinds() {
        for (long seed = 0; seed < 2_000; seed++) {
            var random = new SplittableRandom(seed);
            List<String> quotes = Stream.generate(() -> createText(random, 7))
                    .limit(random.nextInt(20))
                    .toList();
            String text = createText(random, 60);
            Map<String, Integer> expectedOffsets = new HashMap<>();
            for (String quote : quotes) {
                int offset = text.indexOf(quote);
                if (!quote.isEmpty() && offset >= 0 && offset == text.lastIndexOf(quote)) {
                    expectedOffsets.put(quote, offset + 1);
                }
            }
            assertThat(new QuoteIndex(quotes).findUniqueQuotes("a" + text + "a", 1, 1 + text.length()))
                    .as("seed=%d", seed)
                    .isEqualTo(expectedOffsets);
        }
    }

    private static String createText(SplittableRandom random, int lengthBound) {
        var text = new StringBuilder();
        random.ints(random.nextInt(lengthBound), 'a', 'd').forEach(text::appendCodePoint);
        return text.toString();
    }
}
