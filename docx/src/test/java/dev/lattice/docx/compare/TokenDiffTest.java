package dev.lattice.docx.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class TokenDiffTest {
    @Test
    void pairsAscendAndKeepTheUnchangedPartsAroundAShuffledOne() {
        for (int seed = 0; seed < 8; seed++) {
            var random = new Random(seed);
            List<String> left = createKeys(random, 30_000, 5 << (2 * seed));
            List<String> right = new ArrayList<>(left);
            Collections.shuffle(right.subList(10_000, 20_000), random);
            right.addAll(25_000, createKeys(random, random.nextInt(20_000), 5));

            List<TokenDiff.Pair> pairs = new TokenDiff(byteCount -> {}).findPairs(left, right);

            assertThat(pairs).as("seed=%d", seed).hasSizeGreaterThanOrEqualTo(seed < 5 ? 15_000 : 20_000);
            var previous = new TokenDiff.Pair(-1, -1);
            for (TokenDiff.Pair pair : pairs) {
                assertThat(pair.leftIndex() > previous.leftIndex()
                                && pair.rightIndex() > previous.rightIndex()
                                && left.get(pair.leftIndex()).equals(right.get(pair.rightIndex())))
                        .as("seed=%d, %s", seed, pair)
                        .isTrue();
                previous = pair;
            }
        }
    }

    @Test
    void searchEndsOnceTheCallerHasLeft() {
        var random = new Random(1);
        int[] callCount = {0};
        var diff = new TokenDiff(byteCount -> {
            if (++callCount[0] > 10) {
                throw new CancellationException();
            }
        });

        assertThatThrownBy(() -> diff.findPairs(createKeys(random, 1_000, 50), createKeys(random, 1_000, 50)))
                .isInstanceOf(CancellationException.class);
    }

    private static List<String> createKeys(Random random, int count, int keyCount) {
        return random.ints(count, 0, keyCount).mapToObj(Integer::toString).toList();
    }
}
