package dev.lattice.store;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.log.storage.DamageLocator;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.history.Author;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the history, the deduplication table and the snapshots of a shard's documents. It reads one small value per
 * edited document, and loads content only when a snapshot is due.
 *
 * <p>A record that it cannot interpret stops that document alone; see {@link HeldRecords}. A gap in a document's numbers
 * means that this store has lost a write, and is reported as corruption.
 */
public final class DocumentApplier implements EntryApplier {
    private static final Logger LOGGER = LoggerFactory.getLogger(DocumentApplier.class);

    @Override
    public void applyEntries(int shard, List<LogEntry> entries, KeyValueReader store, WriteBatch batch) {
        visitDocuments(
                shard,
                entries,
                batch,
                (documentId, records) -> applyDocumentRecords(shard, documentId, records, store, batch, false));
    }

    @Override
    public void applyDespiteDamage(int shard, List<LogEntry> entries, KeyValueReader store, WriteBatch batch) {
        visitDocuments(shard, entries, batch, (documentId, records) -> {
            List<WriteBatch.Mutation> mutations = batch.getMutations();
            int firstMutationIndex = mutations.size();
            if (!DamageLocator.tryRead(() -> applyDocumentRecords(shard, documentId, records, store, batch, true))) {
                LOGGER.error(
                        "Keeping the records of the unreadable document={} until a repair replaces it", documentId);
                mutations.subList(firstMutationIndex, mutations.size()).clear();
                var keys = new DocumentKeys(shard, documentId);
                batch.put(keys.createMetadataKey(), DocumentMetadata.createDamageMarker());
                records.forEach(
                        decoded -> batch.put(keys.createUnappliedRecordKey(decoded.logIndex()), decoded.payload()));
                records.forEach(decoded -> indexUnappliedRecord(shard, decoded, batch));
            }
        });
    }

    /** The {@link UploadIndex} is another partition, which the repair of the document does not replace. */
    private static void indexUnappliedRecord(int shard, DecodedRecord decoded, WriteBatch batch) {
        LogRecord record = decoded.record();
        if (record instanceof LogRecord.ContentPart) {
            new UploadIndex(shard).putUpload(batch, record.documentId(), decoded.logIndex());
        } else if (record instanceof LogRecord.Creation
                || record instanceof LogRecord.UploadExpiry
                || record instanceof LogRecord.Deletion
                || record instanceof LogRecord.Restoration) {
            new UploadIndex(shard).deleteUpload(batch, record.documentId());
        }
    }

    @Override
    public void checkValue(KeyValueReader.KeyValue value) {
        if (isMetadataKey(value.key())) {
            DocumentMetadata.requireUndamaged(value.value());
        }
    }

    @Override
    public boolean isTombstone(KeyValueReader.KeyValue value) {
        return isMetadataKey(value.key()) && DocumentMetadata.isTombstone(value.value());
    }

    private boolean isMetadataKey(byte[] key) {
        return key[key.length - 1] == DocumentKeys.METADATA && getPartitionPrefix(key).length == key.length - 1;
    }

    /** Each document is a partition. So are a shard's {@link UploadIndex} and {@link RequestOutcomes} together. */
    @Override
    public byte[] getPartitionPrefix(byte[] key) {
        return Arrays.copyOf(key, DocumentKeys.findIdEnd(key) + 1);
    }

    @Override
    public List<byte[]> listChangedPartitions(int shard, LogEntry entry) {
        byte[] prefix = DocumentKeys.createPrefix(shard, LogRecord.readDocumentId(entry.payload()));
        return LogRecord.isEdit(entry.payload())
                ? List.of(prefix)
                : List.of(prefix, getPartitionPrefix(EntryApplier.createKeyPrefix(shard)));
    }

    private static void visitDocuments(
            int shard, List<LogEntry> entries, WriteBatch batch, BiConsumer<String, List<DecodedRecord>> applyRecords) {
        try {
            Map<String, List<DecodedRecord>> recordsByDocument = new LinkedHashMap<>();
            for (LogEntry entry : entries) {
                LogRecord record = LogRecord.decode(entry.payload());
                new RequestOutcomes(shard).putOutcome(batch, record);
                recordsByDocument
                        .computeIfAbsent(record.documentId(), documentId -> new ArrayList<>())
                        .add(new DecodedRecord(record, entry.payload(), entry.index()));
            }
            recordsByDocument.forEach(applyRecords);
        } catch (MalformedDataException | InvalidDeltaException exception) {
            throw new StorageException(
                    "Cannot apply entries to shard=" + shard + ": " + exception.getMessage(), true, exception);
        }
    }

