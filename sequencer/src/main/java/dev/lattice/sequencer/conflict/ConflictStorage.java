package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.conflict.ConflictDetector.SegmentStart;
import dev.lattice.protocol.Feature;
import dev.lattice.store.ConflictReader;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Knows what the log has of one document's conflicts, and creates the records that update it: the start of the detector's segment. */
final class ConflictStorage {
    /** An idle segment in which conflicts have only moved is ended if it has this many entries, which bounds what a load replays. */
    private static final int MAX_UNSTORED_ENTRY_COUNT = 256;
    /** The same for the marks that only release 0.4.0 reads. */
    static final int MAX_UNMIRRORED_ENTRY_COUNT = 4096;

    private final String documentId;
    private final Set<Long> changedIds = new LinkedHashSet<>();
    /** The IDs that requests have used, and whose removal is not logged yet. */
    private final Set<Long> usedIds = new LinkedHashSet<>();

    /** Null once the log has a checkpoint of feature level 5. */
    private @Nullable MarkMirror mirror;

    /** The last checkpoint of the log. */
    private SegmentStart storedStart = SegmentStart.decode(new byte[0]);

    private boolean hasStoredDisputes;
    private long mirroredSeq;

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
        storedStart = SegmentStart.decode(loaded.checkpoint());
        hasStoredDisputes = storedStart.hasDisputes() || !loaded.newMarks().isEmpty();
        return loaded;
    }

    /** Returns whether an owner of release 0.4.0 may have logged entries after the loaded checkpoint. */
    boolean isMirrored() {
        return mirror != null;
    }

    SegmentStart getStoredStart() {
        return storedStart;
    }

    /** The detector starts at version {@code seq}. */
    void recordLoad(long seq) {
        mirroredSeq = seq;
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

    /** Returns whether the log stores conflicts for release 0.4.0 too, which takes a detector at the start of its segment. */
    boolean storesMarks(int featureLevel) {
        return mirror != null && !Feature.DECLARATIONS.isEnabledAt(featureLevel);
    }

    /** Returns whether the segment of {@code detector} should end before its document becomes idle. */
    boolean isOutdated(ConflictDetector detector, int featureLevel) {
        SegmentStart start = detector.getSegmentStart();
        return detector.hasChangedDisputes()
                || (storesMarks(featureLevel) && !changedIds.isEmpty())
                || (start.needsEveryEntry()
                        && detector.getSeq() > start.seq()
                        && (detector.getSeq() - start.seq() >= MAX_UNSTORED_ENTRY_COUNT
                                || !detector.needsEveryEntry()));
    }

    /**
     * Returns the records that store the start of the segment of {@code detector}. A failover may keep any prefix of them. The caller must
     * log all, or discard this object. Blocks.
     *
     * @param needsCheckpoint whether to log one even without disputes. Its version stops a new owner from finding a dismissed conflict again
     */
    List<LogRecord> createRecords(
            ConflictReader stored, ConflictDetector detector, boolean needsCheckpoint, int featureLevel) {
        List<LogRecord> records = new ArrayList<>();
        SegmentStart start = detector.getSegmentStart();
        boolean storesCheckpoint = needsCheckpoint || hasStoredDisputes || start.hasDisputes();
        if (mirror != null && storesMarks(featureLevel)) {
            boolean storesAll = detector.getSeq() - mirroredSeq >= MAX_UNMIRRORED_ENTRY_COUNT;
            records.addAll(mirror.createRecords(
                    stored,
                    detector,
                    storesCheckpoint,
                    conflictId -> storesAll || changedIds.contains(conflictId),
                    usedIds));
            mirroredSeq = storesAll ? detector.getSeq() : mirroredSeq;
        } else if (storesCheckpoint) {
            records.add(new LogRecord.DisputeCheckpoint(documentId, start.checkpoint()));
            mirror = null;
        }
        if (!records.isEmpty()) {
            hasStoredDisputes = start.hasDisputes();
            storedStart = start;
        }
        changedIds.clear();
        return records;
    }

    /** Returns the records of the IDs that were used or have ended. They must follow those of {@link #createRecords}. */
    List<LogRecord> createRemovals() {
        List<LogRecord> records = new ArrayList<>();
        usedIds.forEach(id -> records.add(new LogRecord.ConflictResolution(documentId, id)));
        usedIds.clear();
        return records;
    }
}
