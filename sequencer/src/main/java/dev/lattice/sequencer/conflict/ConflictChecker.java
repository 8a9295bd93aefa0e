package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.conflict.ConflictDetector.SegmentStart;
import dev.lattice.conflict.EditLog;
import dev.lattice.conflict.LoggedEdit;
import dev.lattice.conflict.OpenConflict;
import dev.lattice.conflict.WorkLimitException;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.store.ConflictReader;
import dev.lattice.store.ConflictState;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredMark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ConflictWorker} that runs off the event loop: a detector and its stored state. Methods block.
 *
 * <p>After the records of a round, the log names the start of the detector's segment, so that a load finds the same conflicts. That start is
 * the last checkpoint if it {@link SegmentStart#needsEveryEntry}, and otherwise the version before the pending checks. Therefore no check
 * counts as completed before its segment has ended.
 */
public final class ConflictChecker {
    /**
     * What the event loop asks of one round.
     *
     * @param seq the version to reach
     * @param state that of the committed version. No entry after {@code seq} needs a check
     * @param lastOriginalsSeq no later entry has a stored pending check
     * @param versions those that are in memory, in ascending order
     * @param lastEdits consecutive entries that are in memory, through the committed version
     * @param endsSegment whether the log must have the state of version {@code seq}
     */
    record Round(
            long seq,
            ConflictState state,
            long lastOriginalsSeq,
            List<DocumentVersion> versions,
            List<LogRecord.Edit> lastEdits,
            List<MarkEdit> edits,
            boolean endsSegment,
            int featureLevel) {}

    /**
     * The outcome of a round, in version {@code seq}.
     *
     * @param changedIds the conflicts that have opened, changed or ended
     * @param repair an edit that deletes second copies, which {@code conflicts} still marks. If there is one, the round has applied no
     *     {@link MarkEdit}, and another round must precede the publication of a result
     * @param hasStaleCopies see {@link ConflictDetector#hasStaleCopies}
     * @param isStored whether the segment need not be ended once the log has {@code records}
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
            long segmentStartSeq) {
        /** See {@link ConflictDetector#needsEveryEntry}. */
        boolean needsEveryEntry() {
            return hasStaleCopies || !conflicts.isEmpty();
        }
    }

    private final String documentId;
    private final ConflictStorage storage;
    private final CachedVersions versions = new CachedVersions();
    private final CachedEntries entries = new CachedEntries();
    private final ChangeTracker tracker = new ChangeTracker(0);

    /** The stored marks of versions that the detector has not reached. */
    private final ArrayDeque<StoredMark> unaddedMarks = new ArrayDeque<>();

    /** The conflicts of the checkpoint that an owner of release 0.4.0 has dismissed. */
    private final List<Long> dismissedIds;

    private ConflictDetector detector;

    /** The start that a load finds in the log. */
    private SegmentStart loggedStart;

    /** Whether the last round has created its records, or has needed none. */
    private boolean isRoundFinished;

    /** Whether the detector has had an input that a load would lack, since {@link #loggedStart}. */
    private boolean hasUnloggedInput;

    /** Whether {@link #tracker} has the conflicts of the load. */
    private boolean isTracking;

    private long trackedSeq;
    private long cachedSeq;
    private long listedBytes;

    /** Reads the stored state. The log must have no uncommitted record of another checker. */
    ConflictChecker(String documentId, DocumentReader reader, Round round) {
        this.documentId = documentId;
        storage = new ConflictStorage(documentId);
        MarkMirror.Loaded loaded = storage.loadState(reader.getConflicts());
        unaddedMarks.addAll(EndedMarks.openMarks(reader, loaded.newMarks(), round.seq()));
        dismissedIds = loaded.dismissedIds();
        hasUnloggedInput = !unaddedMarks.isEmpty() || !dismissedIds.isEmpty();
        long seq = findLastCheckedSeq(reader, round);
        loggedStart = storage.getStoredStart().skipEntries(seq);
        if (!unaddedMarks.isEmpty()) {
            seq = Math.min(seq, unaddedMarks.element().conflict().seq());
        }
        if (storage.isMirrored() && loggedStart.hasDisputes()) {
            // An owner of release 0.4.0 requests no check for the paste of text whose disputes only the checkpoint has.
            seq = Math.min(seq, round.seq() - ConflictStorage.MAX_UNMIRRORED_ENTRY_COUNT);
        }
        detector = new ConflictDetector(
                seq < loggedStart.seq() ? storage.getStoredStart().skipEntries(seq) : loggedStart);
        trackedSeq = detector.getSeq();
        cachedSeq = trackedSeq;
        storage.recordLoad(trackedSeq);
    }

    /** Returns the conflicts of the last version of {@code reader}, as a new owner finds them. */
    public static List<OpenConflict> readConflicts(String documentId, DocumentReader reader) {
        return loadDetector(documentId, reader, reader.readHead().seq()).listConflicts();
    }

    /** Returns the detector of a new owner in version {@code seq}, which must not precede the logged start of its segment. */
    public static ConflictDetector loadDetector(String documentId, DocumentReader reader, long seq) {
        ConflictState state = reader.readHead().conflicts();
        var round = new Round(seq, state, seq, List.of(), List.of(), List.of(), false, FeatureLevel.HIGHEST);
        var checker = new ConflictChecker(documentId, reader, round);
        Result result;
        do {
            result = checker.checkBatch(reader, round, checker.readBatch(reader, round), Long.MAX_VALUE);
        } while (result == null);
        return checker.detector;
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
        if (isRoundFinished && !loggedStart.needsEveryEntry()) {
            skipCheckedEntries(reader, round);
        }
        isRoundFinished = false;
        var batch = new EditBatch(trackedSeq, cachedSeq);
        batch.readEdits(
                createLog(reader, round, List.of()),
                round.seq(),
                round.state().hasPendingCheck() && trackedSeq < round.lastOriginalsSeq());
        for (MarkEdit edit : round.edits()) {
            if (edit instanceof MarkEdit.Addition addition && batch.getLastSeq() == round.seq()) {
                batch.addMark(addition.user(), addition.mark());
            }
        }
        return batch;
    }

    /** Starts where a load would, if no conflict is open and the entries since the logged start need no check. */
    private void skipCheckedEntries(DocumentReader reader, Round round) {
        SegmentStart start = loggedStart.skipEntries(findLastCheckedSeq(reader, round));
        if (start != loggedStart || start != detector.getSegmentStart()) {
            loggedStart = start;
            detector = new ConflictDetector(start);
            trackedSeq = start.seq();
            cachedSeq = trackedSeq;
        }
    }

    private StoredEditLog createLog(DocumentReader reader, Round round, List<LoggedEdit> batch) {
        return new StoredEditLog(reader, versions, entries, round.versions(), round.lastEdits(), batch);
    }

    /**
     * Returns null if {@code round} has entries after {@code batch}.
     *
     * @param maxWorkCount beyond this, the call ends with a {@link WorkLimitException}. The next batch then starts with the same entry
     */
    @Nullable
    Result checkBatch(DocumentReader reader, Round round, EditBatch batch, long maxWorkCount) {
        EditLog log = createLog(reader, round, batch.edits);
        if (!isTracking) {
            detector.advanceTo(log, trackedSeq);
            dismissedIds.forEach(conflictId -> detector.dismissConflict(conflictId, trackedSeq));
            tracker.updateConflicts(detector.listConflicts());
            isTracking = true;
        }
        hasUnloggedInput |= batch.hasPendingOriginals;
        while (!unaddedMarks.isEmpty() && unaddedMarks.element().conflict().seq() <= batch.getLastSeq()) {
            detector.advanceTo(log, unaddedMarks.element().conflict().seq(), maxWorkCount);
            StoredMark mark = unaddedMarks.remove();
            detector.addMark(log, mark.getOfferedConflict(), Set.copyOf(mark.listReaders()));
        }
        detector.advanceTo(log, batch.getLastSeq(), maxWorkCount);
        if (detector.hasMarkEdits() || batch.hasPendingOriginals) {
            detector.endSegment();
        }
        batch.edits.forEach(edit -> tracker.addEntry(edit.delta()));
        trackedSeq = batch.getLastSeq();
        cachedSeq = batch.edits.isEmpty() ? cachedSeq : batch.getOldestSeq();
        return trackedSeq < round.seq() ? null : finishRound(reader.getConflicts(), log, round);
    }

    private Result finishRound(ConflictReader stored, EditLog log, Round round) {
        // A new owner repairs only the entries of the current segment, so that one stays open until the repair is
        // logged.
        ConflictDetector.Repair repair = detector.createRepair();
        ConflictState state = round.state();
        // The first checkpoint sets the flag for which clients list the conflicts.
        boolean isFirstConflict = !state.hasHadConflicts() && detector.hasDisputes();
        boolean storesStart = false;
        if (repair == null) {
            applyEdits(stored, log, round.edits());
            if (mustEndSegment(round, isFirstConflict)) {
                // The mirror decides which of the used IDs are removed.
                storesStart = storage.isOutdated(detector, round.featureLevel())
                        || (storage.storesMarks(round.featureLevel())
                                && !round.edits().isEmpty());
                detector.endSegment();
            }
        }
        List<OpenConflict> conflicts = detector.listConflicts();
        listedBytes =
                conflicts.stream().mapToLong(ConflictChecker::estimateHeapBytes).sum();
        Set<Long> changedIds = tracker.updateConflicts(conflicts);
        changedIds.forEach(storage::recordChange);
        List<LogRecord> records = new ArrayList<>();
        SegmentStart start = detector.getSegmentStart();
        if (repair == null) {
            boolean needsCheckpoint = isFirstConflict || hasUnloggedInput;
            if (needsCheckpoint || storesStart || start.seq() > loggedStart.seq()) {
                records.addAll(storage.createRecords(stored, detector, needsCheckpoint, round.featureLevel()));
                loggedStart = start;
                entries.clear();
            }
            records.addAll(storage.createRemovals());
            addCompletions(stored, round, records);
            hasUnloggedInput = false;
            isRoundFinished = true;
        }
        boolean hasPendingCheck = state.hasPendingCheck() && state.reportedSeq() > start.seq();
        return new Result(
                detector.getSeq(),
                conflicts,
                changedIds,
                records,
                repair,
                detector.hasStaleCopies(),
                detector.hasDisputes(),
                !hasPendingCheck && !storage.isOutdated(detector, round.featureLevel()),
                start.seq());
    }

    private void applyEdits(ConflictReader stored, EditLog log, List<MarkEdit> edits) {
        for (MarkEdit edit : edits) {
            boolean isNewId = storage.tryUseId(stored, edit.conflictId());
            if (edit instanceof MarkEdit.Dismissal dismissal) {
                detector.dismissConflict(dismissal.conflictId(), dismissal.marksSeq());
            } else if (edit instanceof MarkEdit.Addition addition && isNewId) {
                detector.addMark(log, addition.mark(), Set.of());
            }
        }
        hasUnloggedInput |= detector.hasMarkEdits();
    }

    /** Returns whether the segment must end with {@code round}, because a request needs that or a load could not repeat it. */
    private boolean mustEndSegment(Round round, boolean isFirstConflict) {
        SegmentStart start = detector.getSegmentStart();
        ConflictState state = round.state();
        // Below feature level 5, the log can name only the version before an entry that needs a check, and marks need
        // their version.
        boolean needsHeadStart = !Feature.DECLARATIONS.isEnabledAt(round.featureLevel())
                && (start.seq() > loggedStart.seq()
                        || isFirstConflict
                        || !round.edits().isEmpty());
        boolean isStartNamed = start.seq() >= loggedStart.seq()
                && (start.needsEveryEntry() || (state.hasPendingCheck() && state.reportedSeq() > start.seq()));
        return round.endsSegment()
                || hasUnloggedInput
                || needsHeadStart
                || (!isStartNamed
                        && (state.hasPendingCheck() || detector.hasChangedDisputes() || detector.needsEveryEntry()));
    }

    /** These come last, so that a failover repeats a check unless all of its conflicts are logged. */
    private void addCompletions(ConflictReader stored, Round round, List<LogRecord> records) {
        ConflictState state = round.state();
        long startSeq = detector.getSegmentStart().seq();
        boolean isLevel4 = !Feature.DECLARATIONS.isEnabledAt(round.featureLevel());
        if (!state.hasPendingCheck()
                || startSeq <= state.checkedSeq()
                || (isLevel4 && startSeq < state.reportedSeq())) {
            return;
        }
        long checkedSeq = isLevel4 ? state.reportedSeq() : startSeq;
        stored.visitPendingChecks(
                state.checkedSeq(),
                Math.min(checkedSeq - 1, round.lastOriginalsSeq()),
                check -> records.add(new LogRecord.CheckCompletion(documentId, check.seq())));
        records.add(new LogRecord.CheckCompletion(documentId, checkedSeq));
    }

    /** Frees the window, and all cached versions but one. The next batch reads them again. */
    void releaseWindow() {
        detector.releaseWindow();
        entries.clear();
        versions.retainOldest();
    }

    void releaseVersions() {
        versions.clear();
    }

    long estimateHeapBytes() {
        return detector.estimateHeapBytes() + versions.estimateHeapBytes() + entries.estimateHeapBytes() + listedBytes;
    }

    private static long estimateHeapBytes(OpenConflict conflict) {
        return 300
                + 100L * conflict.users().size()
                + conflict.wordings().stream()
                        .mapToLong(wording -> 100 + wording.content().length)
                        .sum();
    }
}
