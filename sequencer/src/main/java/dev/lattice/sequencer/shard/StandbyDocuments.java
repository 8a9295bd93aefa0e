package dev.lattice.sequencer.shard;

import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.LogRecord;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a recent version of the busiest documents that this node replicates but does not own. After an owner change,
 * such a document replays under a second of edits instead of all since its snapshot. See journal/handover-at-peak.md.
 *
 * <p>A version is built from committed entries only, so it stays valid until the replica's log is replaced.
 */
final class StandbyDocuments {
    private static final Logger LOGGER = LoggerFactory.getLogger(StandbyDocuments.class);
    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A document is busy if it fills its transformation window within this many intervals: by default, 256 edits/s. */
    private static final int BUSY_INTERVAL_COUNT = 128;

    private static final int CACHE_SHARE_DIVISOR = 8;

    private record Standby(long resetCount, long nonce, DocumentVersion version, long refreshNanos) {}

    /** A shard's unapplied entries, of which those after {@code previousCommitIndex} are new in this interval. */
    private record Backlog(int shard, long resetCount, long previousCommitIndex, List<LogEntry> entries) {}

    private final ServedShards node;
    private final int minEditCount;
    private final long maxHeapBytes;
    private final long[] commitIndexes;
    private final Map<String, Standby> standbys = new HashMap<>();

    StandbyDocuments(ServedShards node, int shardCount, SequencerSettings settings) {
        this.node = node;
        this.minEditCount = Math.max(1, settings.maxTransformEntries() / BUSY_INTERVAL_COUNT);
        this.maxHeapBytes = settings.cacheBytes() / CACHE_SHARE_DIVISOR;
        this.commitIndexes = new long[shardCount];
    }

    void scheduleRefresh() {
        node.loop.schedule(REFRESH_INTERVAL_NANOS, this::startRefresh);
    }

    /** Returns a version, no later than {@code head}, of the document that {@code head} describes. */
    @Nullable
    DocumentVersion findVersion(int shard, String documentId, DocumentHead head) {
        return getValidVersion(standbys.get(documentId), node.log.getResetCount(shard), head.nonce(), head.seq());
    }

    private static @Nullable DocumentVersion getValidVersion(
            @Nullable Standby standby, long resetCount, long nonce, long maxSeq) {
        return standby != null
                        && standby.resetCount() == resetCount
                        && standby.nonce() == nonce
                        && standby.version().seq() <= maxSeq
                ? standby.version()
                : null;
    }

    private void startRefresh() {
        long nowNanos = node.loop.getNanoTime();
        standbys.values().removeIf(standby -> nowNanos - standby.refreshNanos() > LIFETIME_NANOS);
        List<Backlog> backlogs = collectBusyBacklogs();

        if (backlogs.isEmpty()) {
            scheduleRefresh();
            return;
        }
        var pendingBacklogs = new ArrayDeque<>(backlogs);
        var refreshed = new HashMap<>(standbys);
        node.getTaskQueue(TaskClass.HISTORY)
                .addTask(
                        Job.createUnmetered(Job.NO_USER),
                        () -> {
                            for (; !pendingBacklogs.isEmpty(); pendingBacklogs.remove()) {
                                refreshShard(pendingBacklogs.element(), refreshed, nowNanos);
                            }
                            return refreshed;
                        },
                        result -> {
                            standbys.putAll(result);
                            scheduleRefresh();
                        },
                        exception -> {
                            handleRefreshFailure(pendingBacklogs.element(), exception);
                            scheduleRefresh();
                        });
    }

    private void handleRefreshFailure(Backlog backlog, RuntimeException exception) {
        if (exception instanceof StorageException failure
                && failure.isCorruption()
                && node.log.getResetCount(backlog.shard()) == backlog.resetCount()) {
            LOGGER.error("Cannot read a standby document of shard={}", backlog.shard(), exception);
            node.log.reportCorruption(backlog.shard());
        } else {
            // A copy may be replacing the stored state.
            LOGGER.debug("Cannot refresh the standby documents", exception);
        }
    }

    private List<Backlog> collectBusyBacklogs() {
        List<Backlog> backlogs = new ArrayList<>();
        for (int shard = 0; shard < commitIndexes.length; shard++) {
            long previousIndex = commitIndexes[shard];
            commitIndexes[shard] = node.log.getCommitIndex(shard);
            if (commitIndexes[shard] - previousIndex >= minEditCount && node.getServingEpoch(shard) == 0) {
                backlogs.add(new Backlog(
                        shard, node.log.getResetCount(shard), previousIndex, node.log.listUnappliedEntries(shard)));
            }
        }
        return backlogs;
    }

    /** Runs off the event loop. */
    private void refreshShard(Backlog backlog, Map<String, Standby> refreshed, long nowNanos) {
        Map<ByteBuffer, List<LogEntry>> entriesByDocument = new LinkedHashMap<>();
        for (ByteBuffer documentId : listBusyDocuments(backlog)) {
            entriesByDocument.put(documentId, new ArrayList<>());
        }
        for (LogEntry entry : entriesByDocument.isEmpty() ? List.<LogEntry>of() : backlog.entries()) {
            List<LogEntry> entries = entriesByDocument.get(wrapDocumentId(entry));
            if (entries != null) {
                entries.add(entry);
            }
        }
        entriesByDocument.values().forEach(entries -> {
            List<LogRecord> records = entries.stream()
                    .map(entry -> LogRecord.decode(entry.payload()))
                    .toList();
            String documentId = records.get(0).documentId();
            if (!refreshed.containsKey(documentId) && isFull(refreshed)) {
                return;
            }
            try (KeyValueStore.Snapshot snapshot = node.store.openSnapshot()) {
                var reader = new DocumentReader(snapshot, backlog.shard(), documentId, records);
                DocumentHead head = reader.readHead();
                if (!head.deleted() && !head.stopped()) {
                    long seq = head.seq();
                    DocumentVersion base =
                            getValidVersion(refreshed.get(documentId), backlog.resetCount(), head.nonce(), seq);
                    var version = new DocumentVersion(seq, reader.readContent(seq, base));
                    // The rope caches its checksums, so that the owner hashes only what was edited since.
                    version.content().getChecksum();
                    refreshed.put(documentId, new Standby(backlog.resetCount(), head.nonce(), version, nowNanos));
                }
            }
        });
    }

    private List<ByteBuffer> listBusyDocuments(Backlog backlog) {
        Map<ByteBuffer, Integer> editCounts = new LinkedHashMap<>();
        for (LogEntry entry : backlog.entries()) {
            if (entry.index() > backlog.previousCommitIndex() && LogRecord.isEdit(entry.payload())) {
                editCounts.merge(wrapDocumentId(entry), 1, Integer::sum);
            }
        }
        editCounts.values().removeIf(editCount -> editCount < minEditCount);
        return List.copyOf(editCounts.keySet());
    }

    private static ByteBuffer wrapDocumentId(LogEntry entry) {
        ByteReader reader = LogRecord.readDocumentId(entry.payload());
        return ByteBuffer.wrap(reader.getBuffer(), reader.getPosition(), reader.getRemainingBytes());
    }

    private boolean isFull(Map<String, Standby> refreshed) {
        return refreshed.values().stream()
                        .mapToLong(standby -> 2L * standby.version().content().getLength())
                        .sum()
                > maxHeapBytes;
    }
}
