package dev.lattice.ot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ComponentBufferTest {
    private static final Attributes BOLD = Attributes.of("bold", true);

    @Test
    void equalsTransformOfWholeDeltaAfterEveryStep() {
        for (int seed = 0; seed < 40_000; seed++) {
            var random = new SplittableRandom(seed);
            Delta expected = createEdit(random, random.nextInt(30));
            var buffer = new ComponentBuffer(expected, seed % 2 == 0);
            for (int step = 0; step < 20; step++) {
                Delta entry = random.nextBoolean()
                        ? createSimpleEntry(random, expected.getBaseLength())
                        : createGeneralEntry(random, expected.getBaseLength());
                expected = entry.transformSubmitted(expected, seed % 2 == 0);
                buffer.transformPast(entry);
                assertThat(buffer.toDelta()).as("seed=%d step=%d", seed, step).isEqualTo(expected);
            }
        }
    }

    @Test
    void transformsLargeEditPastMixedEntriesLikeSingleSteps() {
        for (int seed = 0; seed < 50; seed++) {
            var random = new SplittableRandom(seed);
            Delta edit = createEdit(random, 2_000);
            boolean continuation = seed % 2 == 0;
            Delta expected = edit;
            var entries = new TransformBuffer();
            for (int seq = 1; seq <= 200; seq++) {
                Delta entry = random.nextInt(10) == 0
                        ? createEdit(random, random.nextBoolean() ? 20 : 1_000)
                        : createSimpleEntry(random, expected.getBaseLength());
                entries.add(seq, entry);
                expected = entry.transformSubmitted(expected, continuation);
            }
            assertThat(entries.transformAfter(0, edit, continuation))
                    .as("seed=%d", seed)
                    .isEqualTo(expected);
        }
    }

    private static Delta createSimpleEntry(SplittableRandom random, int baseLength) {
        int index = random.nextInt(baseLength + 3);
        return random.nextBoolean() ? Delta.insertAt(index, "xy") : Delta.deleteAt(index, random.nextInt(8));
    }

    private static Delta createGeneralEntry(SplittableRandom random, int baseLength) {
        DeltaBuilder builder = Delta.builder().retain(random.nextInt(baseLength + 3));
        createEdit(random, random.nextInt(1, 6)).getComponents().forEach(builder::append);
        return builder.build();
    }

    private static Delta createEdit(SplittableRandom random, int operationCount) {
        DeltaBuilder builder = Delta.builder();
        for (int index = 0; index < operationCount; index++) {
            Attributes attributes = random.nextBoolean() ? BOLD : Attributes.NONE;
            switch (random.nextInt(4)) {
                case 0 -> builder.insert(Integer.toString(index), attributes);
                case 1 -> builder.delete(random.nextInt(1, 4));
                default -> builder.retain(random.nextInt(1, 4), attributes);
            }
        }
        return builder.build();
    }
}
