package dev.lattice.cli.node;

import com.github.luben.zstd.util.Native;
import dev.lattice.log.disk.FileBlobStore;
import dev.lattice.log.disk.MappedCrashMarker;
import dev.lattice.log.disk.SegmentJournal;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.log.rocksdb.SalvagingStore;
import dev.lattice.log.rocksdb.StoreSalvage;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.BlobStore;
import dev.lattice.runtime.storage.CrashMarker;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.store.DocumentApplier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of a sequencer: its journal, its store, its copy of the revocations and its crash marker. */
final class SequencerDisk {
    private static final Logger LOGGER = LoggerFactory.getLogger(SequencerDisk.class);
    private static final String REPLICA_DIRECTORY = "replicas";
    private static final String STORE_DIRECTORY = "store";
    private static final String SALVAGE_DIRECTORY = "store.salvaged";
    private static final String JOURNAL_DIRECTORY = "journal";

    final SalvagingStore store;
    final Journal journal;
    final BlobStore revocationFiles;
    final CrashMarker crashMarker;

    private SequencerDisk(Path replicaDirectory) throws IOException {
        store = new SalvagingStore(
                RocksDbStore.open(replicaDirectory.resolve(STORE_DIRECTORY)), new RunningSalvage(replicaDirectory));
        journal = new SegmentJournal(replicaDirectory.resolve(JOURNAL_DIRECTORY));
        revocationFiles = new FileBlobStore(replicaDirectory.resolve("revocations"));
        crashMarker = new MappedCrashMarker(CrashMarkerFiles.prepareMarkerFile(replicaDirectory.toRealPath()));
    }

    /** Loads Zstandard's native library. Hardened machines mount either {@code dataDirectory} or the temporary one with {@code noexec}. */
    static void loadCompressionLibrary(Path dataDirectory) throws IOException {
        try {
            Native.load(Files.createDirectories(dataDirectory).toFile());
        } catch (UnsatisfiedLinkError notExecutable) {
            Native.load();
        }
    }

    static boolean exists(Path dataDirectory) {
        return Files.isDirectory(dataDirectory.resolve(REPLICA_DIRECTORY));
    }

    /**
     * Opens the files. A damaged store is replaced by a copy of its readable values, and moved aside. The journal stays,
     * because it holds the replicas' promises and tells which entries they have lost.
     */
    static SequencerDisk open(Path dataDirectory) throws IOException {
        Path replicaDirectory = dataDirectory.resolve(REPLICA_DIRECTORY);
        installSalvagedStore(replicaDirectory);
        try {
            return new SequencerDisk(replicaDirectory);
        } catch (StorageException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            LOGGER.error("Copying the readable values of the damaged store", exception);
            try {
                salvageStore(
                        replicaDirectory,
                        target -> StoreSalvage.copyReadableValues(
                                replicaDirectory.resolve(STORE_DIRECTORY), target, new DocumentApplier()));
            } catch (StorageException salvageFailure) {
                if (!salvageFailure.isCorruption()) {
                    throw salvageFailure;
                }
                LOGGER.error(
                        "The store has no readable value; every replica will be copied from peers", salvageFailure);
            }
            replaceDamagedStore(replicaDirectory);
            return new SequencerDisk(replicaDirectory);
        }
    }

    /** A hard link needs no space, and the journal overwrites none of its records. */
    private static void linkSegments(Path journalDirectory, Path targetDirectory) throws IOException {
        Files.createDirectory(targetDirectory);
        try (var segments = Files.newDirectoryStream(Files.createDirectories(journalDirectory))) {
            for (Path segment : segments) {
                Files.createLink(targetDirectory.resolve(segment.getFileName()), segment);
            }
        }
    }

    private static void salvageStore(Path replicaDirectory, Consumer<Path> copyValues) throws IOException {
        Path salvageDirectory = replicaDirectory.resolve(SALVAGE_DIRECTORY);
        FileOperations.deleteTree(salvageDirectory);
        try {
            copyValues.accept(salvageDirectory);
        } catch (StorageException exception) {
            FileOperations.deleteTree(salvageDirectory);
            throw exception;
        } finally {
            FileOperations.syncPath(replicaDirectory);
        }
    }

    private static void replaceDamagedStore(Path replicaDirectory) throws IOException {
        Path damagedDirectory =
                Files.createDirectory(replicaDirectory.resolveSibling("damaged-" + System.currentTimeMillis()));
        // A manual repair of the store needs the journal's entries, which the next checkpoints discard.
        linkSegments(replicaDirectory.resolve(JOURNAL_DIRECTORY), damagedDirectory.resolve(JOURNAL_DIRECTORY));
        Files.move(replicaDirectory.resolve(STORE_DIRECTORY), damagedDirectory.resolve(STORE_DIRECTORY));
        installSalvagedStore(replicaDirectory);
        LOGGER.warn("Moved the damaged store to directory={}", damagedDirectory);
    }

    /** The copy is complete once the damaged store is gone, also if the process has crashed since. */
    private static void installSalvagedStore(Path replicaDirectory) throws IOException {
        Path salvageDirectory = replicaDirectory.resolve(SALVAGE_DIRECTORY);
        Path storeDirectory = replicaDirectory.resolve(STORE_DIRECTORY);
        if (Files.exists(salvageDirectory) && !Files.exists(storeDirectory)) {
            Files.move(salvageDirectory, storeDirectory);
            FileOperations.syncPath(replicaDirectory);
        }
    }

    private record RunningSalvage(Path replicaDirectory) implements SalvagingStore.Salvage {
        @Override
        public void copyReadableValues(RocksDbStore damagedStore) throws IOException {
            LOGGER.error("A compaction has met a bad block; copying the readable values of the store");
            salvageStore(
                    replicaDirectory,
                    target -> StoreSalvage.copyReadableValues(damagedStore, target, new DocumentApplier()));
        }

        @Override
        public RocksDbStore installCopy() throws IOException {
            replaceDamagedStore(replicaDirectory);
            return RocksDbStore.open(replicaDirectory.resolve(STORE_DIRECTORY));
        }
    }
}
