package dev.lattice.log.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.runtime.RestartRequiredException;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDbStoreTest {
    /** RocksDB opens 16 table files at its start, and the others on demand. */
    private static final int TABLE_COUNT = 24;

    @TempDir
    private Path directory;

    @Test
    void readsRangesInUnsignedOrderWithinBounds() {
        try (var store = openStore()) {
            store.write(
                    new WriteBatch()
                            .put(toBytes(1), toBytes(10))
                            .put(toBytes(200), toBytes(20))
                            .put(toBytes(250), toBytes(30)),
                    false);

            assertThat(scanValues(store, 1, 250)).containsExactly(10, 20);
            assertThat(store.findLast(toBytes(0), toBytes(250)))
                    .extracting(KeyValue::value)
                    .isEqualTo(toBytes(20));
            assertThat(store.findLast(toBytes(2), toBytes(200))).isNull();
        }
    }

    /** The journal is discarded after such a write. */
    @Test
    void syncedEmptyWriteSyncsEarlierWrites() throws IOException {
        try (var store = openStore()) {
            store.write(new WriteBatch().put(toBytes(1), toBytes(10)), false);
            store.write(new WriteBatch(), true);
            store.write(new WriteBatch().put(toBytes(2), toBytes(20)), false);
            FileOperations.copyTree(directory.resolve("store"), directory.resolve("crashed"));
        }
        try (var store = RocksDbStore.open(directory.resolve("crashed"))) {
            assertThat(scanValues(store, 0, 9)).containsExactly(10);
        }
    }

    @Test
    void lostRangeSurvivesRestartUntilDeletionCoversIt() {
        try (var store = openStore()) {
            store.write(new WriteBatch().put(toBytes(1), toBytes(10)).markLost(toBytes(6), toBytes(8)), false);
            store.write(new WriteBatch().put(toBytes(5), toBytes(50)).markLost(toBytes(2), toBytes(4)), true);
        }
        try (var store = openStore();
                var snapshot = store.openSnapshot()) {
            assertThatThrownBy(() -> store.get(toBytes(3))).isInstanceOf(StorageException.class);
            assertThatThrownBy(() -> store.scanRange(toBytes(2), toBytes(9), value -> false))
                    .isInstanceOf(StorageException.class);

            store.write(new WriteBatch().deleteRange(toBytes(2), toBytes(4)), false);

            assertThat(scanValues(store, 0, 6)).containsExactly(10, 50);
            assertThatThrownBy(() -> scanValues(snapshot, 0, 6)).isInstanceOf(StorageException.class);
        }
    }

    @Test
    void snapshotIgnoresLaterWrites() {
        try (var store = openStore()) {
            store.write(new WriteBatch().put(toBytes(1), toBytes(10)), false);
            try (var snapshot = store.openSnapshot()) {
                store.write(new WriteBatch().deleteRange(toBytes(0), toBytes(9)).put(toBytes(2), toBytes(20)), false);

                assertThat(scanValues(snapshot, 0, 9)).containsExactly(10);
                assertThat(scanValues(store, 0, 9)).containsExactly(20);
            }
        }
    }

    @Test
    void reportsDamagedBlockAsCorruptionInsteadOfEmptyRange() throws IOException {
        createDamagedStore();

        try (var store = openStore()) {
            assertThatThrownBy(() -> scanValues(store, 0, 9))
                    .isInstanceOfSatisfying(
                            StorageException.class,
                            exception -> assertThat(exception.isCorruption()).isTrue());
        }
    }

    @Test
    void refusesToReopenOnceCompactionHasMetDamagedFile() throws IOException {
        createDamagedStore();

        try (var store = openStore()) {
            store.write(new WriteBatch().put(toBytes(1), toBytes(10)), true);
            assertThatThrownBy(() -> store.compactRange(toBytes(0), toBytes(9))).isInstanceOf(StorageException.class);
            assertThatThrownBy(() -> store.write(new WriteBatch(), true)).isInstanceOf(IllegalStateException.class);
        }

        assertThatThrownBy(this::openStore)
                .isInstanceOfSatisfying(
                        StorageException.class,
                        exception -> assertThat(exception.isCorruption()).isTrue());
    }

    @Test
    void requiresRestartAfterInputOutputErrorAndLosesNothing() throws IOException {
        Path storeDirectory = directory.resolve("store");
        Path movedDirectory = directory.resolve("moved");
        try (var store = openStore()) {
            store.write(new WriteBatch().put(toBytes(1), toBytes(10)), true);
            // The flush cannot create its files while the directory is gone.
            Files.move(storeDirectory, movedDirectory);
            assertThatThrownBy(() -> store.write(new WriteBatch().put(toBytes(2), toBytes(20)), true))
                    .isInstanceOf(RestartRequiredException.class);
            Files.move(movedDirectory, storeDirectory);
        }
        try (var store = openStore()) {
            store.write(new WriteBatch().put(toBytes(2), toBytes(20)), true);
            assertThat(scanValues(store, 0, 9)).containsExactly(10, 20);
        }
    }

    @Test
    void opensWithoutFlushWhoseManifestRecordIsTorn() throws IOException {
        try (var store = openStore()) {
            store.write(new WriteBatch().put(toBytes(1), toBytes(10)), true);
            store.write(new WriteBatch().put(toBytes(2), toBytes(20)), true);
        }
        // The manifest's copy has no record of an interrupted flush either.
        try (var manifests = Files.newDirectoryStream(directory.resolve("store"), "*MANIFEST-*")) {
            for (Path manifest : manifests) {
                try (var channel = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
                    channel.write(ByteBuffer.allocate(40), channel.size() - 40);
                }
            }
        }
        try (var store = openStore()) {
            assertThat(scanValues(store, 0, 9)).containsExactly(10);
        }
    }

    @Test
    void reportsFailedBlockReadAsCorruption() throws IOException {
        try (var store = openStoreWithUnreadableTables()) {
            assertThatThrownBy(() -> scanValues(store, 0, TABLE_COUNT))
                    .hasMessageContaining("pread")
                    .isInstanceOfSatisfying(
                            StorageException.class,
                            exception -> assertThat(exception.isCorruption()).isTrue());
        }
    }

    @Test
    void readErrorOfCompactionRequiresSalvage() throws IOException {
        try (var store = openStoreWithUnreadableTables()) {
            assertThatThrownBy(() -> store.compactRange(toBytes(0), toBytes(TABLE_COUNT)))
                    .hasMessageContaining("pread");
            assertThatThrownBy(() -> store.write(new WriteBatch(), true)).isInstanceOf(RestartRequiredException.class);
        }
        for (Path table : listTables()) {
            Files.delete(table);
            Files.move(directory.resolve(table.getFileName()), table);
        }

        assertThatThrownBy(() -> openStore().close())
                .isInstanceOfSatisfying(
                        StorageException.class,
                        exception -> assertThat(exception.isCorruption()).isTrue());
    }

    /** Replaces each table file by a link to a directory of the same size, which the system opens but does not read. */
    private RocksDbStore openStoreWithUnreadableTables() throws IOException {
        Path unreadable = Files.createDirectory(directory.resolve("unreadable"));
        for (int index = 0; index < 200 && Files.size(unreadable) < 4096; index++) {
            Files.createFile(unreadable.resolve("x".repeat(100) + index));
        }
        try (var store = openStore()) {
            for (int key = 0; key < TABLE_COUNT; key++) {
                writeTable(store, key, Files.size(unreadable));
            }
        }
        RocksDbStore store = openStore();
        for (Path table : listTables()) {
            Files.move(table, directory.resolve(table.getFileName()));
            Files.createSymbolicLink(table, unreadable);
        }
        return store;
    }

    /** Adjusts the value of {@code key} until its table file has {@code tableBytes}. */
    private static void writeTable(RocksDbStore store, int key, long tableBytes) {
        long valueBytes = tableBytes / 2;
        for (int attempt = 0; attempt < 20; attempt++) {
            var value = new byte[Math.toIntExact(valueBytes)];
            new SplittableRandom(1).nextBytes(value);
            store.write(new WriteBatch().put(toBytes(key), value), true);
            store.compactRange(toBytes(key), toBytes(key));
            long actualBytes = store.database.getLiveFilesMetaData().stream()
                    .filter(table -> Arrays.equals(table.smallestKey(), toBytes(key)))
                    .mapToLong(table -> table.size())
                    .sum();
            if (actualBytes == tableBytes) {
                return;
            }
            valueBytes += tableBytes - actualBytes;
        }
        throw new AssertionError("No value gives a table of tableBytes=" + tableBytes);
    }

    private List<Path> listTables() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("store"))) {
            return files.filter(file -> file.toString().endsWith(".sst")).toList();
        }
    }

    private void createDamagedStore() throws IOException {
        var value = new byte[100_000];
        new SplittableRandom(1).nextBytes(value);
        try (var store = openStore()) {
            store.write(new WriteBatch().put(toBytes(1), value), true);
            store.compactRange(toBytes(0), toBytes(9));
        }
        Path largestTable = listTables().stream()
                .max(Comparator.comparingLong(table -> table.toFile().length()))
                .orElseThrow();
        try (var channel = FileChannel.open(largestTable, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(16), 50_000);
        }
    }

    private RocksDbStore openStore() {
        return RocksDbStore.open(directory.resolve("store"));
    }

    private static List<Integer> scanValues(KeyValueReader reader, int startKey, int endKey) {
        var values = new ArrayList<Integer>();
        reader.scanRange(toBytes(startKey), toBytes(endKey), entry -> values.add((int) entry.value()[0]));
        return values;
    }

    private static byte[] toBytes(int value) {
        return new byte[] {(byte) value};
    }
}
