package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.codec.ByteReader;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StagedPartsTest {
    private static final byte[] CONTENT = {1, 2, 3, 4, 5, 6, 7};
    private static final int[] PART_STARTS = {0, 3, 3, 4, 7};

    @Test
    void readsEveryRangeOfUnequalParts() {
        StagedParts parts = Objects.requireNonNull(StagedParts.openParts(CONTENT.length, StagedPartsTest::findPart));

        for (int start = 0; start <= CONTENT.length; start++) {
            for (int end = start; end <= CONTENT.length + 1; end++) {
                assertThat(parts.copyRange(start, end - start))
                        .isEqualTo(Arrays.copyOfRange(CONTENT, start, Math.min(end, CONTENT.length)));
            }
        }
    }

    @Test
    void refusesPartsOfAnotherSize() {
        assertThat(StagedParts.openParts(CONTENT.length - 1, StagedPartsTest::findPart))
                .isNull();
        assertThat(StagedParts.openParts(CONTENT.length + 1, StagedPartsTest::findPart))
                .isNull();
    }

    private static @Nullable ByteReader findPart(int index) {
        return index + 1 < PART_STARTS.length
                ? new ByteReader(CONTENT, PART_STARTS[index], PART_STARTS[index + 1] - PART_STARTS[index])
                : null;
    }
}
