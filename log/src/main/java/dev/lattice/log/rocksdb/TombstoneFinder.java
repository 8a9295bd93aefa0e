package dev.lattice.log.rocksdb;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.storage.DamageLocator;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.LostRanges;
import dev.lattice.runtime.storage.LostRanges.Range;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the tombstones that a scan of {@code source} cannot reach, because it also reads a bad block of another table file.
 * Each file of {@code directory} is therefore read on its own. A point read then confirms that the tombstone is current.
 */
record TombstoneFinder(Path directory, KeyValueReader source, EntryApplier applier) {
    private static final Logger LOGGER = LoggerFactory.getLogger(TombstoneFinder.class);

    /** Adds the tombstones in {@code unreadableRanges} to {@code batch}, and returns those ranges without their partitions. */
    List<Range> recoverTombstones(List<Range> unreadableRanges, WriteBatch batch) {
        var lostRanges = new LostRanges(unreadableRanges);
        for (byte[] key : findCandidateKeys(unreadableRanges)) {
            byte[][] value = {null};
            if (DamageLocator.tryRead(() -> value[0] = source.get(key))
                    && value[0] != null
                    && applier.isTombstone(new KeyValue(key, value[0]))) {
                batch.put(key, value[0]);
                lostRanges = lostRanges.subtractRange(expandToPartitions(Range.fromKey(key)));
            }
        }
        return lostRanges.ranges();
    }

    private Set<byte[]> findCandidateKeys(List<Range> ranges) {
        var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
        if (ranges.isEmpty()) {
            return keys;
        }
        try (var files = Files.newDirectoryStream(directory, "*.sst");
                var options = new Options();
                var readOptions = new ReadOptions()) {
            for (Path file : files) {
                try (var reader = new SstFileReader(options)) {
                    reader.open(file.toString());
                    for (Range range : ranges) {
                        collectKeys(reader, readOptions, expandToPartitions(range), keys);
                    }
                } catch (RocksDBException exception) {
                    LOGGER.warn("Cannot search file={} for tombstones: {}", file, exception.getMessage());
                }
            }
        } catch (IOException exception) {
            throw new StorageException("Cannot list directory=" + directory + ": " + exception, false, exception);
        }
        return keys;
    }

    /** Reads {@code range} from both ends, because an iterator ends at a bad block. */
    private void collectKeys(SstFileReader reader, ReadOptions readOptions, Range range, Set<byte[]> keys) {
        try (var iterator = reader.newIterator(readOptions)) {
            for (iterator.seek(range.startKey());
                    iterator.isValid() && Arrays.compareUnsigned(iterator.key(), range.endKey()) < 0;
                    iterator.next()) {
                collectKey(iterator, keys);
            }
        }
        try (var iterator = reader.newIterator(readOptions)) {
            for (iterator.seekForPrev(range.endKey());
                    iterator.isValid() && Arrays.compareUnsigned(iterator.key(), range.startKey()) >= 0;
                    iterator.prev()) {
                collectKey(iterator, keys);
            }
        }
    }

    private void collectKey(SstFileReaderIterator iterator, Set<byte[]> keys) {
        byte[] key = iterator.key();
        if (key[0] == EntryApplier.STATE_KEY_TAG && applier.isTombstone(new KeyValue(key, iterator.value()))) {
            keys.add(key);
        }
    }

    private Range expandToPartitions(Range range) {
        return new Range(
                PartitionReader.getPartitionStart(applier, range.startKey()),
                PartitionReader.getPartitionEnd(applier, range.endKey()));
    }
}
