package dev.lattice.cli.bench;

import static dev.lattice.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowLinksCommandTest {
    /** Each transfer takes three times as long as a connection lasts, so it finishes only if it continues. */
    @Test
    void finishesEachKindOfTransferAcrossResets(@TempDir Path directory) {
        CommandResult result = runCommand(
                "bench",
                "slow-links",
                "--cases=paste-resets,key-behind-paste-resets,open-resets",
                "--temporary-dir=" + directory);

        assertThat(result.output().lines().filter(line -> line.contains("-resets")))
                .as(result.output())
                .hasSize(3)
                .allMatch(line -> line.matches("\\S+( +[0-9.]+){3} +([3-9]|[0-9]{2})"));
    }
}
