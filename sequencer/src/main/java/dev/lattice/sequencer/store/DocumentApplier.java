package dev.lattice.sequencer.store;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the history, the deduplication table and the snapshots of a shard's documents. It reads one small value per
 * edited document, and loads content only when a snapshot is due.
 */
public final class DocumentApplier implements EntryApplier {
    private static final Logger LOGGER = LoggerFactory.getLogger(DocumentApplier.class);

    @Override
    public void applyEntries(int shard, List<LogEntry> entries, KeyValueReader store, WriteBatch batch) {
        try {
            Map<String, List<LogRecord>> recordsByDocument = new LinkedHashMap<>();
            Map<String, Long> lastPartIndexes = new HashMap<>();
            for (LogEntry entry : entries) {
                LogRecord record = LogRecord.decode(entry.payload());
                if (record instanceof LogRecord.ContentPart) {
                    lastPartIndexes.put(record.documentId(), entry.index());
                }
                if (record instanceof LogRecord.Restoration part) {
                    // Only parts of an unfinished creation precede this, and nothing follows until it is applied.
                    recordsByDocument.remove(part.documentId());
                    applyRestoration(shard, part, store, batch);
                } else {
                    recordsByDocument
                            .computeIfAbsent(record.documentId(), documentId -> new ArrayList<>())
                            .add(record);
                }
            }
            recordsByDocument.forEach((documentId, records) -> new DocumentUpdate(shard, documentId, store, batch)
                    .applyRecords(records, lastPartIndexes.getOrDefault(documentId, 0L)));
        } catch (MalformedDataException | InvalidDeltaException exception) {
            throw new StorageException(
                    "Cannot apply entries to shard=" + shard + ": " + exception.getMessage(), true, exception);
        }
    }

    private static void applyRestoration(
            int shard, LogRecord.Restoration part, KeyValueReader store, WriteBatch batch) {
        var keys = new DocumentKeys(shard, part.documentId());
        for (KeyValueReader.KeyValue value : part.values()) {
            // Values arrive in key order, so the metadata precedes the restored document's own parts.
            if (DocumentKeys.isMetadata(value.key())
                    && DocumentMetadata.load(store, keys).hasStagedParts()) {
                keys.deleteOtherParts(batch, null);
                new UploadIndex(shard).deleteUpload(batch, part.documentId());
            }
            batch.put(keys.addPrefix(value.key()), value.value());
        }
        if (part.last()) {
            batch.delete(keys.createRestoringKey());
        } else {
            batch.put(keys.createRestoringKey(), StoredFormat.encodeValue(writer -> {}));
        }
    }

    /** The changes to one document in one batch. */
    private static final class DocumentUpdate {
        private final int shard;
        private final String documentId;
        private final DocumentKeys keys;
        private final KeyValueReader store;
        private final WriteBatch batch;
        private final List<Entry> chunk = new ArrayList<>();
        private final boolean hadStagedParts;
        private long chunkDeltaBytes;
        private DocumentHead head;
        private SnapshotSchedule schedule;

        DocumentUpdate(int shard, String documentId, KeyValueReader store, WriteBatch batch) {
            this.shard = shard;
            this.documentId = documentId;
            this.keys = new DocumentKeys(shard, documentId);
            this.store = store;
            this.batch = batch;
            var metadata = DocumentMetadata.load(store, keys);
            hadStagedParts = metadata.hasStagedParts();
            head = metadata.head();
            schedule = metadata.schedule();
        }

        void applyRecords(List<LogRecord> records, long lastPartIndex) {
            if (records.get(records.size() - 1) instanceof LogRecord.Deletion) {
                replaceByTombstone(records);
            } else {
                writeRecords(records);
            }
            var metadata = new DocumentMetadata(head, schedule);
            if (metadata.hasStagedParts()) {
                new UploadIndex(shard).putUpload(batch, documentId, lastPartIndex);
            } else if (hadStagedParts) {
                new UploadIndex(shard).deleteUpload(batch, documentId);
            }
            if (!head.equals(DocumentHead.ABSENT) || metadata.hasStagedParts()) {
                batch.put(keys.createMetadataKey(), StoredFormat.encodeValue(metadata));
            }
        }

