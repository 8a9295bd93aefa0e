package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.conflict.EditLog;
import dev.lattice.conflict.OpenConflict;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.store.ConflictReader;
import dev.lattice.store.ConflictState;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredMark;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of a {@link ConflictWorker} that runs off the event loop: a detector and its stored state. Methods block. */
public final class ConflictChecker {
    /**
     * What the event loop asks of one round.
     *
     * @param seq the version to reach
     * @param state that of version {@code seq}
     * @param lastOriginalsSeq no later entry has a stored pending check
     * @param versions those that are in memory, in ascending order
     * @param lastEdits consecutive entries through {@code seq} that are in memory
     * @param storesState whether to create the records that update the log
     */
    record Round(
            long seq,
            ConflictState state,
            long lastOriginalsSeq,
            List<DocumentVersion> versions,
            List<LogRecord.Edit> lastEdits,
            List<MarkEdit> edits,
            boolean storesState,
            int featureLevel) {}

    /**
     * The outcome of a round, in version {@code seq}.
     *
     * @param changedIds the conflicts that have opened, changed or ended
     * @param repair an edit that deletes second copies, which {@code conflicts} still marks
     * @param hasStaleCopies see {@link ConflictDetector#hasStaleCopies}
     * @param isStored whether the log lacks nothing once it has {@code records}
     */
    record Result(
            long seq,
            List<OpenConflict> conflicts,
            Set<Long> changedIds,
            List<LogRecord> records,
            ConflictDetector.@Nullable Repair repair,
            boolean hasStaleCopies,
            boolean hasDisputes,
            boolean isStored,

            long heapBytes) {
        /** See {@link ConflictDetector#needsEveryEntry}. */
        boolean needsEveryEntry() {
            return hasStaleCopies || !conflicts.isEmpty();
        }
    }

    private final String documentId;
    private final ConflictStorage storage;
    private final CachedVersions versions = new CachedVersions();
    private final ChangeTracker tracker = new ChangeTracker(0);

    /** The stored marks of versions that the detector has not reached. */
    private final ArrayDeque<StoredMark> unaddedMarks = new ArrayDeque<>();

    private final ConflictDetector detector;
    private long cachedSeq;

    /** Reads the stored state. The log must have no uncommitted record of another checker. */
    ConflictChecker(String documentId, DocumentReader reader, Round round) {
        this.documentId = documentId;
        storage = new ConflictStorage(documentId);
        MarkMirror.Loaded loaded = storage.loadState(reader.getConflicts());
        unaddedMarks.addAll(EndedMarks.openMarks(reader, loaded.newMarks(), round.seq()));
        versions.setRecentVersions(round.versions());
        EditLog log = new StoredEditLog(reader, versions, List.of());
        long seq = findLastCheckedSeq(reader, round);
        if (!unaddedMarks.isEmpty()) {
            seq = Math.min(seq, unaddedMarks.element().conflict().seq());
        }
        if (loaded.checkpoint().length == 0) {
            detector = ConflictDetector.create(log, seq);
        } else {
            // An owner of release 0.4.0 requests no check for the paste of text whose disputes only the checkpoint has.
            long skippedSeq = round.seq() - (storage.isMirrored() ? ConflictStorage.MAX_UNMIRRORED_ENTRY_COUNT : 0);
            detector = ConflictDetector.restore(log, loaded.checkpoint(), Math.min(seq, skippedSeq));
        }
        cachedSeq = detector.getSeq();
        storage.recordLoad(detector);
        loaded.dismissedIds().forEach(conflictId -> detector.dismissConflict(conflictId, detector.getSeq()));
        tracker.updateConflicts(detector.listConflicts());
    }

    /** Returns the conflicts of the last version of {@code reader}, as a new owner finds them. */
    public static List<OpenConflict> readConflicts(String documentId, DocumentReader reader) {
        DocumentHead head = reader.readHead();
        var round = new Round(
                head.seq(), head.conflicts(), head.seq(), List.of(), List.of(), List.of(), false, FeatureLevel.HIGHEST);
        var checker = new ConflictChecker(documentId, reader, round);
        Result result;
        do {
            result = checker.checkBatch(reader, round, checker.readBatch(reader, round));
        } while (result == null);
        return result.conflicts();
    }

    /** Returns whether the load has found stored marks, whose IDs and ranges may differ from those that clients have. */
    boolean hasUnaddedMarks() {
        return !unaddedMarks.isEmpty();
    }

