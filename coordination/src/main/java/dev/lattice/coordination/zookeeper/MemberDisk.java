package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.zookeeper.MemberReport.Position;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.common.AtomicFileWritingIdiom;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's data directory. {@code current} is ZooKeeper's database. {@code previous} is the database that was
 * moved aside to copy a leader's, and exists until that copy is complete.
 */
final class MemberDisk implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberDisk.class);

    private final Path directory;
    private final Path currentDirectory;
    private final Path previousDirectory;
    private final FileChannel lockFile;
    private long clusterId = ClusterIdentity.UNKNOWN_ID;

    MemberDisk(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        currentDirectory = directory.resolve("current");
        previousDirectory = directory.resolve("previous");
        lockFile = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = lockFile.tryLock();
        if (lock == null) {
            lockFile.close();
            throw new IOException("Another process is using dataDirectory=" + directory);
        }
    }

    /** Returns the cluster of the database as {@link #recoverDatabase} last found it. */
    long getClusterId() {
        return clusterId;
    }

    /** Writes one byte that nothing reads, to test the disk. Thread-safe. */
    void syncLockFile() throws IOException {
        lockFile.write(ByteBuffer.allocate(1), 0);
        lockFile.force(false);
    }

    Path getDatabaseDirectory() {
        return currentDirectory;
    }

    /**
     * Returns the position of the database, or null if it is empty or damaged. An unfinished copy is undone first:
     * the member acknowledged nothing during it, so its previous database is as good as it was.
     */
    @Nullable
    Position recoverDatabase() throws IOException {
        if (Files.exists(previousDirectory)) {
            if (readCurrentEpoch() >= 0) {
                deletePreviousDatabase();
            } else {
                FileOperations.deleteTree(currentDirectory);
                moveDurably(previousDirectory, currentDirectory);
            }
        }
        try {
            return readPosition();
        } catch (IOException | RuntimeException exception) {
            LOGGER.error(
                    "Cannot read the database in directory={}, so it counts as empty", currentDirectory, exception);
            return null;
        }
    }

    /** Writes a database without records, with which this member may vote. */
    void initializeDatabase() throws IOException {
        if (Files.exists(currentDirectory)) {
            // No other copy may exist, so an unreadable database is kept for manual repair.
            moveDurably(currentDirectory, directory.resolve("replaced-" + System.currentTimeMillis()));
        }
        var files = new FileTxnSnapLog(currentDirectory.toFile(), currentDirectory.toFile());
        try {
            files.save(new DataTree(), new ConcurrentHashMap<>(), /* syncSnap= */ true);
        } finally {
            files.close();
        }
        // The epoch file is written last, because it marks the database as complete.
        Files.writeString(getEpochFile(), "0", StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
        FileOperations.syncPath(getVersionDirectory());
        FileOperations.syncPath(currentDirectory);
        FileOperations.syncPath(directory);
    }

    void moveDatabaseAside() throws IOException {
        if (Files.exists(currentDirectory)) {
            moveDurably(currentDirectory, previousDirectory);
        }
    }

    void deletePreviousDatabase() throws IOException {
        // ZooKeeper does not sync the directories that it creates.
        FileOperations.syncPath(getVersionDirectory());
        FileOperations.syncPath(currentDirectory);
        FileOperations.syncPath(directory);
        FileOperations.deleteTree(previousDirectory);
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    private @Nullable Position readPosition() throws IOException {
        clusterId = ClusterIdentity.UNKNOWN_ID;
        long currentEpoch = readCurrentEpoch();
        if (currentEpoch < 0) {
            return null;
        }
        Path acceptedEpochFile = getVersionDirectory().resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME);
        long acceptedEpoch = Files.exists(acceptedEpochFile) ? readEpoch(acceptedEpochFile) : currentEpoch;
        if (acceptedEpoch < currentEpoch) {
            throw new IOException("file=%s is damaged: acceptedEpoch=%d is below currentEpoch=%d"
                    .formatted(acceptedEpochFile, acceptedEpoch, currentEpoch));
        }
        EmbeddedZooKeeper.configureProcess();
        DatabaseCheck.Result database = DatabaseCheck.replayDatabase(currentDirectory);
        clusterId = database.clusterId();
        if (database.lastZxid() < 0) {
            return null;
        }
        // A snapshot is written before the epoch files, and ZooKeeper does not start while it is ahead of them.
        long dataEpoch = ZxidUtils.getEpochFromZxid(database.lastZxid());
        if (dataEpoch > currentEpoch) {
            writeEpoch(acceptedEpochFile, Math.max(acceptedEpoch, dataEpoch));
            writeEpoch(getEpochFile(), dataEpoch);
        }
        return new Position(Math.max(currentEpoch, dataEpoch), database.lastZxid());
    }

    private void writeEpoch(Path file, long epoch) throws IOException {
        new AtomicFileWritingIdiom(file.toFile(), (Writer writer) -> writer.write(Long.toString(epoch)));
        FileOperations.syncPath(getVersionDirectory());
    }

    /** Returns -1, as ZooKeeper writes for an empty database, until a copy or initialization has completed. */
    private long readCurrentEpoch() throws IOException {
        return readEpoch(getEpochFile());
    }

    private static long readEpoch(Path file) throws IOException {
        String text = Files.exists(file)
                ? Files.readString(file, StandardCharsets.ISO_8859_1).strip()
                : "";
        return text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
    }

    private Path getEpochFile() {
        return getVersionDirectory().resolve(QuorumPeer.CURRENT_EPOCH_FILENAME);
    }

    private Path getVersionDirectory() {
        return currentDirectory.resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
    }

    private void moveDurably(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        FileOperations.syncPath(directory);
    }
}
