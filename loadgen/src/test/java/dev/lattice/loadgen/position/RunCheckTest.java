package dev.lattice.loadgen.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RunCheckTest {
    private static final List<List<String>> RUNS = List.of(List.of("abc", "de"), List.of("XY\n"));

    @Test
    void acceptsContiguousRuns() {
        assertThat(RunCheck.checkText("abcXY\nde", RUNS)).isEqualTo(new RunCheck(3, List.of(), true));
    }

    @Test
    void reportsShuffledRuns() {
        assertThat(RunCheck.checkText("aXbcY\nde", RUNS)).isEqualTo(new RunCheck(3, List.of("abc", "XY\n"), true));
    }

    @Test
    void reportsDuplicatedCharacter() {
        assertThat(RunCheck.checkText("abcXY\ndee", RUNS).hasExpectedCharacters())
                .isFalse();
    }
}
