package dev.lattice.sequencer.admin;

import dev.lattice.log.LogEntry;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.sequencer.shard.ServedShards;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link AdminRequest.FollowLog}. The event loop only copies references to the unapplied entries; a background thread
 * reads the applied ones, which are normally in the store's memtable, and encodes both.
 */
final class CommittedLogRead {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommittedLogRead.class);

    private record ShardLog(
            AdminRequest.LogCursor cursor,
            long recoveryEpoch,
            long resetCount,
            long commitIndex,
            List<LogEntry> unappliedEntries) {}

    private final ReplicatedLog log;
    private final List<ShardLog> shardLogs = new ArrayList<>();
    private int remainingBytes;

    /** Runs on the event loop. */
    CommittedLogRead(ReplicatedLog log, ServedShards shards, AdminRequest.FollowLog request) {
        this.log = log;
        this.remainingBytes = request.maxBytes();
        for (AdminRequest.LogCursor cursor : request.cursors()) {
            int shard = cursor.shard();
            if (shard < shards.getShardCount() && shards.getServingEpoch(shard) != 0 && log.hasQuorum(shard)) {
                shardLogs.add(new ShardLog(
                        cursor,
                        log.getRecoveryEpoch(shard),
                        log.getResetCount(shard),
                        log.getCommitIndex(shard),
                        cursor.index() == AdminRequest.LogCursor.NO_INDEX
                                ? List.of()
                                : log.listUnappliedEntries(shard)));
            }
        }
    }

    /** Blocks. */
    List<LogPage> readPages(KeyValueStore store) {
        List<LogPage> pages = new ArrayList<>();
        try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
            for (ShardLog shardLog : shardLogs) {
                AdminRequest.LogCursor cursor = shardLog.cursor();
                if (cursor.index() == AdminRequest.LogCursor.NO_INDEX
                        || cursor.recoveryEpoch() != shardLog.recoveryEpoch()) {
                    pages.add(createRestartPage(shardLog));
                } else if (cursor.index() <= shardLog.commitIndex()) {
                    pages.add(readPage(snapshot, shardLog));
                }
            }
        }
        return pages;
    }

    /** Runs on the event loop. The store may have held a part of another log for a replica that was replaced meanwhile. */
    List<LogPage> removeReplacedReplicas(List<LogPage> pages) {
        var replacedShards = new BitSet();
        shardLogs.stream()
                .filter(shardLog -> log.getResetCount(shardLog.cursor().shard()) != shardLog.resetCount())
                .forEach(shardLog -> replacedShards.set(shardLog.cursor().shard()));
        return pages.stream().filter(page -> !replacedShards.get(page.shard())).toList();
    }

    private LogPage readPage(KeyValueReader snapshot, ShardLog shardLog) {
        int shard = shardLog.cursor().shard();
        long index = shardLog.cursor().index();
        List<LogEntry> unappliedEntries = shardLog.unappliedEntries();
        long storedEndIndex = unappliedEntries.isEmpty()
                ? shardLog.commitIndex()
                : unappliedEntries.get(0).index() - 1;
        var entries = new ByteWriter();
        EntryBatch lastBatch = null;
        try {
            if (index < storedEndIndex) {
                // The entries between the applied index and storedEndIndex are epoch starts.
                long appliedIndex =
                        StoreFormat.readAppliedPosition(snapshot, shard).index();
                storedEndIndex = Math.min(storedEndIndex, appliedIndex);
                lastBatch = index < storedEndIndex && remainingBytes > 0
                        ? StoreFormat.findLastRetainedEntries(snapshot, shard, index, appliedIndex)
                        : null;
            }
            while (index < storedEndIndex && entries.size() < remainingBytes) {
                EntryBatch batch = lastBatch != null
                        ? lastBatch
                        : StoreFormat.readRetainedEntries(snapshot, shard, index, remainingBytes - entries.size());
                if (batch == null) {
                    return createRestartPage(shardLog);
                }
                batch.getUserEntries().forEach(entry -> LogPage.writeEntry(entries, entry));
                index = batch.getLastIndex();
            }
        } catch (StorageException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            LOGGER.warn("Cannot read the retained entries of shard={} after index={}", shard, index, exception);
            return createRestartPage(shardLog);
        }
        boolean isComplete = index >= storedEndIndex;
        for (LogEntry entry : unappliedEntries) {
            if (entry.index() > index) {
                isComplete &= entries.size() < remainingBytes;
                if (!isComplete) {
                    break;
                }
                LogPage.writeEntry(entries, entry);
                index = entry.index();
            }
        }
        remainingBytes -= entries.size();
        return new LogPage(
                shard,
                shardLog.recoveryEpoch(),
                shardLog.cursor().index(),
                isComplete ? Math.max(index, shardLog.commitIndex()) : index,
                isComplete,
                entries.toByteArray());
    }

    private static LogPage createRestartPage(ShardLog shardLog) {
        return new LogPage(
                shardLog.cursor().shard(),
                shardLog.recoveryEpoch(),
                shardLog.commitIndex(),
                shardLog.commitIndex(),
                true,
                new byte[0]);
    }
}
