package dev.lattice.archive.format;

import dev.lattice.log.LogEntry;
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

/** What has happened to one shard's documents after the time of a restore, and matters to it. */
public final class LaterChanges {
    private final NavigableSet<String> deletedIds = new TreeSet<>();
    private final Map<String, FreezeStamp> freezesById = new HashMap<>();

    /** Returns whether {@link #addHead} uses {@code head}. */
    public static boolean isRelevant(DocumentHead head) {
        return head.deleted() || head.freeze() != null;
    }

    public void addHead(String documentId, DocumentHead head) {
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
        }
    }

    /** Returns the IDs that {@link #applyChanges} must receive, even if they had no document at that time. */
    public Set<String> listDocumentIds() {
        Set<String> documentIds = new HashSet<>(deletedIds);
        documentIds.addAll(freezesById.keySet());
        return documentIds;
    }

    /** Erases {@code document} if it was deleted later, and otherwise returns a description of the freeze that it lacks. */
    public Optional<String> applyChanges(StoredDocument document) {
        String documentId = document.getDocumentId();
        FreezeStamp freeze = freezesById.get(documentId);
        if (deletedIds.contains(documentId)) {
            document.applyEntries(List.of(new LogEntry(0, 0, new LogRecord.Deletion(documentId).encode())));
        } else if (freeze != null && document.readHead().freeze() == null) {
            return Optional.of("Document %s lacks the freeze by %s at %s"
                    .formatted(documentId, freeze.user(), Instant.ofEpochMilli(freeze.timeMillis())));
        }
        return Optional.empty();
    }
}
