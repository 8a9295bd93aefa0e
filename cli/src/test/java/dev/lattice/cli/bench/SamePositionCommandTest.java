package dev.lattice.cli.bench;

import static dev.lattice.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SamePositionCommandTest {
    @Test
    void findsEveryRunContiguousAcrossFailover(@TempDir Path directory) {
        CommandResult result = runCommand(
                "bench", "same-position", "--rooms=10", "--rounds=3", "--seed=1", "--temporary-dir=" + directory);

        result.assertSuccess("PASSED");
        assertThat(result.output()).contains("took over").containsPattern("(?m)^(\\d\\d+) of \\1 runs are contiguous");
    }
}
