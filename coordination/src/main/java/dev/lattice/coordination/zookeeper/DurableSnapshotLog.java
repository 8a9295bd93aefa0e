package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.disk.FileOperations;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;

/**
 * ZooKeeper's database files, with every snapshot synced and renamed into place. By default a new leader rewrites its
 * latest snapshot in place without a sync, so a power loss can leave it with no readable snapshot.
 *
 * <p>Their size is bounded at any write rate: ZooKeeper starts a snapshot after {@link #MAX_LOG_BYTES} at most, each
 * snapshot purges the older files, and appends wait for a snapshot that falls behind.
 *
 * <p>A failed write is fatal. ZooKeeper would rejoin in a busy loop, with a log that ends in a partial transaction.
 */
final class DurableSnapshotLog extends FileTxnSnapLog {
    static final long MAX_LOG_BYTES = 8 << 20;

    private static final int RETAINED_SNAPSHOT_COUNT = 3;

    private final Object snapshotLock = new Object();
    private final AtomicLong bytesSinceSnapshot = new AtomicLong();

    DurableSnapshotLog(Path databaseDirectory) throws IOException {
        super(databaseDirectory.toFile(), databaseDirectory.toFile());
    }

    @Override
    public boolean append(Request request) throws IOException {
        long previousBytes = getTotalLogSize();
        boolean isAppended = writeOrHalt(() -> super.append(request));
        // ZooKeeper skips a snapshot while the previous one is in progress, and keeps appending.
        if (bytesSinceSnapshot.addAndGet(getTotalLogSize() - previousBytes) > MAX_LOG_BYTES) {
            synchronized (snapshotLock) {
                bytesSinceSnapshot.set(0);
            }
        }
        return isAppended;
    }

    @Override
    public void commit() throws IOException {
        writeOrHalt(() -> {
            super.commit();
            return true;
        });
    }

    @Override
    public File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessions, boolean syncSnap)
            throws IOException {
        synchronized (snapshotLock) {
            bytesSinceSnapshot.set(0);
            File snapshot = writeOrHalt(() -> super.save(dataTree, sessions, /* syncSnap= */ true));
            syncDirectory();
            purgeOldFiles();
            return snapshot;
        }
    }

    /** ZooKeeper renames snapshots and epoch files into place, and does not sync the rename. */
    void syncDirectory() throws IOException {
        FileOperations.syncPath(getSnapDir().toPath());
    }

    /** ZooKeeper's {@code PurgeTxnLog} does the same, but prints each file's name to the standard output. */
    private void purgeOldFiles() throws IOException {
        List<File> snapshots = findNValidSnapshots(RETAINED_SNAPSHOT_COUNT);
        long oldestZxid =
                Util.getZxidFromName(snapshots.get(snapshots.size() - 1).getName(), FileSnap.SNAPSHOT_FILE_PREFIX);
        List<File> neededLogs = List.of(getSnapshotLogs(oldestZxid));
        for (File file : Objects.requireNonNull(getSnapDir().listFiles())) {
            String name = file.getName();
            long zxid = Math.max(
                    Util.getZxidFromName(name, FileSnap.SNAPSHOT_FILE_PREFIX),
                    Util.getZxidFromName(name, FileTxnLog.LOG_FILE_PREFIX));
            if (zxid >= 0 && zxid < oldestZxid && !neededLogs.contains(file)) {
                Files.delete(file.toPath());
            }
        }
    }

    private <T> T writeOrHalt(Write<T> write) throws IOException {
        try {
            return write.run();
        } catch (IOException exception) {
            EmbeddedZooKeeper.reportFatalFailure(new UncheckedIOException(
                    "Cannot write to directory=" + getSnapDir() + ": " + exception.getMessage(), exception));
            throw exception;
        }
    }

    private interface Write<T> {
        T run() throws IOException;
    }
}
