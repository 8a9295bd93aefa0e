package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.SpillFile;
import dev.lattice.archive.format.LaterChanges;
import dev.lattice.archive.format.ShardCopy;
import dev.lattice.archive.format.ValueFile;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentValue;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Builds one shard's documents in ID order, each from its base values and its entries, with the replicas' own applier. */
public final class ShardReplay {
    /** Receives a document or a tombstone, which is valid until the call returns. */
    public interface DocumentVisitor {
        void visitDocument(StoredDocument document) throws IOException, InterruptedException;
    }

    /**
     * @param lostFreezes one line for each document that was frozen, or created and held, after the time of the restore
     * @param omissions one line for each document or range of IDs that cannot be restored
     */
    public record Result(long documentCount, List<String> lostFreezes, List<String> omissions) {
        public static Result combine(List<Result> results) {
            return new Result(
                    results.stream().mapToLong(Result::documentCount).sum(),
                    results.stream()
                            .flatMap(result -> result.lostFreezes.stream())
                            .toList(),
                    results.stream()
                            .flatMap(result -> result.omissions.stream())
                            .toList());
        }
    }

    private final ShardLog log;
    private final LaterChanges laterChanges;
    private final DocumentVisitor visitor;
    private final DocumentEntries entries = new DocumentEntries();
    private final List<String> lostFreezes = new ArrayList<>();
    private final List<String> omissions = new ArrayList<>();
    private long documentCount;
    private @Nullable StoredDocument document;
    private SpillFile spillFile = new SpillFile();

    private ShardReplay(ShardLog log, LaterChanges laterChanges, DocumentVisitor visitor) {
        this.laterChanges = laterChanges;
        this.log = log;
        this.visitor = visitor;
    }

    static Result replayShard(
            ObjectStore store,
            ShardLog log,
            LaterChanges laterChanges,
            Predicate<String> isSelected,
            DocumentVisitor visitor)
            throws IOException, InterruptedException {
        var replay = new ShardReplay(log, laterChanges, visitor);
        try {
            return replay.replayDocuments(store, isSelected);
        } finally {
            replay.entries.close();
            replay.spillFile.close();
        }
    }

    private Result replayDocuments(ObjectStore store, Predicate<String> isSelected)
            throws IOException, InterruptedException {
        ShardCopy copy = log.getBase().copy();
        laterChanges.listDocumentIds().stream().filter(isSelected).forEach(entries::addDocumentId);
        log.visitEntries(entry -> {
            String documentId = LogRecord.decode(entry.payload()).documentId();
            if (isSelected.test(documentId) && entry.index() > copy.findIndex(documentId)) {
                entries.addEntry(documentId, entry);
            }
        });
        for (ValueFile file : copy.files()) {
            file.readValues(store, value -> {
                if (isSelected.test(value.documentId())) {
                    addValue(value);
                }
            });
        }
        finishDocumentsBefore(null);
        omissions.addAll(copy.omissions());
        return new Result(documentCount, lostFreezes, omissions);
    }

    private void addValue(DocumentValue value) throws IOException, InterruptedException {
        if (document == null || !document.getDocumentId().equals(value.documentId())) {
            finishDocumentsBefore(value.documentId());
            document = createDocument(value.documentId());
        }
        document.addValue(value.value());
    }

    /** Finishes the current document, and those with lower IDs than {@code endId} that only the log has. */
    private void finishDocumentsBefore(@Nullable String endId) throws IOException, InterruptedException {
        if (document != null) {
            finishDocument(document);
        }
        for (String documentId = entries.peekDocumentId();
                documentId != null && (endId == null || documentId.compareTo(endId) < 0);
                documentId = entries.peekDocumentId()) {
            finishDocument(createDocument(documentId));
        }
    }

    private StoredDocument createDocument(String documentId) throws IOException {
        spillFile.close();
        spillFile = new SpillFile();
        return new StoredDocument(documentId, spillFile::storeValue);
    }

    private void finishDocument(StoredDocument finished) throws IOException, InterruptedException {
        DocumentHead head;
        try {
            entries.applyEntries(finished);
            laterChanges.applyChanges(finished).ifPresent(lostFreezes::add);
            head = finished.readHead();
        } catch (StorageException | MalformedDataException exception) {
            omissions.add("Cannot restore document " + finished.getDocumentId() + ": " + exception.getMessage());
            return;
        }
        if ((head.exists() || head.deleted() || head.stopped()) && !finished.isRestoring()) {
            documentCount++;
            visitor.visitDocument(finished);
        }
    }
}
