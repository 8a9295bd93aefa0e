package dev.lattice.coordination.zookeeper;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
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
    private final LongConsumer onSynced;
    private volatile long lastAppendedZxid;

    DurableSnapshotLog(Path databaseDirectory) throws IOException {
        this(databaseDirectory, zxid -> {});
    }

    /** {@code onSynced} receives the last zxid of each fsync, before ZooKeeper can acknowledge it. */
    DurableSnapshotLog(Path databaseDirectory, LongConsumer onSynced) throws IOException {
        super(databaseDirectory.toFile(), databaseDirectory.toFile());
        this.onSynced = onSynced;
    }

    @Override
    public boolean append(Request request) throws IOException {
        boolean appended = writeOrHalt(() -> super.append(request));
        if (appended) {
            lastAppendedZxid = request.getHdr().getZxid();
        }
        return appended;
    }

    @Override
    public void commit() throws IOException {
        long zxid = lastAppendedZxid;
        writeOrHalt(() -> {
            super.commit();
            return true;
        });
        onSynced.accept(zxid);
    }

    @Override
    public File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessions, boolean syncSnap)
            throws IOException {
        long zxid = dataTree.lastProcessedZxid;
        File snapshot = writeOrHalt(() -> super.save(dataTree, sessions, /* syncSnap= */ true));
        onSynced.accept(zxid);
        return snapshot;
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
