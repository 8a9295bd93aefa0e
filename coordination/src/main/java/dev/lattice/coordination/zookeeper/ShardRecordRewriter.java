package dev.lattice.coordination.zookeeper;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Gives every shard a new generation in a database that may lack acknowledged writes. It changes the files of a stopped
 * server, so no sequencer can read a record that is out of date and still has the previous generation. No shard is
 * served until the recovery has compared its record with the sequencers' logs. See
 * journal/generations.md.
 *
 * <p>ZooKeeper's own epoch jumps too. A member that returns with the lost writes then loses every election, and must copy
 * the leader's database.
 */
final class ShardRecordRewriter {
    /** Running sequencers ignore a record unless its epoch and its version exceed those of the lost writes. */
    private static final int MAX_LOST_WRITE_COUNT = 1 << 20;

    private static final long MAX_LOST_ELECTION_COUNT = 1 << 16;

    /** ZooKeeper's epoch has 31 bits, so it counts seconds from here, and a wrong clock can use at most half of its range. */
    private static final Instant ZOOKEEPER_EPOCH_ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

    private static final long MAX_TIME_BASED_EPOCH = 1 << 30;

    private static final String TABLE_PATH = "/" + MetadataTable.SHARDS.name();

    private ShardRecordRewriter() {}

    /**
     * Adds one snapshot to {@code databaseDirectory}, so the change is atomic. Other members receive that snapshot. Call
     * {@link MemberDisk#recoverDatabase} afterwards, which raises the epoch files to it.
     */
    static void startNewGenerations(Path databaseDirectory, long currentEpoch, long nowMillis) throws IOException {
        FileTxnSnapLog files = new DurableSnapshotLog(databaseDirectory);
        try {
            var tree = new DataTree();
            var sessions = new ConcurrentHashMap<Long, Integer>();
            files.restore(tree, sessions, (header, transaction, digest) -> {});
            long zxid = ZxidUtils.makeZxid(computeZooKeeperEpoch(currentEpoch, nowMillis), 0);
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

    /** The time orders this recovery after an earlier one that is itself among the lost writes. */
    private static long computeZooKeeperEpoch(long currentEpoch, long nowMillis) {
        long elapsedSeconds = TimeUnit.MILLISECONDS.toSeconds(nowMillis) - ZOOKEEPER_EPOCH_ORIGIN.getEpochSecond();
        return Math.toIntExact(
                Math.max(currentEpoch, Math.min(elapsedSeconds, MAX_TIME_BASED_EPOCH)) + MAX_LOST_ELECTION_COUNT);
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
