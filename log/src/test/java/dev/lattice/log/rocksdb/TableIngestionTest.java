package dev.lattice.log.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableIngestionTest {
    private static final byte[] POSITION_KEY = {1};
    private static final byte[] FIRST_KEY = {10};
    private static final byte[] SECOND_KEY = {(byte) 200};
    private static final byte[] LARGE_VALUE = new byte[1 << 20];

    @TempDir
    private Path directory;

    @Test
    void writesUnsortedValuesAndTheRestOfTheBatchUnseenByEarlierSnapshots() {
        try (var store = RocksDbStore.open(directory.resolve("store"));
                KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
            store.write(createBatch(), false);

            assertThat(store.get(FIRST_KEY)).isEqualTo(LARGE_VALUE);
            assertThat(store.get(SECOND_KEY)).containsExactly(2);
            assertThat(store.get(POSITION_KEY)).containsExactly(1);
            assertThat(snapshot.get(FIRST_KEY)).isNull();
            assertThat(store.database.getLiveFilesMetaData())
                    .filteredOn(file -> Arrays.equals(file.smallestKey(), FIRST_KEY))
                    .singleElement()
                    .satisfies(file -> assertThat(file.level()).isEqualTo(store.database.numberLevels() - 1));
        }
    }

    @Test
    void crashKeepsEarlierWritesToTheSameKeysAndTheBatchCanBeRepeated() throws IOException {
        byte[] earlierKey = {2};
        try (var store = RocksDbStore.open(directory.resolve("store"))) {
            store.write(new WriteBatch().put(earlierKey, new byte[] {7}).deleteRange(FIRST_KEY, SECOND_KEY), false);
            store.write(createBatch(), false);
            store.write(new WriteBatch().delete(SECOND_KEY), false);
            FileOperations.copyTree(directory.resolve("store"), directory.resolve("crashed"));
        }
        try (var store = RocksDbStore.open(directory.resolve("crashed"))) {
            assertThat(store.get(earlierKey)).containsExactly(7);
            assertThat(store.get(FIRST_KEY)).isEqualTo(LARGE_VALUE);
            assertThat(store.get(POSITION_KEY)).isNull();

            store.write(createBatch(), false);
            store.write(new WriteBatch().delete(SECOND_KEY), true);

            assertThat(store.get(FIRST_KEY)).isEqualTo(LARGE_VALUE);
            assertThat(store.get(SECOND_KEY)).isNull();
        }
    }

    private static WriteBatch createBatch() {
        return new WriteBatch()
                .putIndependent(SECOND_KEY, new byte[] {2})
                .put(POSITION_KEY, new byte[] {1})
                .putIndependent(FIRST_KEY, LARGE_VALUE);
    }
}
