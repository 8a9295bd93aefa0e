package dev.lattice.log.rocksdb;

import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.LostRanges;
import dev.lattice.runtime.storage.LostRanges.Range;
import dev.lattice.runtime.storage.StorageException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/** Reads a RocksDB database, either live or at a snapshot. A read that depends on one of the {@link LostRanges} reports corruption. */
class RocksDbReader implements KeyValueReader {
    final RocksDB database;
    final ReadOptions readOptions;
    volatile LostRanges lostRanges;

    RocksDbReader(RocksDB database, ReadOptions readOptions, LostRanges lostRanges) {
        this.lostRanges = lostRanges;
        this.database = database;
        this.readOptions = readOptions;
    }

    static StorageException translateException(String operation, RocksDBException exception) {
        boolean corruption = hasCode(exception, Status.Code.Corruption) || isUnreadableBlock(exception);
        return new StorageException(
                "RocksDB " + operation + " failed: " + exception.getMessage(), corruption, exception);
    }

    /** Returns whether a table file is missing or a read of it failed. Only the message tells those from other failures. */
    private static boolean isUnreadableBlock(RocksDBException exception) {
        String message = String.valueOf(exception.getMessage());
        return hasCode(exception, Status.Code.IOError)
                && (message.contains("While pread") || message.matches("(?s).*for random read: .*sst: No such file.*"));
    }

    private static boolean hasCode(RocksDBException exception, Status.Code code) {
        return exception.getStatus() != null && exception.getStatus().getCode() == code;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        List<Range> overlaps = lostRanges.listOverlaps(Range.fromKey(key));
        try {
            // A value within a lost range was written after the loss.
            byte[] value = database.get(readOptions, key);
            if (value == null && !overlaps.isEmpty()) {
                throw overlaps.get(0).createException();
            }
            return value;
        } catch (RocksDBException exception) {
            throw translateException("read", exception);
        }
    }

    @Override
    public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        List<Range> overlaps = lostRanges.listOverlaps(new Range(startKey, endKey));
        byte[] readableEndKey = overlaps.isEmpty() ? endKey : overlaps.get(0).startKey();
        boolean isStopped = Arrays.compareUnsigned(startKey, readableEndKey) < 0
                && scanValues(startKey, readableEndKey, visitor) != null;
        if (!isStopped && !overlaps.isEmpty()) {
            throw overlaps.get(0).createException();
        }
    }

    @Override
    public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
        LostRanges ranges = lostRanges;
        KeyValue last = iterateRange(startKey, endKey, iterator -> {
            iterator.seekToLast();
            return iterator.isValid() ? new KeyValue(iterator.key(), iterator.value()) : null;
        });
        List<Range> overlaps = ranges.listOverlaps(new Range(last == null ? startKey : last.key(), endKey));
        if (!overlaps.isEmpty()) {
            throw overlaps.get(0).createException();
        }
        return last;
    }

    /** Returns the value at which {@code visitor} has ended the scan, or null. */
    private @Nullable KeyValue scanValues(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        boolean[] hasVisited = {false};
        try {
            return iterateRange(startKey, endKey, iterator -> {
                for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
                    hasVisited[0] = true;
                    var value = new KeyValue(iterator.key(), iterator.value());
                    if (!visitor.test(value)) {
                        return value;
                    }
                }
                return null;
            });
        } catch (StorageException failure) {
            if (hasVisited[0]
                    || !failure.isCorruption()
                    || !TableFileScan.namesLaterFile(database, String.valueOf(failure.getMessage()), startKey)) {
                throw failure;
            }
            try (var scan = new TableFileScan(database, readOptions)) {
                return scan.scanRange(startKey, endKey, visitor);
            } catch (RocksDBException exception) {
                // A file that a compaction has just deleted must not turn corruption into another kind of failure.
                StorageException laterFailure = translateException("scan", exception);
                throw laterFailure.isCorruption() ? laterFailure : failure;
            }
        }
    }

    private @Nullable KeyValue iterateRange(
            byte[] startKey, byte[] endKey, Function<RocksIterator, @Nullable KeyValue> iteration) {
        try (var lowerBound = new Slice(startKey);
                var upperBound = new Slice(endKey);
                var options = new ReadOptions(readOptions);
                RocksIterator iterator = database.newIterator(
                        options.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound))) {
            KeyValue result = iteration.apply(iterator);
            // A failed iterator looks exhausted, which would turn a damaged document into a missing one.
            iterator.status();
            return result;
        } catch (RocksDBException exception) {
            throw translateException("scan", exception);
        }
    }
}
