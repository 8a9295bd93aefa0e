package dev.lattice.log.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ManifestCopyTest {
    private enum Damage {
        FIRST_BYTE,
        MIDDLE_BYTE,
        LAST_BYTE,
        TRUNCATED,
        EMPTY,
        DELETED
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void keepsEveryValueIfManifestOrCopyIsDamaged(Damage damage) throws IOException {
        byte key = 0;
        for (boolean endsWithCompaction : new boolean[] {false, true}) {
            for (String prefix : new String[] {"", ManifestCopy.FILE_PREFIX}) {
                try (var store = RocksDbStore.open(getStoreDirectory())) {
                    for (int count = 0; count < 3; count++) {
                        key++;
                        store.write(
                                new WriteBatch()
                                        .put(new byte[] {key}, new byte[] {key})
                                        .delete(new byte[] {(byte) (key - 1)}),
                                true);
                    }
                    if (endsWithCompaction) {
                        store.compactRange(new byte[0], new byte[] {Byte.MAX_VALUE});
                    }
                }

                damageFile(getStoreDirectory().resolve(prefix + readManifestName()), damage);

                try (var store = RocksDbStore.open(getStoreDirectory())) {
                    assertThat(store.get(new byte[] {key})).containsExactly(key);
                    assertThat(store.get(new byte[] {(byte) (key - 1)})).isNull();
                }
            }
        }
    }

    @Test
    void keepsRecordsThatCopyLacks() throws IOException {
        byte[] earlyCopy;
        try (var store = RocksDbStore.open(getStoreDirectory())) {
            earlyCopy = Files.readAllBytes(getCopyPath());
            store.write(new WriteBatch().put(new byte[] {1}, new byte[] {2}), true);
        }
        Files.write(getCopyPath(), earlyCopy);

        damageFile(getStoreDirectory().resolve(readManifestName()), Damage.FIRST_BYTE);

        try (var store = RocksDbStore.open(getStoreDirectory());
                var copies = Files.newDirectoryStream(getStoreDirectory(), ManifestCopy.FILE_PREFIX + "*")) {
            assertThat(store.get(new byte[] {1})).containsExactly(2);
            assertThat(copies).containsExactly(getCopyPath());
        }
    }

    private static void damageFile(Path file, Damage damage) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        switch (damage) {
            case FIRST_BYTE -> bytes[0] ^= 1;
            case MIDDLE_BYTE -> bytes[bytes.length / 2] ^= 1;
            case LAST_BYTE -> bytes[bytes.length - 1] ^= 1;
            case TRUNCATED -> bytes = Arrays.copyOf(bytes, bytes.length / 2);
            case EMPTY -> bytes = new byte[0];
            case DELETED -> {
                Files.delete(file);
                return;
            }
        }
        Files.write(file, bytes);
    }

    private Path getStoreDirectory() {
        return directory.resolve("store");
    }

    private Path getCopyPath() throws IOException {
        return getStoreDirectory().resolve(ManifestCopy.FILE_PREFIX + readManifestName());
    }

    private String readManifestName() throws IOException {
        return Files.readString(getStoreDirectory().resolve("CURRENT")).strip();
    }
}
