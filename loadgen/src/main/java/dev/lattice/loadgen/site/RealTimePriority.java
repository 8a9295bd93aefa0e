package dev.lattice.loadgen.site;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a thread preempt all ordinary threads on Linux. The JVM's own priorities end at nice -5. */
final class RealTimePriority {
    private static final Logger LOGGER = LoggerFactory.getLogger(RealTimePriority.class);

    private RealTimePriority() {}

    /** Needs {@code chrt}, and root or {@code ulimit -r 1}. Otherwise it logs why the thread keeps its priority. */
    static void requestForCurrentThread() {
        try {
            String threadId = Files.readSymbolicLink(Path.of("/proc/thread-self"))
                    .toFile()
                    .getName();
            Process process = new ProcessBuilder("chrt", "--rr", "--reset-on-fork", "--pid", "1", threadId)
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException(output.strip());
            }
        } catch (IOException exception) {
            LOGGER.warn(
                    "The relay has no real-time priority, so it will lag on busy cores: {}", exception.getMessage());
        }
    }
}