    /** Applies each restoration, and each run of other records, to the values that the preceding steps have written. */
    private static void applyDocumentRecords(
            int shard,
            String documentId,
            List<DecodedRecord> records,
            KeyValueReader store,
            WriteBatch batch,
            boolean isDamageTolerated) {
        List<WriteBatch.Mutation> mutations = batch.getMutations();
        int firstMutationIndex = mutations.size();
        int startIndex = 0;
        while (startIndex < records.size()) {
            KeyValueReader values = startIndex == 0
                    ? store
                    : new MutationOverlay(store, mutations.subList(firstMutationIndex, mutations.size()));
            int endIndex = startIndex + 1;
            if (records.get(startIndex).record() instanceof LogRecord.Restoration part) {
                applyRestoration(shard, part, records.get(startIndex).logIndex(), values, batch);
            } else {
                while (endIndex < records.size()
                        && !(records.get(endIndex).record() instanceof LogRecord.Restoration)) {
                    endIndex++;
                }
                new DocumentUpdate(shard, documentId, values, batch, isDamageTolerated)
                        .applyRecords(records.subList(startIndex, endIndex));
            }
            startIndex = endIndex;
        }
    }

    private static void applyRestoration(
            int shard, LogRecord.Restoration part, long logIndex, KeyValueReader store, WriteBatch batch) {
        var keys = new DocumentKeys(shard, part.documentId());
        byte[] metadata = null;
        for (KeyValueReader.KeyValue value : part.values()) {
            // Values arrive in key order, so the metadata precedes the restored document's own parts.
            if (DocumentKeys.isMetadata(value.key())
                    && DocumentMetadata.load(store, keys).hasStagedParts()) {
                keys.deleteOtherParts(batch, null);
                new UploadIndex(shard).deleteUpload(batch, part.documentId());
            }
            metadata = DocumentKeys.isMetadata(value.key()) ? value.value() : metadata;
            batch.put(keys.addPrefix(value.key()), value.value());
        }
        if (part.last()) {
            metadata = metadata == null ? store.get(keys.createMetadataKey()) : metadata;
            if (metadata != null) {
                batch.put(keys.createMetadataKey(), DocumentMetadata.replaceChangeIndex(metadata, logIndex));
            }
            batch.delete(keys.createRestoringKey());
        } else {
            batch.put(keys.createRestoringKey(), StoredFormat.encodeValue(writer -> {}));
        }
    }

    /** Encoding {@code record} again would lose the fields that a newer release has appended to {@code payload}. */
    private record DecodedRecord(LogRecord record, byte[] payload, long logIndex) {}

    /** The changes that consecutive records make to one document. {@code store} reflects all its earlier records. */
    private static final class DocumentUpdate {
        private final int shard;
        private final String documentId;
        private final DocumentKeys keys;
        private final KeyValueReader store;
        private final WriteBatch batch;
        private final List<Entry> chunk = new ArrayList<>();
        private final List<Provenance> provenances = new ArrayList<>();
        private final List<LogRecord> appliedRecords = new ArrayList<>();
        private final ClientChanges clientChanges = new ClientChanges();
        private final boolean hadStagedParts;
        private final boolean isDamageTolerated;
        private long chunkDeltaBytes;
        private String stopCause = "";
        private DocumentHead head;
        private SnapshotSchedule schedule;
        private long changeIndex;

        DocumentUpdate(
                int shard, String documentId, KeyValueReader store, WriteBatch batch, boolean isDamageTolerated) {
            this.isDamageTolerated = isDamageTolerated;
            this.shard = shard;
            this.documentId = documentId;
            this.keys = new DocumentKeys(shard, documentId);
            this.store = store;
            this.batch = batch;
            var metadata = DocumentMetadata.load(store, keys);
            hadStagedParts = metadata.hasStagedParts();
            head = metadata.head();
            schedule = metadata.schedule();
            changeIndex = metadata.changeIndex();
        }

