package dev.lattice.log.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileBlobStoreTest {
    @TempDir
    private Path directory;

    @Test
    void returnsLatestValuesAfterReopening() {
        var store = new FileBlobStore(directory.resolve("blobs"));
        assertThat(store.readBlobs()).isEmpty();

        store.writeBlobs(Map.of("a", new byte[] {1, 2}, "b", new byte[] {3}));
        store.writeBlobs(Map.of("a", new byte[] {4}));

        Map<String, byte[]> blobs = new FileBlobStore(directory.resolve("blobs")).readBlobs();
        assertThat(blobs).containsOnlyKeys("a", "b");
        assertThat(blobs.get("a")).containsExactly(4);
        assertThat(blobs.get("b")).containsExactly(3);
    }

    @Test
    void skipsDamagedAndUnfinishedFiles() throws IOException {
        var store = new FileBlobStore(directory);
        store.writeBlobs(Map.of("intact", new byte[] {1}, "flipped", new byte[] {2}));
        byte[] bytes = Files.readAllBytes(directory.resolve("flipped.blob"));
        Files.write(directory.resolve("next.tmp"), bytes);
        bytes[bytes.length - 1] ^= 1;
        Files.write(directory.resolve("flipped.blob"), bytes);
        Files.write(directory.resolve("zeroed.blob"), new byte[Integer.BYTES]);
        Files.write(directory.resolve("empty.blob"), new byte[0]);

        assertThat(store.readBlobs()).containsOnlyKeys("intact");
    }
}
