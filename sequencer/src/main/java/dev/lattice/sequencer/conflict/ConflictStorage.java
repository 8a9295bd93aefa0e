package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.protocol.Feature;
import dev.lattice.store.ConflictReader;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Knows what the log has of one document's conflicts, and creates the records that update it: a checkpoint of the detector. */
final class ConflictStorage {
    /** Conflicts that have only moved are stored again after this many entries, which bounds what a load replays. */
    private static final int MAX_UNSTORED_ENTRY_COUNT = 256;
    /** The same for the marks that only release 0.4.0 reads. */
    static final int MAX_UNMIRRORED_ENTRY_COUNT = 4096;

    private final String documentId;
    private final Set<Long> changedIds = new LinkedHashSet<>();
    /** The IDs that requests have used, and whose removal is not logged yet. */
    private final Set<Long> usedIds = new LinkedHashSet<>();

    /** Null once the log has a checkpoint of feature level 5. */
    private @Nullable MarkMirror mirror;

    private boolean hasStoredDisputes;
    private long storedSeq;
    private long mirroredSeq;
    private long storedRevision;

    ConflictStorage(String documentId) {
        this.documentId = documentId;
    }

    /** Blocks. */
    MarkMirror.Loaded loadState(ConflictReader stored) {
        Optional<byte[]> checkpoint = stored.findCheckpoint();
        mirror = checkpoint.isPresent() ? null : new MarkMirror(documentId);
        MarkMirror.Loaded loaded = mirror == null
                ? new MarkMirror.Loaded(checkpoint.orElseThrow(), List.of(), List.of())
                : mirror.loadState(stored);
        hasStoredDisputes = loaded.checkpoint().length > 0 || !loaded.newMarks().isEmpty();
        return loaded;
    }

    /** Returns whether an owner of release 0.4.0 may have logged entries after the loaded checkpoint. */
    boolean isMirrored() {
        return mirror != null;
    }

    /** {@code detector} has the stored state, or the first version of it. */
    void recordLoad(ConflictDetector detector) {
        storedSeq = detector.getSeq();
        mirroredSeq = storedSeq;
        storedRevision = detector.getRevision();
    }

    void recordChange(long conflictId) {
        changedIds.add(conflictId);
    }

    /** Records that a request has used {@code conflictId}, and returns whether none had before. Blocks. */
    boolean tryUseId(ConflictReader stored, long conflictId) {
        return !stored.isRemoved(conflictId)
                && usedIds.add(conflictId)
                && (mirror == null || !mirror.hasOpenMark(conflictId));
    }

    /** Returns whether {@link #createRecords} would store anything about {@code detector}. */
    boolean isOutdated(ConflictDetector detector) {
        return detector.getRevision() != storedRevision
                || !changedIds.isEmpty()
                || (detector.getSeq() - storedSeq >= MAX_UNSTORED_ENTRY_COUNT && detector.needsEveryEntry());
    }

    /** Returns records of which a failover may keep any prefix. The caller must log all, or discard this object. Blocks. */
    List<LogRecord> createRecords(ConflictReader stored, ConflictDetector detector, int featureLevel) {
        List<LogRecord> records = new ArrayList<>();
        boolean hasDisputes = hasStoredDisputes || detector.hasDisputes();
        if (mirror != null && !Feature.DECLARATIONS.isEnabledAt(featureLevel)) {
            boolean storesAll = detector.getSeq() - mirroredSeq >= MAX_UNMIRRORED_ENTRY_COUNT;
            records.addAll(mirror.createRecords(
                    stored,
                    detector,
                    hasDisputes && isOutdated(detector),
                    conflictId -> storesAll || changedIds.contains(conflictId),
                    usedIds));
            mirroredSeq = storesAll ? detector.getSeq() : mirroredSeq;
        } else if (hasDisputes && (mirror != null || isOutdated(detector))) {
            records.add(new LogRecord.DisputeCheckpoint(
                    documentId, detector.hasDisputes() ? detector.exportCheckpoint() : new byte[0]));
            mirror = null;
        }
        if (!records.isEmpty()) {
            hasStoredDisputes = detector.hasDisputes();
            storedSeq = detector.getSeq();
        }
        usedIds.forEach(id -> records.add(new LogRecord.ConflictResolution(documentId, id)));
        usedIds.clear();
        changedIds.clear();
        storedRevision = detector.getRevision();
        return records;
    }
}
