package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.DurationParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class JitWarmupTest {
    @TempDir
    private Path directory;

    @Test
    void completesAndLeavesNoFiles() throws InterruptedException {
        assertThat(createWarmup().runWarmup(3, directory, null)).isTrue();

        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void returnsWithoutThrowingIfDirectoryIsUnusable() throws IOException, InterruptedException {
        Path regularFile = Files.createFile(directory.resolve("file"));

        assertThat(createWarmup().runWarmup(1, regularFile, null)).isFalse();
    }

    private static JitWarmup createWarmup() {
        var warmup = new JitWarmup();
        new CommandLine(warmup)
                .registerConverter(Duration.class, DurationParser::parseDuration)
                .parseArgs("--jit-warmup=1s");
        return warmup;
    }
}
