package dev.lattice.coordination.zookeeper;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Gives every shard a new generation in a database that may lack acknowledged writes. It changes the files of a stopped
 * server, so no sequencer can read a record that is out of date and still has the previous generation. No shard is
 * served until the recovery has compared its record with the sequencers' logs. See
 * journal/generations.md.
 */
final class ShardRecordRewriter {
    /** Running sequencers ignore a record unless its epoch and its version exceed those of the lost writes. */
    private static final int MAX_LOST_WRITE_COUNT = 1 << 20;

    private static final String TABLE_PATH = "/" + MetadataTable.SHARDS.name();

    private ShardRecordRewriter() {}

    /** Adds one snapshot to {@code databaseDirectory}, so the change is atomic. Other members receive that snapshot. */
    static void startNewGenerations(Path databaseDirectory, long nowMillis) throws IOException {
        FileTxnSnapLog files = new DurableSnapshotLog(databaseDirectory);
        try {
            var tree = new DataTree();
            var sessions = new ConcurrentHashMap<Long, Integer>();
            long zxid = files.restore(tree, sessions, (header, transaction, digest) -> {}) + 1;
            List<String> keys = tree.getNode(TABLE_PATH) == null ? List.of() : tree.getChildren(TABLE_PATH, null, null);
            for (String key : keys) {
                rewriteRecord(tree, TABLE_PATH + "/" + key, zxid, nowMillis);
            }
            tree.lastProcessedZxid = zxid;
            files.save(tree, sessions, /* syncSnap= */ true);
        } catch (KeeperException exception) {
            throw new IOException("Cannot rewrite the shard records in directory=" + databaseDirectory, exception);
        } finally {
            files.close();
        }
    }

    private static void rewriteRecord(DataTree tree, String path, long zxid, long nowMillis) throws KeeperException {
        var stat = new Stat();
        ShardRecord record = Json.decodeValue(tree.getData(path, stat, null), ShardRecord.class);
        // The time tells this recovery from an earlier one that is itself among the lost writes.
        long epoch = Math.max(record.epoch() + MAX_LOST_WRITE_COUNT, TimeUnit.MILLISECONDS.toSeconds(nowMillis));
        tree.setData(
                path,
                Json.encodeValue(record.suspendClaims(epoch)),
                Math.addExact(stat.getVersion(), MAX_LOST_WRITE_COUNT),
                zxid,
                nowMillis);
    }
}