    /** Returns the version before the first entry that needs a check, or else the last version of {@code round}. */
    private static long findLastCheckedSeq(DocumentReader reader, Round round) {
        ConflictState state = round.state();
        long[] seq = {state.hasPendingCheck() ? Math.max(1, state.checkedSeq()) : round.seq()};
        if (state.hasPendingCheck()) {
            reader.getConflicts().visitPendingChecks(seq[0], Math.min(round.seq(), round.lastOriginalsSeq()), check -> {
                seq[0] = check.seq() - 1;
                return false;
            });
        }
        return seq[0];
    }

    /** Returns the next entries of {@code round}, which may be none. */
    EditBatch readBatch(DocumentReader reader, Round round) {
        var batch = new EditBatch(detector.getSeq(), cachedSeq);
        batch.readEdits(
                reader,
                round.lastEdits(),
                round.seq(),
                round.state().hasPendingCheck() && detector.getSeq() < round.lastOriginalsSeq());
        for (MarkEdit edit : round.edits()) {
            if (edit instanceof MarkEdit.Addition addition && batch.getLastSeq() == round.seq()) {
                batch.addCost(
                        addition.user(),
                        addition.mark().end() - addition.mark().start(),
                        addition.mark().seq());
            }
        }
        return batch;
    }

    /** Returns null if {@code round} has entries after {@code batch}. */
    @Nullable
    Result checkBatch(DocumentReader reader, Round round, EditBatch batch) {
        versions.setRecentVersions(round.versions());
        EditLog log = new StoredEditLog(reader, versions, batch.edits);
        while (!unaddedMarks.isEmpty() && unaddedMarks.element().conflict().seq() <= batch.getLastSeq()) {
            StoredMark mark = unaddedMarks.remove();
            detector.advanceTo(log, mark.conflict().seq());
            detector.addMark(log, mark.getOfferedConflict(), Set.copyOf(mark.listReaders()));
        }
        detector.advanceTo(log, batch.getLastSeq());
        batch.edits.forEach(edit -> tracker.addEntry(edit.delta()));

        cachedSeq = batch.edits.isEmpty() ? cachedSeq : batch.getOldestSeq();
        return detector.getSeq() < round.seq() ? null : finishRound(reader, log, round);
    }

    private Result finishRound(DocumentReader reader, EditLog log, Round round) {
        for (MarkEdit edit : round.edits()) {
            boolean isNewId = storage.tryUseId(reader.getConflicts(), edit.conflictId());
            if (edit instanceof MarkEdit.Dismissal dismissal) {
                detector.dismissConflict(dismissal.conflictId(), dismissal.marksSeq());
            } else if (edit instanceof MarkEdit.Addition addition && isNewId) {
                detector.addMark(log, addition.mark(), Set.of());
            }
        }
        List<OpenConflict> conflicts = detector.listConflicts();
        Set<Long> changedIds = tracker.updateConflicts(conflicts);
        changedIds.forEach(storage::recordChange);
        ConflictDetector.Repair repair = detector.createRepair();

        // A new owner repairs only unchecked entries. The first conflict sets the flag for which clients list them.
        boolean storesState = repair == null
                && (round.storesState()
                        || (detector.hasDisputes() && !round.state().hasHadConflicts()));
        boolean isStored =
                storesState || !(storage.isOutdated(detector) || round.state().hasPendingCheck());
        List<LogRecord> records = storesState ? createRecords(reader.getConflicts(), round) : List.of();
        return new Result(
                detector.getSeq(),
                conflicts,
                changedIds,
                records,
                repair,
                detector.hasStaleCopies(),
                detector.hasDisputes(),
                isStored,
                detector.estimateHeapBytes());
    }

    private List<LogRecord> createRecords(ConflictReader stored, Round round) {
        List<LogRecord> records = storage.createRecords(stored, detector, round.featureLevel());
        ConflictState state = round.state();
        if (state.hasPendingCheck()) {
            // These come last, so that a failover repeats a check unless all of its conflicts are logged.
            stored.visitPendingChecks(
                    state.checkedSeq(),
                    Math.min(state.reportedSeq() - 1, round.lastOriginalsSeq()),
                    check -> records.add(new LogRecord.CheckCompletion(documentId, check.seq())));
            records.add(new LogRecord.CheckCompletion(documentId, state.reportedSeq()));
        }
        return records;
    }
}
