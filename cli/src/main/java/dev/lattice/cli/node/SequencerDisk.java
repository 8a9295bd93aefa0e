package dev.lattice.cli.node;

import dev.lattice.log.disk.MappedCrashMarker;
import dev.lattice.log.disk.SegmentJournal;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.runtime.storage.CrashMarker;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of a sequencer: its journal, its store and its crash marker. */
final class SequencerDisk {
    private static final Logger LOGGER = LoggerFactory.getLogger(SequencerDisk.class);
    private static final String REPLICA_DIRECTORY = "replicas";

    final RocksDbStore store;
    final Journal journal;
    final CrashMarker crashMarker;

    private SequencerDisk(Path replicaDirectory) throws IOException {
        store = RocksDbStore.open(replicaDirectory.resolve("store"));
        journal = new SegmentJournal(replicaDirectory.resolve("journal"));
        crashMarker = new MappedCrashMarker(CrashMarkerFiles.prepareMarkerFile(replicaDirectory.toRealPath()));
    }

    static boolean exists(Path dataDirectory) {
        return Files.isDirectory(dataDirectory.resolve(REPLICA_DIRECTORY));
    }

    /** Opens the files. If they are too damaged to open, it moves them aside, and the node starts as an empty replica. */
    static SequencerDisk open(Path dataDirectory) throws IOException {
        Path replicaDirectory = dataDirectory.resolve(REPLICA_DIRECTORY);
        try {
            return new SequencerDisk(replicaDirectory);
        } catch (StorageException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            Path damagedDirectory = dataDirectory.resolve("damaged-" + System.currentTimeMillis());
            LOGGER.error(
                    "Moving damaged data to {}; the replicas will be copied from peers", damagedDirectory, exception);
            Files.move(replicaDirectory, damagedDirectory);
            return new SequencerDisk(replicaDirectory);
        }
    }
}
