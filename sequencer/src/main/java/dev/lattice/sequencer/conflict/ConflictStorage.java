package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.conflict.OpenConflict;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Feature;
import dev.lattice.store.ConflictReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Knows what the log has of one document's conflicts, and creates the records that update it. From feature level 5 that is a
 * checkpoint of the detector. Below it, it is a {@link StoredMark} for each open conflict, which an owner of release 0.4.0 continues.
 */
final class ConflictStorage {
    /** Conflicts that have only moved are stored again after this many entries, which bounds what a load replays. */
    static final int MAX_UNSTORED_ENTRY_COUNT = 4096;

    private static final long MAX_CONFLICT_ID = 1_000_000_000_000_000_000L;

    /** Release 0.2.0 had no quota. Beyond this, a load omits a mark's wordings. */
    private static final long MAX_LOADED_WORDING_BYTES = 8 << 20;

    private final String documentId;

    /** The ID of each open conflict's stored mark. It differs if the conflict's own ID was removed before. */
    private final Map<Long, Long> storedIds = new HashMap<>();

    private final Set<Long> changedIds = new LinkedHashSet<>();

    /** The IDs that requests have used, and whose removal is not logged yet. */
    private final Set<Long> usedIds = new LinkedHashSet<>();

    private boolean hasCheckpoint;
    private boolean hasStoredDisputes;
    private long storedSeq;
    private long storedRevision;

    ConflictStorage(String documentId) {
        this.documentId = documentId;
    }

    /** Returns the stored checkpoint, which is empty if it has no dispute. Blocks. */
    Optional<byte[]> loadCheckpoint(ConflictReader stored) {
        Optional<byte[]> checkpoint = stored.findCheckpoint();
        hasCheckpoint = checkpoint.isPresent();
        hasStoredDisputes = checkpoint.filter(bytes -> bytes.length > 0).isPresent();
        return checkpoint;
    }

    /** Returns the open marks in the order of their versions. Blocks. */
    List<StoredMark> loadMarks(ConflictReader stored) {
        List<StoredMark> marks = new ArrayList<>();
        long[] wordingBytes = {0};
        stored.visitMarks(mark -> {
            if (mark.isOpen()) {
                Conflict conflict = mark.conflict();
                wordingBytes[0] += conflict.countWordingBytes();
                marks.add(
                        wordingBytes[0] <= MAX_LOADED_WORDING_BYTES
                                ? mark
                                : StoredMark.fromConflict(conflict.withoutWordings(), 0));
                storedIds.put(conflict.id(), conflict.id());
            }
            return true;
        });
        hasStoredDisputes = !marks.isEmpty();
        marks.sort(Comparator.comparingLong(mark -> mark.conflict().seq()));
        return marks;
    }

    /** {@code detector} has the stored state, or the first version of it. */
    void recordLoad(ConflictDetector detector) {
        storedSeq = detector.getSeq();
        storedRevision = detector.getRevision();
    }

    boolean hasCheckpoint() {
        return hasCheckpoint;
    }

    void recordChange(long conflictId) {
        changedIds.add(conflictId);
    }

    /** Records that a request has used {@code conflictId}, and returns whether none had before. Blocks. */
    boolean tryUseId(ConflictReader stored, long conflictId) {
        return !stored.isRemoved(conflictId) && usedIds.add(conflictId) && !storedIds.containsValue(conflictId);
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
        if (hasCheckpoint || Feature.DECLARATIONS.isEnabledAt(featureLevel)) {
            if (isOutdated(detector) && (hasStoredDisputes || detector.hasDisputes())) {
                records.add(new LogRecord.DisputeCheckpoint(
                        documentId, detector.hasDisputes() ? detector.exportCheckpoint() : new byte[0]));
                hasCheckpoint = true;
                hasStoredDisputes = detector.hasDisputes();
                storedIds.clear();
                storedSeq = detector.getSeq();
            }
        } else {
            addMarkRecords(stored, detector, records);
        }
        usedIds.forEach(id -> records.add(new LogRecord.ConflictResolution(documentId, id)));
        usedIds.clear();
        changedIds.clear();
        storedRevision = detector.getRevision();
        return records;
    }

    private void addMarkRecords(ConflictReader stored, ConflictDetector detector, List<LogRecord> records) {
        boolean storesAll = detector.getSeq() - storedSeq >= MAX_UNSTORED_ENTRY_COUNT;
        Map<Long, Long> endedIds = new HashMap<>(storedIds);
        storedIds.clear();
        for (OpenConflict conflict : detector.listConflicts()) {
            Long previousId = endedIds.remove(conflict.id());
            long id = previousId == null ? findUnusedId(stored, conflict.id()) : previousId;
            storedIds.put(conflict.id(), id);
            usedIds.remove(id);
            if (previousId == null || storesAll || changedIds.contains(conflict.id())) {
                records.add(new LogRecord.ConflictReport(documentId, createMark(conflict, id)));
            }
        }
        usedIds.addAll(endedIds.values());
        hasStoredDisputes = !storedIds.isEmpty();
        storedSeq = storesAll ? detector.getSeq() : storedSeq;
    }

    private static long findUnusedId(ConflictReader stored, long conflictId) {
        var random = new SplittableRandom(conflictId);
        long id = conflictId;
        while (stored.isRemoved(id)) {
            id = random.nextLong(1, MAX_CONFLICT_ID);
        }
        return id;
    }

    private static StoredMark createMark(OpenConflict conflict, long id) {
        int readerCount = conflict.wordings().isEmpty()
                ? 0
                : (int) conflict.users().stream()
                        .takeWhile(user -> conflict.wordings().stream()
                                .allMatch(wording -> wording.readers().contains(user)))
                        .count();
        List<Conflict.Wording> wordings = conflict.toConflict("", true).wordings();
        return StoredMark.fromConflict(
                new Conflict(id, conflict.seq(), conflict.start(), conflict.end(), conflict.users(), wordings),
                readerCount);
    }
}
