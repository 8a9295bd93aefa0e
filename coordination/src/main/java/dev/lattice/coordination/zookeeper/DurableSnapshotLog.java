package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.disk.FileOperations;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's database files, with every snapshot synced and renamed into place. By default a new leader rewrites its
 * latest snapshot in place without a sync, so a power loss can leave it with no readable snapshot.
 *
 * <p>A failed write is fatal. ZooKeeper would rejoin in a busy loop, with a log that ends in a partial transaction.
 */
final class DurableSnapshotLog extends FileTxnSnapLog {
    DurableSnapshotLog(Path databaseDirectory) throws IOException {
        super(databaseDirectory.toFile(), databaseDirectory.toFile());
    }

    @Override
    public boolean append(Request request) throws IOException {
        return writeOrHalt(() -> super.append(request));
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
        File snapshot = writeOrHalt(() -> super.save(dataTree, sessions, /* syncSnap= */ true));
        syncDirectory();
        return snapshot;
    }

    /** ZooKeeper renames snapshots and epoch files into place, and does not sync the rename. */
    void syncDirectory() throws IOException {
        FileOperations.syncPath(getSnapDir().toPath());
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
