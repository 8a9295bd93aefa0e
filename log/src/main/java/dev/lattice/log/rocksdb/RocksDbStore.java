package dev.lattice.log.rocksdb;

import dev.lattice.runtime.RestartRequiredException;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.LostRanges;
import dev.lattice.runtime.storage.LostRanges.Range;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

/**
 * A {@link KeyValueStore} in one RocksDB directory, without RocksDB's WAL: after a power loss, each of its recovery modes
 * can skip a write and keep later ones. A sync flushes the memtables instead, so a crash leaves a prefix of the writes,
 * and the log applies the others again from its journal (journal/store-without-wal.md).
 */
public final class RocksDbStore extends RocksDbReader implements KeyValueStore, AutoCloseable {
    /** Starts a compaction of level 0. Every flush spans all shards, so each one rewrites the whole level below it. */
    static final int LEVEL_0_FILE_COUNT = 10;

    /** Small, because active documents are in the heap and the page cache holds the compressed blocks. */
    private static final long BLOCK_CACHE_BYTES = 8 << 20;

    /** Only bulk writes fill one between two checkpoints. With {@link #BASE_LEVEL_BYTES}, see journal/imports.md. */
    private static final long MEMTABLE_BYTES = 64 << 20;

    /** About the size of level 0 when it is compacted. */
    private static final long BASE_LEVEL_BYTES = 512 << 20;

    /** Tells the next start that the database is damaged, which opening it would not reveal. */
    private static final String DAMAGE_MARKER_FILE = "DAMAGED";

    /** With this content, which release 0.4.0 writes into a store with {@link LostRanges}, that file reports no damage. */
    private static final byte[] LOST_RANGES_MARKER = "The store has lost key ranges\n".getBytes(StandardCharsets.UTF_8);

