package dev.lattice.log.rocksdb;

import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/** Reads a RocksDB database, either live or at a snapshot. */
class RocksDbReader implements KeyValueReader {
    final RocksDB database;
    final ReadOptions readOptions;

    RocksDbReader(RocksDB database, ReadOptions readOptions) {
        this.database = database;
        this.readOptions = readOptions;
    }

    static StorageException translateException(String operation, RocksDBException exception) {
        boolean corruption = hasCode(exception, Status.Code.Corruption) || isUnreadableBlock(exception);
        return new StorageException(
                "RocksDB " + operation + " failed: " + exception.getMessage(), corruption, exception);
    }

    /** Returns whether a read of an open table file failed. Only the message tells that from a failed open or write. */
    static boolean isUnreadableBlock(RocksDBException exception) {
        return hasCode(exception, Status.Code.IOError)
                && String.valueOf(exception.getMessage()).contains("While pread");
    }

    private static boolean hasCode(RocksDBException exception, Status.Code code) {
        return exception.getStatus() != null && exception.getStatus().getCode() == code;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        try {
            return database.get(readOptions, key);
        } catch (RocksDBException exception) {
            throw translateException("read", exception);
        }
    }

    @Override
    public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        iterateRange(startKey, endKey, iterator -> {
            iterator.seek(startKey);
            while (iterator.isValid() && visitor.test(new KeyValue(iterator.key(), iterator.value()))) {
                iterator.next();
            }
            return null;
        });
    }

    @Override
    public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
        return iterateRange(startKey, endKey, iterator -> {
            iterator.seekToLast();
            return iterator.isValid() ? new KeyValue(iterator.key(), iterator.value()) : null;
        });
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
