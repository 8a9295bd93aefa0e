package dev.lattice.store;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.store.DocumentReader.EditVisitor;
import java.util.List;
import java.util.function.Predicate;

/** Reads one document's entries for a {@link DocumentReader}, from its history chunks and its overlay. Methods block. */
final class EntryScan {
    private final KeyValueReader store;
    private final String documentId;
    private final DocumentKeys keys;
    private final List<LogRecord> overlay;
    private final Job job;
    private long storedEntryCount;

    EntryScan(KeyValueReader store, String documentId, DocumentKeys keys, List<LogRecord> overlay, Job job) {
        this.store = store;
        this.documentId = documentId;
        this.keys = keys;
        this.overlay = overlay;
        this.job = job;
    }

    long getStoredEntryCount() {
        return storedEntryCount;
    }

    /** Visits the entries in {@code (afterSeq, lastSeq]}, all of which must exist. Entry 1 may refer to its parts instead of containing them. */
    void visitEntries(long afterSeq, long lastSeq, boolean readsProvenance, EditVisitor visitor) {
        var cursor = new EntryCursor(afterSeq, readsProvenance, visitor);
        visitChunkEntries(cursor, Math.min(lastSeq, findFirstOverlaySeq() - 1));
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.Numbered numbered && cursor.needsEntry(numbered.seq(), lastSeq)) {
                cursor.visitEntry(DocumentReader.decodeEntry(numbered), numbered.provenance());
            }
        }
        // The store's snapshot is newer than the overlay, so readHead may return a seq beyond the overlay's last.
        visitChunkEntries(cursor, lastSeq);
        if (!cursor.stopped && cursor.visitedSeq < lastSeq) {
            throw new MalformedDataException("Document %s lacks the entry with seq=%d, although lastSeq=%d"
                    .formatted(documentId, cursor.visitedSeq + 1, lastSeq));
        }
    }

    /** Visits the history from the chunk that holds the entry after {@code afterSeq}, until {@code visitor} returns false. */
    private void scanChunks(long afterSeq, Predicate<KeyValueReader.KeyValue> visitor) {
        byte[] startKey = keys.createHistoryKey(afterSeq + 1);
        // Entry 1 usually fills its chunk. A point read uses the Bloom filters, whereas a scan reads a block of each
        // level.
        byte[] firstChunk = afterSeq == 0 ? store.get(startKey) : null;
        if (firstChunk == null) {
            store.scanRange(startKey, keys.createHistoryKey(Long.MAX_VALUE), visitor);
        } else if (visitor.test(new KeyValueReader.KeyValue(startKey, firstChunk))) {
            scanChunks(1, visitor);
        }
    }

    private void visitChunkEntries(EntryCursor cursor, long lastStoredSeq) {
        if (!cursor.stopped && cursor.visitedSeq < lastStoredSeq) {
            scanChunks(cursor.visitedSeq, chunk -> {
                HistoryChunk.Decoded decoded = HistoryChunk.decode(chunk.value());
                List<Entry> entries = decoded.entries();
                List<Provenance> provenances = cursor.readsProvenance ? decoded.readProvenances() : null;
                storedEntryCount += entries.size();
                long seq = DocumentKeys.parseSeq(chunk.key()) - entries.size();
                for (int index = 0; index < entries.size(); index++) {
                    if (cursor.needsEntry(++seq, lastStoredSeq)) {
                        cursor.visitEntry(
                                entries.get(index), provenances == null ? Provenance.NONE : provenances.get(index));
                    }
                }
                return cursor.needsEntry(seq + 1, lastStoredSeq);
            });
        }
    }

    private long findFirstOverlaySeq() {
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.Numbered numbered) {
                return numbered.seq();
            }
        }
        return Long.MAX_VALUE;
    }

    /** Passes on consecutive entries only, so a gap ends the visit short of its last entry. */
    private final class EntryCursor {
        final boolean readsProvenance;
        final EditVisitor visitor;
        long visitedSeq;
        boolean stopped;

        EntryCursor(long afterSeq, boolean readsProvenance, EditVisitor visitor) {
            this.readsProvenance = readsProvenance;
            this.visitedSeq = afterSeq;
            this.visitor = visitor;
        }

        boolean needsEntry(long seq, long lastSeq) {
            return !stopped && seq == visitedSeq + 1 && seq <= lastSeq;
        }

        void visitEntry(Entry entry, Provenance provenance) {
            job.requireActive();
            stopped = !visitor.visitEdit(++visitedSeq, entry, provenance);
        }
    }
}
