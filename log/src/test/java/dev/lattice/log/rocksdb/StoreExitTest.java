package dev.lattice.log.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** journal/bugs/halt-during-compaction.md */
class StoreExitTest {
    private static final int EXIT_CODE = 42;

    @Test
    void exitsIfJvmHaltsDuringCompaction(@TempDir Path directory) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        HaltingWriter.class.getName(),
                        directory.resolve("store").toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output.log").toFile())
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).isEqualTo(EXIT_CODE);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** Halts as a node does, after the flush that starts a compaction of level 0. */
    static final class HaltingWriter {
        private HaltingWriter() {}

        public static void main(String[] arguments) throws InterruptedException {
            var store = RocksDbStore.open(Path.of(arguments[0]));
            var random = new SplittableRandom(1);
            for (int fileIndex = 0; fileIndex < RocksDbStore.LEVEL_0_FILE_COUNT; fileIndex++) {
                var batch = new WriteBatch();
                for (int keyIndex = 0; keyIndex < 50_000; keyIndex++) {
                    byte[] key = new byte[16];
                    random.nextBytes(key);
                    batch.put(key, key);
                }
                store.write(batch, true);
            }
            Thread.sleep(30);
            Runtime.getRuntime().halt(EXIT_CODE);
        }
    }
}
