package dev.lattice.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolKeyTest {
    @Test
    void differsBetweenNumberedCells() {
        assertThat(IntStream.range(0, 1_000).map(index -> ClientRoutes.computePoolKey("cell-" + index)))
                .doesNotHaveDuplicates()
                .allMatch(key -> key > 0);
    }
}
