package dev.lattice.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.DurationParser;
import dev.lattice.cli.LatticeCommand;
import dev.lattice.cli.warmup.JitWarmup.Topology;
import dev.lattice.runtime.netty.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class JitWarmupTest {
    @TempDir
    private Path directory;

    @Test
    void completesAndLeavesNoFiles() throws InterruptedException {
        assertThat(createWarmup("--jit-warmup=1s").runWarmup(new Topology(3, null, true), directory, Assertions::fail))
                .isTrue();

        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void completesByDefaultWithoutCredentials() throws InterruptedException {
        assertThat(createWarmup().runWarmup(new Topology(1, null, false), directory, null))
                .isTrue();
    }

    @Test
    void returnsWithoutThrowingIfDirectoryIsUnusable() throws IOException, InterruptedException {
        Path regularFile = Files.createFile(directory.resolve("file"));

        assertThat(createWarmup("--jit-warmup=1s")
                        .runWarmup(new Topology(1, null, false), regularFile, Assertions::fail))
                .isFalse();
    }

    @Test
    void skipsForZeroDurationAndDeletesFilesOfKilledWarmups() throws IOException, InterruptedException {
        long liveProcessId = ProcessHandle.current().parent().orElseThrow().pid();
        Path inUse = Files.createDirectory(directory.resolve("lattice-warmup-" + liveProcessId + "-1"));
        Files.createDirectories(directory.resolve("lattice-warmup-" + Integer.MAX_VALUE + "-1/store"));
        Files.createDirectory(directory.resolve("lattice-warmup-1234567890123456789"));

        assertThat(createWarmup("--jit-warmup=0s").runWarmup(new Topology(3, null, false), directory, Assertions::fail))
                .isFalse();

        assertThat(directory.toFile().listFiles()).containsExactly(inUse.toFile());
    }

    @Test
    void runsByDefaultWithCredentialsUntilNodeIsAwaited(@TempDir Path secretsDirectory) throws InterruptedException {
        Path credentialsDirectory = secretsDirectory.resolve("credentials");
        LatticeCommand.createCommandLine().execute("credentials", credentialsDirectory.toString());
        var wasAwaited = new AtomicBoolean();
        var detector = new OutageDetector(null) {
            @Override
            boolean isNodeAwaited() {
                wasAwaited.compareAndSet(false, directory.toFile().list().length > 0);
                return wasAwaited.get();
            }
        };

        assertThat(createWarmup()
                        .runWarmup(
                                new Topology(1, new ClusterCredentials(credentialsDirectory), false),
                                directory,
                                () -> detector))
                .isFalse();

        assertThat(wasAwaited).isTrue();
        assertThat(directory).isEmptyDirectory();
    }

    private static JitWarmup createWarmup(String... arguments) {
        var warmup = new JitWarmup();
        new CommandLine(warmup)
                .registerConverter(Duration.class, DurationParser::parseDuration)
                .parseArgs(arguments);
        return warmup;
    }
}
