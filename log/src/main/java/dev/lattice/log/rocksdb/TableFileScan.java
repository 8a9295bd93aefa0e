package dev.lattice.log.rocksdb;

import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractRocksIterator;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksObject;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * A scan that reads a table file only once it has reached that file's first key. RocksDB's own seek reads the first block
 * of every later file of level 0, whatever its end key, so one bad block would hide all the keys before it. The files and
 * the memtables supply the keys, and point reads the current values, which is several times slower.
 */
final class TableFileScan implements AutoCloseable {
    /** The next key of a source. {@code iterator} is null until {@code file} is opened. */
    private record Cursor(
            byte[] key,
            @Nullable AbstractRocksIterator<?> iterator,
            @Nullable LiveFileMetaData file) {}

    private final RocksDB database;
    private final @Nullable Snapshot ownSnapshot;
    private final ReadOptions readOptions;
    private final Deque<RocksObject> resources = new ArrayDeque<>();
    private final PriorityQueue<Cursor> cursors =
            new PriorityQueue<>(Comparator.comparing(Cursor::key, Arrays::compareUnsigned));

    TableFileScan(RocksDB database, ReadOptions sourceOptions) {
        this.database = database;
        ownSnapshot = sourceOptions.snapshot() == null ? database.getSnapshot() : null;
        readOptions = addResource(new ReadOptions(sourceOptions));
        if (ownSnapshot != null) {
            readOptions.setSnapshot(ownSnapshot);
        }
    }

    /** Returns whether {@code errorMessage} names a table file whose keys all follow {@code key}. */
    static boolean namesLaterFile(RocksDB database, String errorMessage, byte[] key) {
        return database.getLiveFilesMetaData().stream()
                .anyMatch(file ->
                        errorMessage.contains(file.fileName()) && Arrays.compareUnsigned(key, file.smallestKey()) < 0);
    }

    /** Returns the value at which {@code visitor} has ended the scan, or null. */
    @Nullable
    KeyValue scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) throws RocksDBException {
        // The memtables come first, so that a concurrent flush leaves no key in neither source.
        var memtables = addResource(
                database.newIterator(addResource(new ReadOptions(readOptions)).setReadTier(ReadTier.MEMTABLE_TIER)));
        memtables.seek(startKey);
        addCursor(memtables);
        for (LiveFileMetaData file : database.getLiveFilesMetaData()) {
            if (Arrays.compareUnsigned(file.largestKey(), startKey) >= 0) {
                cursors.add(new Cursor(file.smallestKey(), null, file));
            }
        }
        byte[] previousKey = null;
        while (!cursors.isEmpty() && Arrays.compareUnsigned(cursors.element().key(), endKey) < 0) {
            Cursor cursor = cursors.remove();
            if (cursor.file() != null) {
                openFile(cursor.file(), startKey);
            } else if (cursor.iterator() != null) {
                byte[] value =
                        Arrays.equals(cursor.key(), previousKey) ? null : database.get(readOptions, cursor.key());
                previousKey = cursor.key();
                if (value != null && !visitor.test(new KeyValue(cursor.key(), value))) {
                    return new KeyValue(cursor.key(), value);
                }
                cursor.iterator().next();
                addCursor(cursor.iterator());
            }
        }
        return null;
    }

    @Override
    public void close() {
        resources.forEach(RocksObject::close);
        if (ownSnapshot != null) {
            database.releaseSnapshot(ownSnapshot);
        }
    }

    private void openFile(LiveFileMetaData file, byte[] startKey) throws RocksDBException {
        var reader = addResource(new SstFileReader(addResource(new Options())));
        reader.open(file.path() + file.fileName());
        var iterator = addResource(reader.newIterator(readOptions));
        iterator.seek(startKey);
        addCursor(iterator);
    }

    private void addCursor(AbstractRocksIterator<?> iterator) throws RocksDBException {
        iterator.status();
        if (iterator.isValid()) {
            cursors.add(new Cursor(
                    iterator instanceof RocksIterator memtables
                            ? memtables.key()
                            : ((SstFileReaderIterator) iterator).key(),
                    iterator,
                    null));
        }
    }

    /** Resources are closed in reverse order. */
    private <T extends RocksObject> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }
}
