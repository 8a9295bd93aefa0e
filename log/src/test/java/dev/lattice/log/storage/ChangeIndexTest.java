package dev.lattice.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.log.storage.PartitionReader.KeyRange;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeIndexTest {
    private static final int PARTITION_COUNT = 40;
    private static final KeyRange RANGE = new KeyRange(new byte[] {5}, new byte[] {35});

    /** The payload of each entry is the prefix of the partition that it changes. */
    private final ChangeIndex changeIndex = new ChangeIndex(0, new EntryApplier() {
        @Override
        public void applyEntries(int shard, List<LogEntry> entries, KeyValueReader store, WriteBatch batch) {}

        @Override
        public List<byte[]> listChangedPartitions(int shard, LogEntry entry) {
            return List.of(entry.payload());
        }
    });

    private final List<LogEntry> log = new ArrayList<>();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void listsChangesOnlyAfterPositionsOfItsOwnLogThatItCovers(int seed) {
        var random = new SplittableRandom(seed);
        try (var store = RocksDbStore.open(directory.resolve("store"))) {
            applyBatches(store, random, true);
            applyBatches(store, random, false);
            assertThat(listChanges(store, getPosition(1))).isEmpty();
            int firstCoveredIndex = log.size();
            applyBatches(store, random, true);

            for (int index = 1; index <= log.size(); index++) {
                LogPosition position = getPosition(index);
                List<Byte> expectedPrefixes = log.subList(index, log.size()).stream()
                        .filter(entry -> entry.payload().length > 0)
                        .map(entry -> entry.payload()[0])
                        .filter(prefix -> prefix >= 5 && prefix < 35)
                        .distinct()
                        .sorted()
                        .toList();
                assertThat(listChanges(store, position))
                        .isEqualTo(index < firstCoveredIndex ? Optional.empty() : Optional.of(expectedPrefixes));
                // A forced recovery has dropped such entries: of an epoch that this log lacks, or after an epoch's end.
                assertThat(listChanges(store, new LogPosition(position.epoch() + 1, index)))
                        .isEmpty();
                if (index == log.size() || getPosition(index + 1).epoch() != position.epoch()) {
                    assertThat(listChanges(store, new LogPosition(position.epoch(), index + 1)))
                            .isEmpty();
                }
            }
        }
    }

    /** An earlier release neither updates the index nor deletes it when a copy replaces the log. */
    @Test
    void forgetsEpochsOfLogThatEarlierReleaseHasReplaced() {
        var random = new SplittableRandom(1);
        try (var store = RocksDbStore.open(directory.resolve("store"))) {
            applyBatches(store, random, true);
            applyBatches(store, random, true);
            applyBatches(store, random, true);
            List<LogPosition> droppedPositions = IntStream.rangeClosed(1, log.size())
                    .mapToObj(this::getPosition)
                    .toList();
            log.clear();
            log.add(new LogEntry(1_000, 1, new byte[0]));
            applyBatches(store, random, false);
            applyBatches(store, random, true);

            assertThat(droppedPositions)
                    .allMatch(position -> listChanges(store, position).isEmpty());
        }
    }

    /** Uses only even epochs. */
    private void applyBatches(KeyValueStore store, SplittableRandom random, boolean isIndexed) {
        for (int batchCount = 0; batchCount < 10; batchCount++) {
            LogPosition previous = getPosition(log.size());
            for (int entryCount = random.nextInt(1, 10); entryCount > 0; entryCount--) {
                long epoch = getPosition(log.size()).epoch();
                log.add(
                        epoch == 0 || random.nextInt(8) == 0
                                ? new LogEntry(epoch + 2, log.size() + 1, new byte[0])
                                : new LogEntry(
                                        epoch, log.size() + 1, new byte[] {(byte) random.nextInt(PARTITION_COUNT)}));
            }
            var batch = new WriteBatch();
            if (isIndexed) {
                changeIndex.putEntries(
                        store, new EntryBatch(previous, log.subList((int) previous.index(), log.size())), batch);
            }
            StoreFormat.putAppliedPrefix(batch, 0, new LogPrefix(getPosition(log.size()), 1));
            store.write(batch, false);
        }
    }

    private Optional<List<Byte>> listChanges(KeyValueStore store, LogPosition position) {
        return changeIndex
                .listChangedPartitions(store, position, RANGE)
                .map(prefixes -> prefixes.stream().map(prefix -> prefix[0]).toList());
    }

    private LogPosition getPosition(int index) {
        return index == 0
                ? LogPosition.START
                : new LogPosition(log.get(index - 1).epoch(), index);
    }
}
