package dev.lattice.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@link BurstProgram} in a JVM with the options of a node. */
class PeriodicCollectorTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"gateway", "sequencer"})
    void returnsTheHeapOfABurstWithoutAFullCollection(String role) throws Exception {
        assertThat(runBurstProgram(role, "")).contains("heap returned").doesNotContain("Pause Full");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-XX:-ExplicitGCInvokesConcurrent", "-XX:-UseG1GC -XX:+UseSerialGC"})
    void doesNotStartIfACollectionWouldPauseTheNode(String javaOptions) throws Exception {
        assertThat(runBurstProgram("sequencer", javaOptions)).contains("not started");
    }

    private String runBurstProgram(String role, String javaOptions) throws Exception {
        Path outputFile = directory.resolve("output");
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("lattice.home"), "conf", role + ".jvm")));
        command.addAll(List.of(("-Xmx1g -Xlog:gc " + javaOptions).split(" ")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), BurstProgram.class.getName()));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        process.waitFor(2, TimeUnit.MINUTES);
        process.destroyForcibly().waitFor();
        return Files.readString(outputFile);
    }

    /** Promotes a burst of objects to the old generation, drops them, and waits until the heap has shrunk. */
    static final class BurstProgram {
        private static final int BURST_BYTES = 256 << 20;
        private static final int ARRAY_BYTES = 16 << 10;

        private BurstProgram() {}

        public static void main(String[] arguments) throws InterruptedException {
            var arrays = new ArrayList<byte[]>();
            while (arrays.size() < BURST_BYTES / ARRAY_BYTES) {
                arrays.add(new byte[ARRAY_BYTES]);
            }
            arrays.clear();
            if (!PeriodicCollector.startIfConcurrent(Duration.ofMillis(50))) {
                System.out.println("not started");
                return;
            }
            while (Runtime.getRuntime().totalMemory() > BURST_BYTES / 4) {
                Thread.sleep(20);
            }
            System.out.println("heap returned");
        }
    }
}