        private void writeRecords(List<LogRecord> records) {
            var clientChanges = new ClientChanges();
            for (LogRecord record : records) {
                if (record instanceof LogRecord.Numbered numbered) {
                    addToHistory(numbered, clientChanges);
                } else if (record instanceof LogRecord.ContentPart part) {
                    writePart(part);
                } else if (record instanceof LogRecord.UploadExpiry && !head.exists()) {
                    deleteValues();
                } else if (record instanceof LogRecord.ClientClosure closure) {
                    clientChanges.addClosure(closure);
                } else if (record instanceof LogRecord.VersionName versionName) {
                    writeName(versionName);
                } else if (record instanceof LogRecord.ConflictReport report) {
                    head = head.applyRecord(record);
                    batch.put(
                            keys.createConflictKey(report.conflict().id()),
                            StoredFormat.encodeValue(report.conflict()));
                } else if (record instanceof LogRecord.ConflictResolution resolution) {
                    batch.delete(keys.createConflictKey(resolution.conflictId()));
                    batch.put(
                            keys.createResolutionKey(resolution.conflictId()), StoredFormat.encodeValue(writer -> {}));
                } else {
                    head = head.applyRecord(record);
                }
            }
            writeChunk();
            clientChanges
                    .getRecords()
                    .forEach((client, record) ->
                            batch.put(keys.createClientKey(client), StoredFormat.encodeValue(record)));
            if (schedule.isSnapshotDue(head.nonce())) {
                writeSnapshot(records);
            }
        }

        private void replaceByTombstone(List<LogRecord> records) {
            for (LogRecord record : records) {
                head = head.applyRecord(record);
            }
            deleteValues();
        }

        private void deleteValues() {
            keys.deleteAllKeys(batch);
            schedule = SnapshotSchedule.INITIAL;
        }

        private void writePart(LogRecord.ContentPart part) {
            batch.put(
                    keys.createPartKey(part.uploadId(), part.index()),
                    StoredFormat.startValue(8 + part.bytes().length)
                            .writeBytes(part.bytes())
                            .toByteArray());
            schedule = schedule.addPart(part.bytes().length);
        }

        private void deleteAbandonedParts(Entry firstEntry) {
            StagedContent staged = StagedContent.parseStoredDelta(firstEntry.delta());
            // A range deletion causes a compaction, so it is left out if no other part was staged.
            if (schedule.latestBytes() > (staged == null ? 0 : staged.byteCount())) {
                keys.deleteOtherParts(batch, staged);
            }
        }

        private void writeName(LogRecord.VersionName record) {
            byte[] key = keys.createNameKey(record.seq());
            if (record.name().isEmpty()) {
                batch.delete(key);
            } else {
                batch.put(key, StoredFormat.encodeValue(writer -> writer.writeString(record.name())));
            }
        }

        private void addToHistory(LogRecord.Numbered record, ClientChanges clientChanges) {
            if (record.seq() != head.seq() + 1) {
                throw new MalformedDataException(
                        "Document %s has seq=%d after headSeq=%d".formatted(documentId, record.seq(), head.seq()));
            }
            head = head.applyRecord(record);
            Entry entry = DocumentReader.decodeEntry(record);
            if (record instanceof LogRecord.Edit) {
                clientChanges.addEdit(record.seq(), entry);
            } else {
                deleteAbandonedParts(entry);
            }
            schedule = schedule.addEntry(record.seq(), entry.delta());
            chunk.add(entry);
            chunkDeltaBytes += entry.delta().length;
            if (chunk.size() == HistoryChunk.MAX_ENTRIES || chunkDeltaBytes >= HistoryChunk.TARGET_DELTA_BYTES) {
                writeChunk();
            }
        }

        private void writeChunk() {
            if (!chunk.isEmpty()) {
                batch.put(keys.createHistoryKey(head.seq()), HistoryChunk.encode(chunk));
                chunk.clear();
                chunkDeltaBytes = 0;
            }
        }

        private void writeSnapshot(List<LogRecord> records) {
            byte[] snapshot;
            try {
                snapshot = SnapshotCodec.encode(
                        new DocumentReader(store, shard, documentId, records).readContent(head.seq()));
            } catch (MalformedDataException | InvalidDeltaException exception) {
                // A snapshot only shortens reads, so an unreadable document must not stop the rest of its shard.
                LOGGER.error("Cannot build a snapshot of document={} at seq={}", documentId, head.seq(), exception);
                schedule = schedule.postponeSnapshot();
                return;
            }
            if (!schedule.isLatestRetained()) {
                batch.delete(keys.createSnapshotKey(schedule.latestSeq()));
            }
            batch.put(keys.createSnapshotKey(head.seq()), snapshot);
            schedule = schedule.addSnapshot(head.seq(), snapshot.length);
        }
    }
}
