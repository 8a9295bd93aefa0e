package dev.lattice.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import org.junit.jupiter.api.Test;

class TextOriginsTest {
    @Test
    void repeatedAttributesTakeMemoryOnce() {
        Attributes image = Attributes.of("image", "data:image/png;base64," + "A".repeat(10_000))
                .with("alt", "Logo");

        assertThat(estimateInsertBytes(image) - estimateInsertBytes(Attributes.NONE))
                .isBetween(1L, 1_000L);
    }

    private static long estimateInsertBytes(Attributes attributes) {
        var origins = new TextOrigins();
        for (int origin = 0; origin < 1_000; origin++) {
            origins.insertRun(0, origin, 1, ValueDigests.fromAttributes(attributes));
        }
        return origins.estimateBytes();
    }
}