    private final Path directory;
    private final Options options;
    private final ManifestCopy manifestCopy;
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final FlushOptions flushOptions =
            new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true);

    private RocksDbStore(Path directory, RocksDB database, Options options) {
        super(database, new ReadOptions(), LostRanges.decode(null));
        this.directory = directory;
        this.options = options;
        this.manifestCopy = new ManifestCopy(directory);
        try {
            lostRanges = LostRanges.decode(get(LostRanges.createKey()));
        } catch (StorageException exception) {
            close();
            throw exception;
        }
    }

    /** Opens the store in {@code directory}, creating it if there is none. */
    public static RocksDbStore open(Path directory) {
        return open(directory, options -> options);
    }

    /** Like {@link #open}, and compresses every new table file as much as those of the last level. */
    static RocksDbStore openCompact(Path directory) {
        return open(
                directory,
                options -> options.setCompressionType(options.bottommostCompressionType())
                        .setCompressionOptions(options.bottommostCompressionOptions()));
    }

    private static RocksDbStore open(Path directory, UnaryOperator<Options> adjustOptions) {
        try {
            Path markerFile = directory.resolve(DAMAGE_MARKER_FILE);
            if (Files.exists(markerFile) && !Arrays.equals(Files.readAllBytes(markerFile), LOST_RANGES_MARKER)) {
                throw new StorageException("A compaction found a damaged file in directory=" + directory, true, null);
            }
            Files.createDirectories(directory);
            loadLibrary(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
            repairFiles(directory);
            Options options = adjustOptions.apply(createOptions());
            var store = new RocksDbStore(directory, openDatabase(options, directory), options);
            store.populateLastLevel();
            store.manifestCopy.updateCopy();
            return store;
        } catch (RocksDBException exception) {
            throw translateException("open of " + directory, exception);
        } catch (IOException exception) {
            throw new StorageException("Cannot open directory=" + directory + ": " + exception, false, exception);
        }
    }

    /**
     * While a store has at most three table files, all in level 0, RocksDB's point reads ignore their key ranges. A false
     * positive of a Bloom filter then reads a bad block for a key that it cannot hold. One file in another level ends that.
     */
    private void populateLastLevel() throws RocksDBException {
        try {
            if (database.getLiveFilesMetaData().stream().allMatch(file -> file.level() == 0)) {
                // The empty key precedes all others, so the compaction reads no existing file.
                database.put(writeOptions, new byte[0], new byte[0]);
                database.compactRange(null, new byte[] {0});
            }
        } catch (RocksDBException exception) {
            close();
            throw exception;
        }
    }

    /** Hardened machines mount either the data volume or the temporary directory with {@code noexec}. */
    private static void loadLibrary(Path dataDirectory) throws IOException {
        try {
            NativeLibraryLoader.getInstance().loadLibrary(dataDirectory.toString());
        } catch (UnsatisfiedLinkError notExecutable) {
            // RocksDB's own temporary file is deleted only at a normal exit, so every SIGKILL would leak one.
            Path temporaryDirectory = Files.createTempDirectory("lattice-rocksdb-");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(temporaryDirectory.toString());
            } finally {
                FileOperations.deleteTree(temporaryDirectory);
            }
        }
    }

    /** Opens a store for reading, although it has a damaged table file. Call {@link #open} first, which loads the library. */
    static RocksDbStore openDamaged(Path directory) {
        try {
            repairFiles(directory);
            Options options = createOptions().setCreateIfMissing(false).setParanoidChecks(false);
            return new RocksDbStore(directory, RocksDB.openReadOnly(options, directory.toString()), options);
        } catch (RocksDBException exception) {
            throw translateException("open of " + directory, exception);
        } catch (IOException exception) {
            throw new StorageException("Cannot open directory=" + directory + ": " + exception, false, exception);
        }
    }

    private static void repairFiles(Path directory) throws IOException {
        ManifestCopy.restoreManifest(directory);
        ManifestRepair.repairCurrentFile(directory);
    }

    private static RocksDB openDatabase(Options options, Path directory) throws RocksDBException, IOException {
        try {
            return RocksDB.open(options, directory.toString());
        } catch (RocksDBException exception) {
            if (!translateException("open", exception).isCorruption()
                    || !ManifestRepair.truncateTornRecord(directory)) {
                throw exception;
            }
            return RocksDB.open(options, directory.toString());
        }
    }

    /** No option may call back into Java: at exit, RocksDB joins its threads, which can no longer attach to the JVM. */
    private static Options createOptions() {
        // Compaction can wait for idle cores; an edit cannot. A long backlog slows applies, and so admits fewer edits.
        Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
        return new Options()
                .setCreateIfMissing(true)
                // Only a directory of an earlier release has a WAL.
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                .setWriteBufferSize(MEMTABLE_BYTES)
                .setMaxWriteBufferNumber(4)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setBottommostCompressionOptions(
                        new CompressionOptions().setLevel(1).setEnabled(true))
                .setLevel0FileNumCompactionTrigger(LEVEL_0_FILE_COUNT)
                .setLevel0SlowdownWritesTrigger(30)
                .setLevel0StopWritesTrigger(48)
                .setMaxBytesForLevelBase(BASE_LEVEL_BYTES)
                .setMaxBackgroundJobs(3)
                // Writing files out gradually keeps a compaction from delaying the journal's fsync.
                .setBytesPerSync(1 << 20)
                .setAllowFAllocate(false)
                .setMaxOpenFiles(2048)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(3)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockSize(16 << 10)
                        .setFilterPolicy(new BloomFilter(10))
                        .setBlockCache(new LRUCache(BLOCK_CACHE_BYTES)));
    }

    Path getDirectory() {
        return directory;
    }

    @Override
    public Snapshot openSnapshot() {
        // The ranges grow before a write and shrink after it, so a snapshot needs those from before and after its
        // creation.
        LostRanges earlierRanges = lostRanges;
        org.rocksdb.Snapshot snapshot = database.getSnapshot();
        LostRanges laterRanges = lostRanges;
        return new RocksDbSnapshot(
                database,
                laterRanges.equals(earlierRanges) ? earlierRanges : earlierRanges.addRanges(laterRanges.ranges()),
                snapshot);
    }

    @Override
    public boolean hasLostKeys(byte[] startKey, byte[] endKey) {
        return !lostRanges.listOverlaps(new Range(startKey, endKey)).isEmpty();
    }

    @Override
    public void write(WriteBatch batch, boolean sync) {
        try (var nativeBatch = new org.rocksdb.WriteBatch()) {
            LostRanges remainingRanges = lostRanges.applyBatch(batch);
            for (WriteBatch.Mutation mutation : batch.getMutations()) {
                if (mutation instanceof WriteBatch.Put put) {
                    nativeBatch.put(put.key(), put.value());
                } else if (mutation instanceof WriteBatch.Delete delete) {
                    nativeBatch.delete(delete.key());
                } else if (mutation instanceof WriteBatch.DeleteRange range) {
                    nativeBatch.deleteRange(range.startKey(), range.endKey());
                }
            }
            if (!remainingRanges.equals(lostRanges)) {
                nativeBatch.put(LostRanges.createKey(), remainingRanges.encode());
            }
            lostRanges = lostRanges.addRanges(batch.getLostRanges());
            database.write(writeOptions, nativeBatch);
            lostRanges = remainingRanges;
            if (sync) {
                database.flush(flushOptions);
                manifestCopy.updateCopy();
            }
        } catch (RocksDBException exception) {
            StorageException failure = translateException("write", exception);
            if (failure.isCorruption()) {
                throw markDamaged(failure);
            }
            // RocksDB resumes by itself once a full disk has room. After any other error it refuses every write.
            if (exception.getStatus() != null && exception.getStatus().getSubCode() == Status.SubCode.NoSpace) {
                throw failure;
            }
            throw new RestartRequiredException(
                    "The store in directory=" + directory + " has failed; the next start recovers it", failure);
        }
    }

    @Override
    public long estimateBytes(byte[] startKey, byte[] endKey) {
        try (var start = new Slice(startKey);
                var end = new Slice(endKey)) {
            return database.getApproximateSizes(
                            List.of(new org.rocksdb.Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }

    @Override
    public void compactRange(byte[] startKey, byte[] endKey) {
        // By default the last level is not rewritten, and may keep a value beside the tombstone that covers it.
        try (var compaction = new CompactRangeOptions()) {
            compaction.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
            compaction.setExclusiveManualCompaction(false);
            database.compactRange(database.getDefaultColumnFamily(), startKey, endKey, compaction);
            manifestCopy.updateCopy();
        } catch (RocksDBException exception) {
            throw translateException("compaction", exception);
        }
    }

    /** Closes the database. No other thread may be using it. */
    @Override
    public void close() {
        database.close();
        readOptions.close();
        writeOptions.close();
        flushOptions.close();
        options.close();
    }

    /**
     * Returns the exception that starts a salvage. Once a compaction has met a damaged file, RocksDB refuses every write,
     * including those that would repair a shard, and would meet the same file again after a restart.
     */
    private RuntimeException markDamaged(StorageException cause) {
        try {
            Files.writeString(directory.resolve(DAMAGE_MARKER_FILE), cause.getMessage() + "\n");
        } catch (IOException exception) {
            return new UncheckedIOException("Cannot mark directory=" + directory + " as damaged", exception);
        }
        return new RestartRequiredException(
                "The store in directory=" + directory + " is damaged; the next start repairs it", cause);
    }

    private static final class RocksDbSnapshot extends RocksDbReader implements Snapshot {
        private final org.rocksdb.Snapshot snapshot;

        RocksDbSnapshot(RocksDB database, LostRanges lostRanges, org.rocksdb.Snapshot snapshot) {
            super(database, new ReadOptions().setSnapshot(snapshot), lostRanges);
            this.snapshot = snapshot;
        }

        @Override
        public void close() {
            if (readOptions.isOwningHandle()) {
                readOptions.close();
                database.releaseSnapshot(snapshot);
            }
        }
    }
}