        void applyRecords(List<DecodedRecord> records) {
            if (records.get(records.size() - 1).record() instanceof LogRecord.Deletion) {
                replaceByTombstone(records);
            } else {
                writeRecords(records);
            }
            for (int index = records.size() - 1; index >= 0; index--) {
                if (records.get(index).record().isChange()) {
                    changeIndex = records.get(index).logIndex();
                    break;
                }
            }
            var metadata = new DocumentMetadata(head, schedule, changeIndex);
            if (metadata.hasStagedParts()) {
                indexUpload(records);
            } else if (hadStagedParts) {
                new UploadIndex(shard).deleteUpload(batch, documentId);
            }
            if (!head.equals(DocumentHead.ABSENT) || metadata.hasStagedParts()) {
                batch.put(keys.createMetadataKey(), StoredFormat.encodeValue(metadata));
            }
        }

        private void indexUpload(List<DecodedRecord> records) {
            OptionalLong lastPartIndex = records.stream()
                    .filter(decoded -> decoded.record() instanceof LogRecord.ContentPart)
                    .mapToLong(DecodedRecord::logIndex)
                    .max();
            if (lastPartIndex.isPresent() || !hadStagedParts) {
                new UploadIndex(shard).putUpload(batch, documentId, lastPartIndex.orElse(0));
            }
        }

        private void writeRecords(List<DecodedRecord> records) {
            var heldRecords = new HeldRecords(store, keys);
            boolean wasStopped = head.stopped();
            head = head.withStopped(false);
            int appliedCount = 0;
            if (!wasStopped || heldRecords.releaseRecords(batch, this::tryApplyRecord)) {
                while (appliedCount < records.size()
                        && tryApplyRecord(records.get(appliedCount).record())) {
                    appliedCount++;
                }
            }
            if (appliedCount < records.size()) {
                if (!wasStopped) {
                    LOGGER.error(
                            "Stopping document={} after seq={}, and keeping its later records: {}",
                            documentId,
                            head.seq(),
                            stopCause);
                }
                head = head.withStopped(true);
                heldRecords.appendPayloads(
                        batch,
                        records.stream()
                                .skip(appliedCount)
                                .map(DecodedRecord::payload)
                                .toList());
            }
            writeChunk();
            clientChanges
                    .getRecords()
                    .forEach((client, record) ->
                            batch.put(keys.createClientKey(client), StoredFormat.encodeValue(record)));
            if (schedule.isSnapshotDue(head.nonce())) {
                writeSnapshot();
            }
        }

        /** Returns false, and changes nothing, if this release cannot interpret {@code record}. */
        private boolean tryApplyRecord(LogRecord record) {
            if (record instanceof LogRecord.Uninterpretable uninterpretable) {
                stopCause = uninterpretable.cause();
                return false;
            } else if (record instanceof LogRecord.Restoration) {
                // Only a held one arrives here, and its values cannot be merged with this batch's.
                return false;
            } else if (record instanceof LogRecord.Numbered numbered) {
                if (!tryAddToHistory(numbered)) {
                    return false;
                }
                writeAuthor(record.author());
            } else if (record instanceof LogRecord.ContentPart part) {
                writePart(part);
            } else if (record instanceof LogRecord.UploadExpiry && !head.exists()) {
                deleteValues();
            } else if (record instanceof LogRecord.ClientClosure closure) {
                clientChanges.addClosure(closure);
            } else if (record instanceof LogRecord.AuthorName authorName) {
                writeAuthor(authorName.author());
            } else if (record instanceof LogRecord.VersionName versionName) {
                writeName(versionName);
            } else if (record instanceof LogRecord.ConflictReport report) {
                head = head.applyRecord(record);
                batch.put(
                        keys.createConflictKey(report.mark().conflict().id()), StoredFormat.encodeValue(report.mark()));
            } else if (record instanceof LogRecord.DisputeCheckpoint checkpoint) {
                head = head.applyRecord(record);
                batch.put(
                        keys.createDisputesKey(),
                        StoredFormat.encodeValue(writer -> writer.writeBytes(checkpoint.bytes())));
            } else if (record instanceof LogRecord.CommentThreads changed) {
                head = head.applyRecord(record);
                for (StoredThread stored : changed.threads()) {
                    batch.put(
                            keys.createThreadKey(
                                    stored.thread().side(), stored.thread().id()),
                            StoredFormat.encodeValue(stored));
                }
            } else if (record instanceof LogRecord.CommentAnchors anchors) {
                batch.put(
                        keys.createAnchorsKey(anchors.side()),
                        StoredFormat.encodeValue(writer -> writer.writeBytes(anchors.bytes())));
            } else if (record instanceof LogRecord.ReadAccess access) {
                batch.put(
                        keys.createAccessKey(access.user(), access.firstReadableSeq(), access.seq()),
                        StoredFormat.encodeValue(writer -> writer.writeVarint(access.firstReadableSeq())));
            } else if (record instanceof LogRecord.EditBase base) {
                batch.put(
                        keys.createBaseKey(base.seq()),
                        StoredFormat.encodeValue(writer -> writer.writeVarint(base.baseSeq())));
            } else if (record instanceof LogRecord.FormatCost cost) {
                schedule = schedule.addRewrittenBytes(cost.rewrittenBytes());
            } else if (record instanceof LogRecord.CheckCompletion completion) {
                head = head.applyRecord(record);
                batch.delete(keys.createCheckKey(completion.seq()));
            } else if (record instanceof LogRecord.ConflictResolution resolution) {
                batch.delete(keys.createConflictKey(resolution.conflictId()));
                batch.put(keys.createResolutionKey(resolution.conflictId()), StoredFormat.encodeValue(writer -> {}));
            } else {
                head = head.applyRecord(record);
            }
            appliedRecords.add(record);
            return true;
        }

