package dev.lattice.sequencer.shard;

import dev.lattice.log.LogEntry;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.store.LogRecord;
import dev.lattice.store.RecordTimes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** One shard during one epoch. Routes the log's commit and apply positions to the documents that they affect. */
final class ServedShard {
    private static final long ANNOUNCEMENT_PERIOD_NANOS =
            TimeUnit.MILLISECONDS.toNanos(OwnerMessage.DocumentChanged.PERIOD_MILLIS);

    private record AppendedRecord(
            long index, DocumentLog document, LogRecord record, byte[] payload, long appendedAtNanos) {}

    final ServedShards node;
    final int shard;
    final long epoch;
    final long recoveryEpoch;
    final ShardStore store;
    final ChangedDocuments recentChanges;
    final IdCache.ShardIds cachedIds = new IdCache.ShardIds();

    private final Map<String, DocumentLog> documents = new HashMap<>();
    private final ArrayDeque<AppendedRecord> uncommittedRecords = new ArrayDeque<>();
    /** The document and the log index of each unapplied record. */
    private final ArrayDeque<DocumentLog> unappliedDocuments = new ArrayDeque<>();

    private final LongArrayQueue unappliedIndexes = new LongArrayQueue();
    final long startNanos;
    private final Set<String> announcedDocumentIds = new HashSet<>();
    private final UploadSweeper uploadSweeper;
    private long commitIndex;
    private boolean closed;

    ServedShard(ServedShards node, int shard, long epoch, List<LogEntry> unappliedEntries) {
        this.node = node;
        this.shard = shard;
        this.epoch = epoch;
        this.store = new ShardStore(node, shard);

        this.startNanos = node.loop.getNanoTime();
        this.recoveryEpoch = node.log.getRecoveryEpoch(shard);
        this.uploadSweeper = new UploadSweeper(this);
        this.commitIndex = node.log.getCommitIndex(shard);
        this.recentChanges = new ChangedDocuments(
                node.getShardCount(),
                unappliedEntries.isEmpty()
                        ? commitIndex
                        : unappliedEntries.get(0).index() - 1);
        for (LogEntry entry : unappliedEntries) {
            LogRecord record = LogRecord.decode(entry.payload());
            DocumentLog document = getDocument(record.documentId());
            document.inheritRecord(record, entry.payload());
            if (record.isChange()) {
                recentChanges.recordChange(document, entry.index());
            }
            unappliedDocuments.add(document);
            unappliedIndexes.addLong(entry.index());
        }
        // The previous owner may not have delivered these. The task runs after gateways have been sent the route.
        List<String> inheritedIds = documents.keySet().stream().sorted().toList();
        node.loop.execute(() -> inheritedIds.forEach(node.recentCommitListener));
    }

    DocumentLog getDocument(String documentId) {
        return documents.computeIfAbsent(documentId, key -> new DocumentLog(this, key));
    }

    @Nullable
    DocumentLog findOpenDocument(String documentId) {
        return documents.get(documentId);
    }

    int getDocumentCount() {
        return documents.size();
    }

    void removeDocument(DocumentLog document) {
        documents.remove(document.getDocumentId(), document);
    }

    long appendRecord(DocumentLog document, LogRecord record) {
        byte[] payload = record instanceof LogRecord.Edit
                ? record.encode()
                : RecordTimes.encodeRecord(record, node.getStampClock().getTimeMillis());
        if (record instanceof LogRecord.Creation || record instanceof LogRecord.ContentPart) {
            node.getImportCredits().consumeBytes(payload.length);
        }
        long index = node.log.append(shard, payload);
        uncommittedRecords.add(new AppendedRecord(index, document, record, payload, node.loop.getNanoTime()));
        return index;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    boolean isClosed() {
        return closed;
    }

    void handleCommit(long newCommitIndex) {
        commitIndex = newCommitIndex;
        long nowNanos = node.loop.getNanoTime();
        List<DocumentLog> changedDocuments = new ArrayList<>(1);
        while (!uncommittedRecords.isEmpty() && uncommittedRecords.element().index() <= commitIndex) {
            AppendedRecord appended = uncommittedRecords.remove();
            unappliedDocuments.add(appended.document());
            unappliedIndexes.addLong(appended.index());
            if (appended.record().isChange()) {
                recentChanges.recordChange(appended.document(), appended.index());
                if (!(appended.record() instanceof LogRecord.Edit)) {
                    cachedIds.addId(appended.document().getDocumentId());
                }
            }
            node.metrics.recordCommit(nowNanos - appended.appendedAtNanos());
            if (appended.document().commitRecord(appended.record(), appended.payload())) {
                long appendNanos = appended.appendedAtNanos();
                appended.document().replicationNanos =
                        nowNanos - appendNanos - node.stalls.getStallNanosSince(appendNanos, nowNanos);
                changedDocuments.add(appended.document());
            }
        }
        changedDocuments.forEach(DocumentLog::announceCommit);
        if (nowNanos - startNanos < ANNOUNCEMENT_PERIOD_NANOS) {
            changedDocuments.stream()
                    .map(DocumentLog::getDocumentId)
                    .filter(announcedDocumentIds::add)
                    .forEach(node.recentCommitListener);
        } else if (!announcedDocumentIds.isEmpty()) {
            announcedDocumentIds.clear();
        }
    }

    void handleApply(long appliedIndex) {
        recentChanges.handleApply(appliedIndex);
        while (!unappliedIndexes.isEmpty() && unappliedIndexes.peekLong() <= appliedIndex) {
            unappliedIndexes.removeLong();
            unappliedDocuments.remove().dropAppliedRecord();
        }
    }

    void close() {
        closed = true;
        uploadSweeper.close();
        List.copyOf(documents.values()).forEach(DocumentLog::close);
    }
}
