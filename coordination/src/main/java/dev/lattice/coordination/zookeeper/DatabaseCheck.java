package dev.lattice.coordination.zookeeper;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.ClusterIdentity;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.jute.Record;
import org.apache.zookeeper.common.AtomicFileOutputStream;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * Replays a database, and fails if it lacks a transaction before its last one. ZooKeeper takes a damaged record for the
 * end of its log file and continues with the next file, and replaces a damaged snapshot by an older one.
 */
final class DatabaseCheck {
    /** {@code lastZxid} is -1 if the database is empty. */
    record Result(long lastZxid, long clusterId) {}

    private final FileTxnSnapLog files;
    private final DataTree tree = new DataTree();
    private long replayedZxid;

    private DatabaseCheck(FileTxnSnapLog files) {
        this.files = files;
    }

    /** Returns {@link ClusterIdentity#UNKNOWN_ID} if {@code tree} has no cluster record. */
    static long readClusterId(DataTree tree) {
        DataNode node = tree.getNode("/" + MetadataTable.CLUSTER.name() + "/" + ClusterConfig.KEY);
        return node == null
                ? ClusterIdentity.UNKNOWN_ID
                : Json.decodeValue(node.getData(), ClusterConfig.class).clusterId();
    }

    /** Throws {@link IllegalStateException} if transactions are missing. */
    static Result replayDatabase(Path databaseDirectory) throws IOException {
        var files = new FileTxnSnapLog(databaseDirectory.toFile(), databaseDirectory.toFile());
        try {
            var check = new DatabaseCheck(files);
            long lastZxid = files.restore(check.tree, new ConcurrentHashMap<>(), check::checkTransaction);
            if (lastZxid >= 0) {
                check.requireNewestSnapshot();
            }
            return new Result(lastZxid, readClusterId(check.tree));
        } finally {
            files.close();
        }
    }

    private void checkTransaction(TxnHeader header, Record transaction, TxnDigest digest) {
        long zxid = header.getZxid();
        long previousZxid = Math.max(replayedZxid, files.getLastSnapshotInfo().zxid);
        // Each epoch restarts the count, so only the digest of the tree shows whether the previous one is complete.
        if (zxid > previousZxid + 1
                && (ZxidUtils.getEpochFromZxid(zxid) == ZxidUtils.getEpochFromZxid(previousZxid)
                        || !tree.compareDigest(header, transaction, digest))) {
            throw new IllegalStateException(
                    "Transactions are missing between zxid=0x%x and zxid=0x%x".formatted(previousZxid, zxid));
        }
        replayedZxid = Math.max(previousZxid, zxid);
    }

    /** A snapshot from a leader or from {@link ShardRecordRewriter} holds changes that no log file repeats. */
    private void requireNewestSnapshot() {
        long newestZxid = Arrays.stream(
                        Objects.requireNonNull(files.getSnapDir().listFiles()))
                .map(File::getName)
                .filter(name -> !name.endsWith(AtomicFileOutputStream.TMP_EXTENSION))
                .mapToLong(name -> Util.getZxidFromName(name, FileSnap.SNAPSHOT_FILE_PREFIX))
                .max()
                .orElseThrow();
        if (newestZxid != files.getLastSnapshotInfo().zxid) {
            throw new IllegalStateException("The snapshot at zxid=0x%x is damaged".formatted(newestZxid));
        }
    }
}
