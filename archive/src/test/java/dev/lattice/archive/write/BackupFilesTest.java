package dev.lattice.archive.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.ShardCopy;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.archive.format.ValueFile;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.StoredRevocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFilesTest {
    private static final BaseManifest MANIFEST = new BaseManifest(
            BaseManifest.FORMAT_VERSION,
            "backup",
            1,
            1,
            FeatureLevel.HIGHEST,
            "2027-01-07T00:00:00Z",
            0,
            List.of(new StoredRevocation("former", Revocation.ALL_DOCUMENTS, 1, StoredRevocation.OPERATOR)),
            List.of(new ShardCopy(
                    0,
                    new ShardCursor(1, 2, 3, 4, 5, 6),
                    7,
                    new TreeMap<>(Map.of("", 4L, "m\1", 5L)),
                    8,
                    9,
                    List.of(new ValueFile("shard-0000-0.zst", 10, "ab")),
                    List.of(),
                    List.of("omitted"))));

    @TempDir
    Path directory;

    @Test
    void secondBackupCannotUseDirectoryBeforeOrAfterFirstHasWritten() throws IOException {
        ObjectStore store = ObjectStore.open(directory.toString());
        String markerKey = Backup.reserveStore(store, "first");
        assertThatThrownBy(() -> Backup.reserveStore(store, "second")).hasMessageContaining("another backup");

        MANIFEST.writeManifest(store);
        store.deleteObject(markerKey);

        assertThatThrownBy(() -> Backup.reserveStore(store, "second")).hasMessageContaining("is not empty");
        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("manifest.json", "manifest.sha256");
        assertThat(BaseManifest.readManifest(store)).isEqualTo(MANIFEST);
    }

    @Test
    void acceptsTheRootOfANewVolume() throws IOException {
        Files.createDirectory(directory.resolve("lost+found"));

        assertThat(directory.resolve(Backup.reserveStore(ObjectStore.open(directory.toString()), "first")))
                .exists();
    }

    @Test
    void refusesManifestWithDamagedRevocation() throws IOException {
        ObjectStore store = ObjectStore.open(directory.toString());
        MANIFEST.writeManifest(store);
        Path file = directory.resolve("manifest.json");
        Files.writeString(file, Files.readString(file).replace("former", "farmer"));

        assertThatThrownBy(() -> BaseManifest.readManifest(store)).hasMessageContaining("damaged: its SHA-256 differs");
    }
}
