package dev.lattice.log.rocksdb;

import dev.lattice.log.harness.PowerLoss;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;

/**
 * A real {@link RocksDbStore} whose memtable flushes start and finish at seeded writes, so that a power loss can find
 * one that is writing its table or its manifest record. Unsynced bytes of WAL files, should there be any, are damaged too.
 */
public final class PowerLossStore implements KeyValueStore, AutoCloseable {
    private static final int MAX_PENDING_FLUSHES = 2;

    private final Path directory;
    private final RandomGenerator random;
    private final Map<Path, List<Long>> writeEndOffsetsByWal = new TreeMap<>();
    private RocksDbStore store;
    private int pendingFlushCount;

    public PowerLossStore(Path directory, RandomGenerator random) {
        this.directory = directory;
        this.random = random;
        store = openStore();
    }

    @Override
    public void write(WriteBatch batch, boolean sync) {
        if (sync) {
            runOperation(store.database::continueBackgroundWork);
            store.write(batch, true);
            pauseBackgroundWork();
            return;
        }
        store.write(batch, false);
        recordWalSizes(true);
        if (random.nextInt(4) == 0) {
            if (pendingFlushCount < MAX_PENDING_FLUSHES) {
                startFlush();
            } else {
                finishFlushes();
            }
        }
    }

    /** Damages the unsynced bytes of each file independently, and opens what remains. */
    public void cutPower() throws IOException {
        Path image = directory.resolveSibling(directory.getFileName() + ".image");
        FileOperations.copyTree(directory, image);
        for (var wal : writeEndOffsetsByWal.entrySet()) {
            PowerLoss.damageAppendedBytes(image.resolve(wal.getKey().getFileName()), wal.getValue(), random);
        }
        if (pendingFlushCount > 0 && random.nextBoolean()) {
            addInterruptedFlush(image);
        }
        closeStore();
        FileOperations.deleteTree(directory);
        Files.move(image, directory);
        store = openStore();
    }

    /** Returns the manifest's size, and keeps the tables that it names for {@link #truncateManifest}. */
    public long pinManifest() throws IOException {
        runOperation(store.database::disableFileDeletions);
        return Files.size(findManifest());
    }

    /** Drops synced manifest records, as a disk that ignores fsync does, and opens what remains. */
    public void truncateManifest(long sizeBytes) throws IOException {
        closeStore();
        Path manifest = findManifest();
        for (Path file :
                List.of(manifest, manifest.resolveSibling(ManifestCopy.FILE_PREFIX + manifest.getFileName()))) {
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(sizeBytes);
            }
        }
        store = openStore();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        store.scanRange(startKey, endKey, visitor);
    }

    @Override
    public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
        return store.findLast(startKey, endKey);
    }

    @Override
    public Snapshot openSnapshot() {
        return store.openSnapshot();
    }

    /** Does nothing: a compaction changes no value, and would wait for the paused background threads. */
    @Override
    public void compactRange(byte[] startKey, byte[] endKey) {}

    @Override
    public void close() {
        if (store.database.isOwningHandle()) {
            closeStore();
        }
    }

    /** Closing flushes the memtables, which needs the background threads. */
    private void closeStore() {
        runOperation(store.database::continueBackgroundWork);
        store.close();
    }

    private RocksDbStore openStore() {
        store = RocksDbStore.open(directory);
        pauseBackgroundWork();
        return store;
    }

    private void pauseBackgroundWork() {
        runOperation(store.database::pauseBackgroundWork);
        pendingFlushCount = 0;
        // RocksDB has synced every table and manifest record that a finished flush or recovery wrote.
        writeEndOffsetsByWal.clear();
        recordWalSizes(false);
    }

    private void startFlush() {
        pendingFlushCount++;
        flushMemtable(false);
        recordWalSizes(true);
    }

    private void finishFlushes() {
        runOperation(store.database::continueBackgroundWork);
        flushMemtable(true);
        pauseBackgroundWork();
    }

    private void flushMemtable(boolean waitForFlush) {
        try (var options = new FlushOptions().setWaitForFlush(waitForFlush).setAllowWriteStall(true)) {
            runOperation(() -> store.database.flush(options));
        }
    }

    /** Adds the files of the pending flushes: torn tables, or whole tables with a torn manifest record. */
    private void addInterruptedFlush(Path image) throws IOException {
        runOperation(store.database::disableFileDeletions);
        finishFlushes();
        boolean tablesSynced = random.nextBoolean();
        for (Path table : listFiles(".sst")) {
            Path copy = image.resolve(table.getFileName());
            if (Files.notExists(copy)) {
                Files.copy(table, copy);
                if (!tablesSynced) {
                    PowerLoss.damageAppendedBytes(copy, List.of(0L), random);
                }
            }
        }
        if (tablesSynced) {
            Path manifest = findManifest();
            Path copy = image.resolve(manifest.getFileName());
            long syncedBytes = Files.size(copy);
            Files.copy(manifest, copy, StandardCopyOption.REPLACE_EXISTING);
            PowerLoss.damageAppendedBytes(copy, List.of(syncedBytes), random);
        }
    }

    private Path findManifest() throws IOException {
        return directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
    }

    private void recordWalSizes(boolean unsynced) {
        for (Path wal : listFiles(".log")) {
            writeEndOffsetsByWal
                    .computeIfAbsent(wal, key -> new ArrayList<>(unsynced ? List.of(0L) : List.of()))
                    .add(wal.toFile().length());
        }
    }

    private List<Path> listFiles(String suffix) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private interface DatabaseOperation {
        void run() throws RocksDBException;
    }

    private static void runOperation(DatabaseOperation operation) {
        try {
            operation.run();
        } catch (RocksDBException exception) {
            throw new AssertionError(exception);
        }
    }
}
