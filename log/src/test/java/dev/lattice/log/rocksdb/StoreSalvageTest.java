package dev.lattice.log.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreSalvageTest {
    private static final int SHARD_COUNT = 3;
    private static final int KEY_COUNT = 200;
    private static final int DAMAGED_SHARD = 1;
    private static final int VALUE_BYTES = 4_000;

    /** A block of 16 KiB holds this many values. */
    private static final int MAX_VALUES_PER_BLOCK = 5;

    /** Each key is a partition, and the value {1} is its tombstone. */
    private static final EntryApplier APPLIER = new EntryApplier() {
        @Override
        public void applyEntries(int shard, List<LogEntry> entries, KeyValueReader store, WriteBatch batch) {
            throw new UnsupportedOperationException("A salvage applies no entries");
        }

        @Override
        public boolean isTombstone(KeyValueReader.KeyValue value) {
            return Arrays.equals(value.value(), new byte[] {1});
        }

        @Override
        public byte[] getPartitionPrefix(byte[] key) {
            return Arrays.copyOf(key, createKey(0, 0).length);
        }
    };

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void losesOnlyKeysOfBadBlocksAndNeverReturnsTheirEarlierValues(int seed) throws IOException {
        int[] damagedIndexes = new SplittableRandom(seed)
                .ints(10, KEY_COUNT - 10)
                .distinct()
                .limit(2)
                .toArray();

        try (var store = createSalvagedStore(damagedIndexes)) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                List<Integer> lostIndexes = new ArrayList<>();
                for (int index = 0; index < KEY_COUNT; index++) {
                    try {
                        assertThat(store.get(createKey(shard, index))).isEqualTo(createValue(shard, index));
                    } catch (StorageException exception) {
                        assertThat(exception.isCorruption()).isTrue();
                        lostIndexes.add(index);
                    }
                }
                assertThat(hasLostKeys(store, shard)).isEqualTo(shard == DAMAGED_SHARD);
                if (shard == DAMAGED_SHARD) {
                    assertThat(lostIndexes)
                            .contains(damagedIndexes[0], damagedIndexes[1])
                            .hasSizeLessThanOrEqualTo(2 * MAX_VALUES_PER_BLOCK);
                } else {
                    assertThat(lostIndexes).isEmpty();
                }
            }
            assertThat(StoreFormat.readAppliedPosition(store, 2)).isEqualTo(new LogPosition(1, 7));
        }
    }

    /** The keys that follow the ever shorter prefixes of the first damaged key are all in bad blocks. */
    @Test
    void keepsKeysBetweenBadBlocks() throws IOException {
        try (var store = createSalvagedStore(48, 50, 100)) {
            for (int index = 50 + MAX_VALUES_PER_BLOCK; index <= 100 - MAX_VALUES_PER_BLOCK; index++) {
                assertThat(store.get(createKey(DAMAGED_SHARD, index))).isEqualTo(createValue(DAMAGED_SHARD, index));
            }
        }
    }

    /** A seek reads the first block of every later table file of level 0, whatever its end key. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void keepsKeysBeforeTableFileWithBadFirstBlock(int fileCount) throws IOException {
        int damagedIndex = 100;
        Path source = directory.resolve("store");
        try (var store = RocksDbStore.open(source)) {
            for (int firstIndex = 0; firstIndex < 50 * fileCount; firstIndex += 50) {
                var batch = new WriteBatch();
                for (int index = firstIndex; index < firstIndex + 50; index++) {
                    batch.put(createKey(DAMAGED_SHARD, index), createValue(DAMAGED_SHARD, index));
                }
                store.write(batch, true);
            }
        }
        flipBit(source, new String(createValue(DAMAGED_SHARD, damagedIndex), 1_000, 24, StandardCharsets.ISO_8859_1));
        StoreSalvage.copyReadableValues(source, directory.resolve("salvaged"), APPLIER);

        try (var store = RocksDbStore.open(directory.resolve("salvaged"))) {
            assertThat(store.hasLostKeys(createKey(DAMAGED_SHARD, 0), createKey(DAMAGED_SHARD, damagedIndex - 1)))
                    .isFalse();
            assertThatThrownBy(() -> store.get(createKey(DAMAGED_SHARD, damagedIndex)))
                    .isInstanceOf(StorageException.class);
            assertThat(store.get(createKey(DAMAGED_SHARD, 149))).isEqualTo(createValue(DAMAGED_SHARD, 149));
        }
    }

    /** About 100 of these keys are false positives of the damaged file's Bloom filter. */
    @Test
    void readsKeysOutsideOnlyTableFileDespiteItsBadBlock() throws IOException {
        Path source = directory.resolve("store");
        try (var store = RocksDbStore.open(source)) {
            var batch = new WriteBatch();
            for (int index = 0; index < KEY_COUNT; index++) {
                batch.put(createKey(DAMAGED_SHARD, index), createValue(DAMAGED_SHARD, index));
            }
            store.write(batch, true);
        }
        flipBit(source, new String(createValue(DAMAGED_SHARD, 0), 1_000, 24, StandardCharsets.ISO_8859_1));

        try (var store = RocksDbStore.open(source)) {
            for (int index = 0; index < 10_000; index++) {
                assertThat(store.get(createKey(0, index))).isNull();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void scansCurrentAndSnapshotValuesBeforeTableFileWithBadFirstBlock(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        Path source = directory.resolve("store");
        try (var store = RocksDbStore.open(source)) {
            store.write(new WriteBatch().put(createKey(DAMAGED_SHARD, 100), createValue(DAMAGED_SHARD, 100)), true);
        }
        flipBit(source, new String(createValue(DAMAGED_SHARD, 100), 1_000, 24, StandardCharsets.ISO_8859_1));
        try (var store = RocksDbStore.open(source)) {
            var expectedValues = new TreeMap<Integer, Byte>();
            changeRandomKeys(store, random, expectedValues);
            var snapshotValues = new TreeMap<>(expectedValues);
            try (var snapshot = store.openSnapshot()) {
                changeRandomKeys(store, random, expectedValues);

                assertScanEndsAtBadBlock(store, expectedValues);
                assertScanEndsAtBadBlock(snapshot, snapshotValues);
            }
        }
    }

    /** Leaves two table files and a memtable. */
    private static void changeRandomKeys(KeyValueStore store, SplittableRandom random, TreeMap<Integer, Byte> values) {
        for (int count = 1; count <= 250; count++) {
            int index = random.nextInt(95);
            var batch = new WriteBatch();
            if (random.nextInt(20) == 0) {
                batch.deleteRange(createKey(DAMAGED_SHARD, index), createKey(DAMAGED_SHARD, index + 4));
                values.subMap(index, index + 4).clear();
            } else if (random.nextInt(4) == 0) {
                batch.delete(createKey(DAMAGED_SHARD, index));
                values.remove(index);
            } else {
                byte value = (byte) random.nextInt();
                batch.put(createKey(DAMAGED_SHARD, index), new byte[] {value});
                values.put(index, value);
            }
            store.write(batch, count % 100 == 0);
        }
    }

    private static void assertScanEndsAtBadBlock(KeyValueReader reader, TreeMap<Integer, Byte> expectedValues) {
        List<KeyValueReader.KeyValue> values = new ArrayList<>();
        assertThatThrownBy(
                        () -> reader.scanRange(createKey(DAMAGED_SHARD, 0), createKey(DAMAGED_SHARD, 101), values::add))
                .isInstanceOfSatisfying(
                        StorageException.class,
                        exception -> assertThat(exception.isCorruption()).isTrue());
        assertThat(values)
                .usingRecursiveComparison()
                .isEqualTo(expectedValues.entrySet().stream()
                        .map(entry -> new KeyValueReader.KeyValue(
                                createKey(DAMAGED_SHARD, entry.getKey()), new byte[] {entry.getValue()}))
                        .toList());
    }

    @Test
    void keepsTombstoneThatReplacedValuesOfBadBlock() throws IOException {
        Path source = directory.resolve("store");
        byte[] tombstone = {1};
        try (var store = RocksDbStore.open(source)) {
            var batch = new WriteBatch();
            for (int index = 0; index < KEY_COUNT; index++) {
                batch.put(createKey(DAMAGED_SHARD, index), createValue(DAMAGED_SHARD, index));
            }
            store.write(batch, true);
            store.write(
                    new WriteBatch()
                            .deleteRange(createKey(DAMAGED_SHARD, 101), createKey(DAMAGED_SHARD, 102))
                            .put(createKey(DAMAGED_SHARD, 101), tombstone),
                    true);
        }
        flipBit(source, new String(createValue(DAMAGED_SHARD, 101), 1_000, 24, StandardCharsets.ISO_8859_1));
        StoreSalvage.copyReadableValues(source, directory.resolve("salvaged"), APPLIER);

        try (var store = RocksDbStore.open(directory.resolve("salvaged"))) {
            assertThat(store.get(createKey(DAMAGED_SHARD, 101))).isEqualTo(tombstone);
        }
    }

    @Test
    void opensStoreWithLostRangesMarkerOfEarlierRelease() throws IOException {
        createSalvagedStore(100).close();
        Files.writeString(directory.resolve("salvaged/DAMAGED"), "The store has lost key ranges\n");

        try (var store = RocksDbStore.open(directory.resolve("salvaged"))) {
            assertThat(hasLostKeys(store, DAMAGED_SHARD)).isTrue();
        }
    }

    /** A partition whose key is missing from the index would count as unchanged. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsChangeIndexOnlyIfItIsComplete(boolean isDamaged) throws IOException {
        Path source = directory.resolve("store");
        try (var store = RocksDbStore.open(source)) {
            var batch = new WriteBatch();
            for (int index = 0; index < KEY_COUNT; index++) {
                batch.put(new byte[] {StoreFormat.CHANGE_INDEX_TAG, (byte) index}, createValue(0, index));
            }
            store.write(batch, true);
        }
        if (isDamaged) {
            flipBit(source, new String(createValue(0, 100), 1_000, 24, StandardCharsets.ISO_8859_1));
        }
        StoreSalvage.copyReadableValues(source, directory.resolve("salvaged"), APPLIER);

        List<KeyValueReader.KeyValue> values = new ArrayList<>();
        try (var store = RocksDbStore.open(directory.resolve("salvaged"))) {
            store.scanRange(
                    new byte[] {StoreFormat.CHANGE_INDEX_TAG},
                    new byte[] {StoreFormat.CHANGE_INDEX_TAG + 1},
                    values::add);
        }
        assertThat(values).hasSize(isDamaged ? 0 : KEY_COUNT);
    }

    @Test
    void reportsMissingTableFileAsCorruption() throws IOException {
        Path source = directory.resolve("store");
        try (var store = RocksDbStore.open(source)) {
            store.write(new WriteBatch().put(createKey(DAMAGED_SHARD, 0), createValue(DAMAGED_SHARD, 0)), true);
        }
        try (var tables = Files.newDirectoryStream(source, "*.sst")) {
            for (Path table : tables) {
                Files.delete(table);
            }
        }

        StoreSalvage.copyReadableValues(source, directory.resolve("salvaged"), APPLIER);

        try (var store = RocksDbStore.open(directory.resolve("salvaged"))) {
            assertThatThrownBy(() -> store.get(createKey(DAMAGED_SHARD, 0)))
                    .isInstanceOfSatisfying(
                            StorageException.class,
                            exception -> assertThat(exception.isCorruption()).isTrue());
        }
    }

    @Test
    void rangeReadsFailAtLostKeysUntilShardIsDeleted() throws IOException {
        byte[] startKey = createKey(DAMAGED_SHARD, 0);
        byte[] endKey = createKey(DAMAGED_SHARD, KEY_COUNT);
        try (var store = createSalvagedStore(100);
                var snapshot = store.openSnapshot()) {
            List<KeyValueReader.KeyValue> values = new ArrayList<>();
            assertThatThrownBy(() -> store.scanRange(startKey, endKey, values::add))
                    .isInstanceOf(StorageException.class);
            assertThat(values).hasSizeBetween(100 - MAX_VALUES_PER_BLOCK, 100);
            store.scanRange(startKey, endKey, value -> false);
            assertThat(store.findLast(startKey, endKey)).isNotNull();
            assertThatThrownBy(() -> store.findLast(startKey, createKey(DAMAGED_SHARD, 101)))
                    .isInstanceOf(StorageException.class);

            var batch = new WriteBatch();
            StoreFormat.deleteShard(batch, DAMAGED_SHARD);
            store.write(batch, true);
            store.compactRange(startKey, endKey);

            assertThat(store.findLast(startKey, endKey)).isNull();
            assertThatThrownBy(() -> snapshot.get(createKey(DAMAGED_SHARD, 100)))
                    .isInstanceOf(StorageException.class);
        }
        try (var store = RocksDbStore.open(directory.resolve("salvaged"))) {
            assertThat(hasLostKeys(store, DAMAGED_SHARD)).isFalse();
        }
    }

    /** Each key has an earlier value in a lower level, which the damage would uncover. */
    private RocksDbStore createSalvagedStore(int... damagedIndexes) throws IOException {
        Path source = directory.resolve("store");
        try (var store = RocksDbStore.open(source)) {
            var earlierBatch = new WriteBatch();
            var batch = new WriteBatch();
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                StoreFormat.putAppliedPrefix(batch, shard, new LogPrefix(new LogPosition(1, 7), 1));
                for (int index = 0; index < KEY_COUNT; index++) {
                    earlierBatch.put(createKey(shard, index), new byte[] {1});
                    batch.put(createKey(shard, index), createValue(shard, index));
                }
            }
            store.write(earlierBatch, true);
            store.compactRange(new byte[] {0}, new byte[] {-1});
            store.write(batch, true);
        }
        for (int index : damagedIndexes) {
            flipBit(source, new String(createValue(DAMAGED_SHARD, index), 1_000, 24, StandardCharsets.ISO_8859_1));
        }
        StoreSalvage.copyReadableValues(source, directory.resolve("salvaged"), APPLIER);
        return RocksDbStore.open(directory.resolve("salvaged"));
    }

    private static void flipBit(Path storeDirectory, String sample) throws IOException {
        try (var tables = Files.newDirectoryStream(storeDirectory, "*.sst")) {
            for (Path table : tables) {
                byte[] bytes = Files.readAllBytes(table);
                int offset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(sample);
                if (offset >= 0) {
                    bytes[offset] ^= 1;
                    Files.write(table, bytes);
                }
            }
        }
    }

    private static boolean hasLostKeys(KeyValueStore store, int shard) {
        return store.hasLostKeys(EntryApplier.createKeyPrefix(shard), StoreFormat.createStateEndKey(shard));
    }

    private static byte[] createKey(int shard, int index) {
        return new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(shard))
                .writeString("an-id-with-a-long-common-prefix-" + (1_000 + index) + "-and-a-suffix")
                .toByteArray();
    }

    /** The values of the last shard take more than one batch to copy. */
    private static byte[] createValue(int shard, int index) {
        var value = new byte[shard == SHARD_COUNT - 1 ? 6 * VALUE_BYTES : VALUE_BYTES];
        new SplittableRandom((long) shard * KEY_COUNT + index).nextBytes(value);
        return value;
    }
}
