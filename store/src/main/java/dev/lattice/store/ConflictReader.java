package dev.lattice.store;

import dev.lattice.protocol.Conflict;
import dev.lattice.runtime.storage.KeyValueReader;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads one document's disputes, marks and pending checks from the store and the records that it may not reflect yet. */
public final class ConflictReader {
    /** No conflict has this ID. */
    private static final long HIDDEN_MARK_ID = Long.MAX_VALUE;

    private final KeyValueReader store;
    private final DocumentKeys keys;
    private final List<LogRecord> overlay;
    private final Set<Long> removedIds = new HashSet<>();

    ConflictReader(KeyValueReader store, DocumentKeys keys, List<LogRecord> overlay) {
        this.store = store;
        this.keys = keys;
        this.overlay = overlay;
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.ConflictResolution resolution) {
                removedIds.add(resolution.conflictId());
            }
        }
    }

    public boolean isRemoved(long conflictId) {
        return removedIds.contains(conflictId) || store.get(keys.createResolutionKey(conflictId)) != null;
    }

    /** Returns the bytes of the last {@link LogRecord.DisputeCheckpoint}.  */
    public Optional<byte[]> findCheckpoint() {
        for (int index = overlay.size() - 1; index >= 0; index--) {
            if (overlay.get(index) instanceof LogRecord.DisputeCheckpoint checkpoint) {
                return Optional.of(checkpoint.bytes());
            }
        }
        return Optional.ofNullable(store.get(keys.createDisputesKey()))
                .map(value -> StoredFormat.openValue(value).readBytes());
    }

    /** Returns the records that store {@code bytes} below feature level 5: a mark whose ID was removed, which no release lists. */
    public List<LogRecord> createHiddenCheckpoint(String documentId, byte[] bytes) {
        var conflict = new Conflict(HIDDEN_MARK_ID, 1, 0, 0, List.of(""), List.of(new Conflict.Wording("", bytes)));
        var report = new LogRecord.ConflictReport(documentId, new StoredMark(conflict, false, true, new byte[0]));
        return isRemoved(HIDDEN_MARK_ID)
                ? List.of(report)
                : List.of(new LogRecord.ConflictResolution(documentId, HIDDEN_MARK_ID), report);
    }

    /** Returns the last bytes of {@link #createHiddenCheckpoint}. */
    public Optional<byte[]> findHiddenCheckpoint() {
        StoredMark latest = null;
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.ConflictReport report
                    && report.mark().conflict().id() == HIDDEN_MARK_ID) {
                latest = report.mark();
            }
        }
        return Optional.ofNullable(latest)
                .or(() -> Optional.ofNullable(store.get(keys.createConflictKey(HIDDEN_MARK_ID)))
                        .map(value -> StoredMark.readFrom(StoredFormat.openValue(value))))
                .map(mark -> mark.conflict().wordings().get(0).content());
    }

    /** Visits the marks that were not removed, until {@code visitor} returns false. */
    public void visitMarks(Predicate<StoredMark> visitor) {
        Map<Long, StoredMark> latestMarks = new LinkedHashMap<>();
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.ConflictReport report) {
                latestMarks.put(report.mark().conflict().id(), report.mark());
            }
        }
        Predicate<StoredMark> visitUnlessRemoved =
                mark -> isRemoved(mark.conflict().id()) || visitor.test(mark);
        if (latestMarks.values().stream().allMatch(visitUnlessRemoved)) {
            store.scanRange(keys.createConflictKey(0), keys.createConflictKey(Long.MAX_VALUE), stored -> {
                StoredMark mark = StoredMark.readFrom(StoredFormat.openValue(stored.value()));
                return latestMarks.containsKey(mark.conflict().id()) || visitUnlessRemoved.test(mark);
            });
        }
    }

    /** Visits the checks of the entries in {@code (afterSeq, lastSeq]} in order, until {@code visitor} returns false. It may omit completed ones. */
    public void visitPendingChecks(long afterSeq, long lastSeq, Predicate<PendingCheck> visitor) {
        if (afterSeq >= lastSeq) {
            return;
        }
        long[] visitedSeq = {afterSeq};
        Consumer<PendingCheck> visitCheck = check -> visitedSeq[0] = visitor.test(check) ? check.seq() : lastSeq;
        store.scanRange(keys.createCheckKey(afterSeq + 1), keys.createCheckKey(lastSeq + 1), stored -> {
            visitCheck.accept(PendingCheck.readFrom(StoredFormat.openValue(stored.value())));
            return visitedSeq[0] < lastSeq;
        });
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.Edit edit
                    && edit.seq() > visitedSeq[0]
                    && edit.seq() <= lastSeq
                    && !edit.originals().isEmpty()) {
                visitCheck.accept(PendingCheck.fromEdit(edit));
            }
        }
    }
}
