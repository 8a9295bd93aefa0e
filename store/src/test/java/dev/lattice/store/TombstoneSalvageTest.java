package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.log.rocksdb.StoreSalvage;
import dev.lattice.log.storage.DamageLocator;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.log.storage.StorePurger;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.LostRanges;
import dev.lattice.runtime.storage.LostRanges.Range;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TombstoneSalvageTest {
    private static final int DOCUMENT_COUNT = 30;

    private final DocumentApplier applier = new DocumentApplier();

    @TempDir
    private Path directory;

    /** A block holds about four small documents, or one large one. Those with an even index are deleted. */
    @ParameterizedTest
    @CsvSource({
        "0, 4000",
        "1, 4000",
        "10, 4000",
        "11, 4000",
        "12, 4000",
        "13, 4000",
        "28, 4000",
        "29, 4000",
        "10, 17000",
        "11, 17000",
        "20, 17000"
    })
    void scansBeforeAndAfterSalvageReturnEveryTombstoneAndReportLostDocuments(int damagedIndex, int contentBytes)
            throws IOException {
        Path source = directory.resolve("store");
        List<String> deletedIds = IntStream.range(0, DOCUMENT_COUNT / 2)
                .mapToObj(index -> createId(2 * index))
                .toList();
        try (var store = RocksDbStore.open(source)) {
            store.write(createDocuments(contentBytes), true);
            var deletions = new WriteBatch();
            for (String id : deletedIds) {
                applier.applyEntries(
                        0, List.of(new LogEntry(1, 2, new LogRecord.Deletion(id).encode())), store, deletions);
            }
            StorePurger.recordDeletedRanges(deletions, 0, 2);
            store.write(deletions, true);
        }
        flipBit(source, new String(createContent(damagedIndex, contentBytes), 1_000, 24, StandardCharsets.ISO_8859_1));

        List<String> readableIds;
        try (var store = RocksDbStore.open(source);
                var snapshot = store.openSnapshot()) {
            assertThat(listScannedTombstones(new TombstoneReader(snapshot, 0))).isEqualTo(deletedIds);
            readableIds = listReadableDocuments(snapshot);
        }

        StoreSalvage.copyReadableValues(source, directory.resolve("salvaged"), applier);

        try (var store = RocksDbStore.open(directory.resolve("salvaged"))) {
            assertThat(listScannedTombstones(store)).isEqualTo(deletedIds);
            assertThat(listReadableDocuments(store)).containsAll(readableIds);
            for (int index = 1; index < DOCUMENT_COUNT; index += 2) {
                byte[] key = new DocumentKeys(0, createId(index)).createSnapshotKey(1);
                if (index == damagedIndex
                        || store.hasLostKeys(key, new DocumentKeys(0, createId(index)).createSnapshotKey(2))) {
                    assertThatThrownBy(() -> store.get(key)).isInstanceOf(StorageException.class);
                } else {
                    assertThat(store.get(key)).isEqualTo(createContent(index, contentBytes));
                }
            }
        }
    }

    private static WriteBatch createDocuments(int contentBytes) {
        var batch = new WriteBatch();
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            var keys = new DocumentKeys(0, createId(index));
            var metadata = new DocumentMetadata(
                    DocumentHead.ABSENT.applyRecord(new LogRecord.Creation(createId(index), 1, new byte[1])),
                    SnapshotSchedule.INITIAL,
                    0);
            batch.put(keys.createMetadataKey(), StoredFormat.encodeValue(metadata))
                    .put(keys.createSnapshotKey(1), createContent(index, contentBytes));
        }
        return batch;
    }

    /** Skips damaged documents, as a backup does, and requires that it reads or reports each of the others. */
    private List<String> listScannedTombstones(KeyValueReader store) {
        var ids = new ArrayList<String>();
        var scannedKeys = new TreeSet<byte[]>(Arrays::compareUnsigned);
        var damagedRanges = new ArrayList<Range>();
        Optional<byte[]> startKey = Optional.of(EntryApplier.createKeyPrefix(0));
        while (startKey.isPresent()) {
            Optional<PartitionReader.KeyRange> damage = new PartitionReader(store, applier)
                    .scanUntilDamage(startKey.get(), EntryApplier.createKeyPrefix(1), value -> {
                        assertThat(scannedKeys.add(value.key())).isTrue();
                        if (applier.isTombstone(value)) {
                            ids.add(DocumentKeys.parseDocumentId(value.key()));
                        }
                        return true;
                    });
            damage.ifPresent(range -> damagedRanges.add(new Range(range.startKey(), range.endKey())));
            startKey = damage.map(PartitionReader.KeyRange::endKey);
        }
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            byte[] key = new DocumentKeys(0, createId(index)).createSnapshotKey(1);
            boolean isReported = !new LostRanges(damagedRanges)
                    .listOverlaps(Range.fromKey(key))
                    .isEmpty();
            assertThat(scannedKeys.contains(key) || isReported)
                    .as("index=%d", index)
                    .isEqualTo(index % 2 == 1);
        }
        return ids;
    }

    private List<String> listReadableDocuments(KeyValueReader store) {
        return IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(TombstoneSalvageTest::createId)
                .filter(id -> {
                    byte[] key = new DocumentKeys(0, id).createMetadataKey();
                    return DamageLocator.tryRead(() -> store.scanRange(
                            applier.getPartitionPrefix(key),
                            PartitionReader.getPartitionEnd(applier, key),
                            value -> true));
                })
                .toList();
    }

    private static String createId(int index) {
        return "contract-" + (100 + index);
    }

    private static byte[] createContent(int index, int contentBytes) {
        var content = new byte[contentBytes];
        new SplittableRandom(index).nextBytes(content);
        return content;
    }

    private static void flipBit(Path storeDirectory, String sample) throws IOException {
        int damagedFileCount = 0;
        try (var tables = Files.newDirectoryStream(storeDirectory, "*.sst")) {
            for (Path table : tables) {
                byte[] bytes = Files.readAllBytes(table);
                int offset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(sample);
                if (offset >= 0) {
                    bytes[offset] ^= 1;
                    Files.write(table, bytes);
                    damagedFileCount++;
                }
            }
        }
        assertThat(damagedFileCount).isOne();
    }
}
