package dev.lattice.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.JavaLauncher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NoisyNeighborCommandTest {
    private static final List<String> CASES =
            List.of("exports", "log-reads", "slow-readers", "stalled-uploads", "rebases");

    /** The latencies depend on the machine, so only the benchmark itself judges them. */
    @Test
    void servesOtherUsersWithHeapsOfOneGibibyte(@TempDir Path directory) throws Exception {
        Path outputFile = directory.resolve("output.txt");
        var builder = new ProcessBuilder(JavaLauncher.createCommand(List.of(
                "bench",
                "noisy-neighbor",
                "--seconds=4",
                "--cases=" + String.join(",", CASES),
                "--temporary-dir=" + directory)));
        builder.environment().put("LATTICE_JAVA_OPTS", "-Xmx1g");
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES)).isTrue();
        } finally {
            process.destroy();
        }

        String output = Files.readString(outputFile);
        assertThat(output).doesNotContain("exited", "no response", "500=");
        // The fourth number counts the other users' unfinished opens and keystrokes.
        CASES.forEach(name -> assertThat(output).containsPattern("(?m)^" + name + "( +[0-9]+){3} +0 "));
        assertThat(output).containsPattern("(?m)^exports .*429=").containsPattern("(?m)^log-reads .*429=");
    }
}
