package dev.lattice.coordination.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's database files, with every snapshot synced and renamed into place. By default a new leader rewrites its
 * latest snapshot in place without a sync, so a power loss can leave it with no readable snapshot.
 */
final class DurableSnapshotLog extends FileTxnSnapLog {
    DurableSnapshotLog(Path databaseDirectory) throws IOException {
        super(databaseDirectory.toFile(), databaseDirectory.toFile());
    }

    @Override
    public File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessions, boolean syncSnap)
            throws IOException {
        return super.save(dataTree, sessions, /* syncSnap= */ true);
    }
}
