package dev.lattice.archive.format;

import dev.lattice.log.LogEntry;
import dev.lattice.protocol.LegalHold;
import dev.lattice.sequencer.admin.LogPage;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.FreezeStamp;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** What has happened to one shard's documents after the time of a restore, and matters to it. */
public final class LaterChanges {
    private final NavigableSet<String> deletedIds = new TreeSet<>();
    private final Map<String, FreezeStamp> freezesById = new HashMap<>();
    private final Map<String, LegalHold> holdsById = new HashMap<>();

    /** Returns whether {@link #addHead} uses {@code head}. */
    public static boolean isRelevant(DocumentHead head) {
        return head.deleted() || head.freeze() != null || head.hold().revision() > 0;
    }

    /** Visits the records of {@code page} after {@code afterIndex} that {@link #addRecord} uses, and decodes no other. */
    public static void visitRecords(LogPage page, long afterIndex, Consumer<LogRecord> visitor) {
        LogPage.visitEntries(page.entries(), entry -> {
            if (entry.index() > afterIndex && LogRecord.isLifecycleChange(entry.payload())) {
                visitor.accept(LogRecord.decode(entry.payload()));
            }
        });
    }

    /** Adds the holds of {@code other} that are not lifted. */
    public void addActiveHolds(LaterChanges other) {
        other.holdsById.forEach((documentId, hold) -> {
            if (hold.isActive() && !other.deletedIds.contains(documentId)) {
                addHold(documentId, hold);
            }
        });
    }

    public void addHead(String documentId, DocumentHead head) {
        addHold(documentId, head.hold());
        if (head.deleted()) {
            deletedIds.add(documentId);
        } else if (head.freeze() != null) {
            freezesById.put(documentId, head.freeze());
        }
    }

    public void addRecord(LogRecord record) {
        if (record instanceof LogRecord.Deletion) {
            deletedIds.add(record.documentId());
        } else if (record instanceof LogRecord.Freeze freeze) {
            freezesById.put(record.documentId(), freeze.stamp());
        } else if (record instanceof LogRecord.Hold change) {
            addHold(record.documentId(), change.hold());
        }
    }

    private void addHold(String documentId, LegalHold hold) {
        if (hold.revision() > 0) {
            holdsById.merge(documentId, hold, LegalHold::selectLater);
        }
    }

    /** Returns the IDs that {@link #applyChanges} must receive, even if they had no document at that time. */
    public Set<String> listDocumentIds() {
        Set<String> documentIds = new HashSet<>(deletedIds);
        documentIds.addAll(freezesById.keySet());
        documentIds.addAll(holdsById.keySet());
        return documentIds;
    }

    /**
     * Erases {@code document} if it was deleted later, and otherwise gives it its latest legal hold. Returns a description of
     * the freeze that it lacks, or of the hold that has no document.
     */
    public Optional<String> applyChanges(StoredDocument document) {
        String documentId = document.getDocumentId();
        if (deletedIds.contains(documentId)) {
            applyRecord(document, new LogRecord.Deletion(documentId));
            return Optional.empty();
        }
        LegalHold hold = holdsById.get(documentId);
        if (hold != null && document.readHead().exists()) {
            LegalHold current = document.readHead().hold();
            // A forced recovery reuses the revisions of the changes that it has dropped.
            long revision = hold.timeMillis() > current.timeMillis()
                    ? Math.max(hold.revision(), current.revision())
                    : hold.revision();
            var latest = new LegalHold(revision, hold.isActive(), hold.user(), hold.timeMillis());
            applyRecord(document, new LogRecord.Hold(documentId, latest, null));
        } else if (hold != null && hold.isActive()) {
            return Optional.of("Document %s did not exist yet, but is under a legal hold by %s since %s"
                    .formatted(documentId, hold.user(), Instant.ofEpochMilli(hold.timeMillis())));
        }
        FreezeStamp freeze = freezesById.get(documentId);
        return freeze != null && document.readHead().freeze() == null
                ? Optional.of("Document %s lacks the freeze by %s at %s"
                        .formatted(documentId, freeze.user(), Instant.ofEpochMilli(freeze.timeMillis())))
                : Optional.empty();
    }

    private static void applyRecord(StoredDocument document, LogRecord record) {
        document.applyEntries(List.of(new LogEntry(0, 0, record.encode())));
    }
}