        private void writeAuthor(@Nullable Author author) {
            if (author != null) {
                batch.put(keys.createAuthorKey(author.user()), StoredFormat.encodeValue(author));
            }
        }

        private void replaceByTombstone(List<DecodedRecord> records) {
            // The tombstone's seq depends on whether one of the earlier records stops the document.
            int deletionIndex = records.size() - 1;
            writeRecords(records.subList(0, deletionIndex));
            head = head.applyRecord(records.get(deletionIndex).record());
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

        private void deleteAbandonedParts(@Nullable StagedContent staged) {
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

        private boolean tryAddToHistory(LogRecord.Numbered record) {
            if (record.seq() <= head.seq()) {
                // The owner has lost entries that this store has, so a copy of the owner would erase them.
                stopCause = "its owner has reused seq=" + record.seq();
                return false;
            }
            if (record.seq() != head.seq() + 1) {
                throw new MalformedDataException(
                        "Document %s has seq=%d after headSeq=%d".formatted(documentId, record.seq(), head.seq()));
            }
            if (record instanceof LogRecord.Creation creation && creation.compressedChunk() != null) {
                head = head.applyRecord(record);
                deleteAbandonedParts(null);
                schedule = SnapshotSchedule.INITIAL.addSnapshot(1, creation.getEntryBytes());
                batch.put(keys.createHistoryKey(1), creation.compressedChunk());
                return true;
            }
            Entry entry;
            SnapshotSchedule newSchedule;
            try {
                entry = DocumentReader.decodeEntry(record);
                newSchedule = schedule.addEntry(record.seq(), entry.delta());
            } catch (MalformedDataException | InvalidDeltaException exception) {
                stopCause = String.valueOf(exception.getMessage());
                return false;
            }
            head = head.applyRecord(record);
            if (record instanceof LogRecord.Edit edit) {
                clientChanges.addEdit(record.seq(), entry);
                if (!edit.originals().isEmpty()) {
                    batch.put(keys.createCheckKey(edit.seq()), StoredFormat.encodeValue(PendingCheck.fromEdit(edit)));
                }
            } else {
                deleteAbandonedParts(StagedContent.parseStoredDelta(entry.delta()));
            }
            schedule = newSchedule;
            chunk.add(entry);
            provenances.add(record.provenance());
            chunkDeltaBytes += entry.delta().length + record.provenance().getByteCount();
            if (chunk.size() == HistoryChunk.MAX_ENTRIES || chunkDeltaBytes >= HistoryChunk.TARGET_DELTA_BYTES) {
                writeChunk();
            }
            return true;
        }

        private void writeChunk() {
            if (!chunk.isEmpty()) {
                batch.put(keys.createHistoryKey(head.seq()), HistoryChunk.encode(chunk, provenances));
                chunk.clear();
                provenances.clear();
                chunkDeltaBytes = 0;
            }
        }

        private void writeSnapshot() {
            byte[] snapshot;
            try {
                snapshot = SnapshotCodec.encode(
                        new DocumentReader(store, shard, documentId, appliedRecords).readContent(head.seq()));
            } catch (MalformedDataException | InvalidDeltaException | StorageException exception) {
                if (exception instanceof StorageException failure && !(isDamageTolerated && failure.isCorruption())) {
                    throw failure;
                }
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
