package dev.lattice.conflict;

import static dev.lattice.conflict.DetectorLimits.MAX_INDIRECT_REPLAY_COUNT;
import static dev.lattice.conflict.DetectorLimits.MAX_WORK_UNITS;

import dev.lattice.conflict.EditChecker.Mode;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.RestoreClientId;
import java.util.Set;

/**
 * Checks the entries of one segment of a {@link ConflictDetector}, one at a time. Its {@link Window} starts empty, and is replayed from an
 * earlier version when an entry needs one. Every decision follows from the segment's checkpoint and the log: none may depend on a cache, on
 * the heap, or on the calls that only read. See journal/detector-segments.md.
 */
final class SegmentChecker {
    /** If the originals of an entry are beyond the limit, the window has this many entries, so that their edits can be marked. */
    private static final int ORIGINALS_REPLAY_COUNT = 4096;

    /** An entry beside a conflict of at most this age replays its screens, since the stored wordings may no longer apply. */
    private static final int WORDING_REPLAY_COUNT = 512;

    /** The window of a late edit is kept for this many entries, since the next edits of its client need it too. */
    private static final int LOOKBACK_RETENTION_COUNT = 2048;

    private static final int RUNS_PER_ENTRY = 4;

    /** A segment ends when its window has grown by twice its last replay, within these limits. */
    private static final long MIN_GROWTH_BYTES = 16 << 20;

    private static final long MAX_GROWTH_BYTES = 64 << 20;

    private final DetectorLimits limits;
    private final WorkCounter work;
    private final CutIndex cuts;
    private final long startSeq;
    private EditChecker checker;
    private DisputeStore store;

    /** The segment ends with this entry, unless a later one names an old version. */
    private long endSeq;

    /** No replay starts before this version. It grows with each replay that exceeds a limit. */
    private long minBaseSeq = 1;

    private long replayedHeapBytes;

    /** That of applying and replaying entries. Listings are left out, because their work depends on earlier ones. */
    private long entryWorkCount;

    /** One expensive entry does not end its segment, because the next entries are likely to need its window. */
    private long maxEntryWorkCount;

    private long maxEntryBytes;

    /** {@code content} is version {@code startSeq}, which may follow that of {@code checkpoint} if that has no present run. */
    SegmentChecker(
            DetectorLimits limits,
            WorkCounter work,
            CutIndex cuts,
            Checkpoint checkpoint,
            long startSeq,
            Document content) {
        this.limits = limits;
        this.work = work;
        this.cuts = cuts;
        this.startSeq = startSeq;
        // Each end costs time and log space in proportion to the runs.
        int length = Math.max(limits.minSegmentLength(), checkpoint.runs().size() / RUNS_PER_ENTRY);
        endSeq = startSeq + Math.min(length, limits.maxSegmentLength());
        checker = new EditChecker(new Window(startSeq, content, work));
        checker.forgottenSeq = checkpoint.forgottenSeq();
        store = new DisputeStore(checker, checkpoint);
        replayedHeapBytes = checker.estimateHeapBytes();
    }

    long getSeq() {
        return checker.window.getHeadSeq();
    }

    /** The result is valid until the next entry or mark. */
    DisputeStore getStore() {
        return store;
    }

    /** The result is valid until the next entry or mark. */
    EditChecker getChecker() {
        return checker;
    }

    /** Checks the next entry, and returns whether the segment ends with it. */
    boolean checkEdit(EditLog log, LoggedEdit edit) {
        long earlierWorkCount = entryWorkCount;
        cuts.addEdit(edit);
        for (long failedBaseSeq = 0; failedBaseSeq < minBaseSeq; ) {
            // A failed replay lowers the limit, under which the entry needs other versions.
            failedBaseSeq = minBaseSeq;
            prepareWindow(log, edit);
        }
        applyEdit(checker, edit, Mode.CHECK);
        if (!edit.originals().isEmpty()) {
            store.clearWordingCache();
        }
        if (checker.window.getEdit(edit.seq()).sourceSeq != Long.MAX_VALUE) {
            store.withholdMovedWordings();
        }
        maxEntryWorkCount = Math.max(maxEntryWorkCount, entryWorkCount - earlierWorkCount);
        maxEntryBytes = Math.max(maxEntryBytes, edit.estimateWindowBytes());
        // The next segment would not find the duplicates that still need a repair.
        return hasReachedEnd(endSeq, 1)
                && (hasReachedEnd(startSeq + limits.maxSegmentLength(), 2) || !checker.repairs.hasDuplicates());
    }

    private boolean hasReachedEnd(long lastSeq, int limitFactor) {
        long maxGrowthBytes = Math.max(MIN_GROWTH_BYTES, Math.min(2 * replayedHeapBytes, MAX_GROWTH_BYTES));
        return getSeq() >= lastSeq
                || checker.estimateHeapBytes() - replayedHeapBytes - maxEntryBytes > limitFactor * maxGrowthBytes
                || entryWorkCount - maxEntryWorkCount > limitFactor * MAX_WORK_UNITS;
    }

    private void applyEdit(EditChecker target, LoggedEdit edit, Mode mode) {
        long earlierCount = work.getUnitCount();
        target.applyEdit(edit, mode);
        entryWorkCount += work.getUnitCount() - earlierCount;
    }

    private void prepareWindow(EditLog log, LoggedEdit edit) {
        long oldestSeq = findOldestSeq(edit);
        postponeEnd(oldestSeq);
        extendWindow(log, oldestSeq);
        resolvePendingScreens(log, edit);
        resolveConcurrentSources(log, edit);
        resolvePartialEdits(log, edit);
        extendWindow(log, store.findOldestScreenSeq(edit, getMinSeq(edit, WORDING_REPLAY_COUNT)));
        if (store.hasDisputes() && ActionReader.getDeclaration(edit).isOpaque()) {
            resolveUndeclaredMoves(log, edit);
        }
    }

    /** A segment is twice as long as the replay that the next one is likely to start with. */
    private void postponeEnd(long oldestSeq) {
        long length = Math.min(2 * (getSeq() - oldestSeq), limits.maxSegmentLength());
        endSeq = Math.max(endSeq, Math.min(startSeq + length, getSeq() + LOOKBACK_RETENTION_COUNT));
    }

    /** Returns the oldest version that a replay for {@code edit} may start from, if it is limited to {@code maxCount} entries. */
    private long getMinSeq(LoggedEdit edit, int maxCount) {
        return Math.max(minBaseSeq, edit.seq() - Math.min(maxCount, limits.maxReplayCount()));
    }

    /** Returns the oldest version that {@code edit} names within the limit. */
    private long findOldestSeq(LoggedEdit edit) {
        long minSeq = getMinSeq(edit, Integer.MAX_VALUE);
        Declaration declaration = ActionReader.getDeclaration(edit);
        long oldestSeq = edit.seq() - 1;
        long restoredSeq = RestoreClientId.parseClientId(edit.clientId())
                .map(RestoreClientId::seq)
                .orElse(0L);
        for (long seq :
                new long[] {declaration.getOldestSeq(), declaration.seenSeq(), declaration.screenSeq(), restoredSeq}) {
            oldestSeq = seq >= minSeq ? Math.min(oldestSeq, seq) : oldestSeq;
        }
        for (Original original : edit.originals()) {
            // Beyond the limit, the window must still have the edits that are then marked.
            long seq = original.baseSeq() >= minSeq ? original.baseSeq() : getMinSeq(edit, ORIGINALS_REPLAY_COUNT);
            oldestSeq = Math.min(oldestSeq, seq);
        }
        return oldestSeq;
    }

    /** Replays the screens of the pending edits on the screen of {@code edit}. Those of their own pending edits cause no further replay. */
    private void resolvePendingScreens(EditLog log, LoggedEdit edit) {
        Declaration declaration = edit.declaration();
        if (declaration != null) {
            long requiredSeq = checker.missingScreens.findRequiredSeq(edit, declaration.screenSeq());
            if (requiredSeq >= getMinSeq(edit, Integer.MAX_VALUE)) {
                extendWindow(log, requiredSeq);
            }
        }
    }

    /** Text that an entry since the versions of {@code edit} has restored may be text that {@code edit} touches. */
    private void resolveConcurrentSources(EditLog log, LoggedEdit edit) {
        if (checker.unresolvedSeqs.isEmpty()) {
            return;
        }
        long minSeq = getMinIndirectSeq(edit);
        for (long afterSeq = findOldestSeq(edit); ; ) {
            long oldestSeq = afterSeq;
            for (long seq : checker.unresolvedSeqs.tailMap(afterSeq, false).values()) {
                work.addUnits(1);
                oldestSeq = seq >= minSeq ? Math.min(oldestSeq, seq) : oldestSeq;
            }
            if (oldestSeq >= checker.window.baseSeq || oldestSeq < minBaseSeq) {
                return;
            }
            extendWindow(log, oldestSeq);
            afterSeq = oldestSeq;
            minSeq = getMinSeq(edit, MAX_INDIRECT_REPLAY_COUNT);
        }
    }

    /**
     * Replays the versions that the {@link PartialEdits} since those of {@code edit} need. Partial entries among the replayed ones are
     * not concurrent with {@code edit}, so there are at most two replays: the first can reveal the screens of their pending edits.
     */
    private void resolvePartialEdits(EditLog log, LoggedEdit edit) {
        while (checker.partialEdits.hasEditAfter(0)) {
            long requiredSeq = checker.partialEdits.findRequiredSeq(findOldestSeq(edit));
            if (requiredSeq >= checker.window.baseSeq || requiredSeq < getMinIndirectSeq(edit)) {
                return;
            }
            extendWindow(log, requiredSeq);
        }
    }

    /** Returns the oldest version that is replayed because an entry concurrent with {@code edit} names it. */
    private long getMinIndirectSeq(LoggedEdit edit) {
        boolean isPlain = ActionReader.getDeclaration(edit).references().isEmpty();
        return getMinSeq(edit, isPlain ? MAX_INDIRECT_REPLAY_COUNT : Integer.MAX_VALUE);
    }

    /** {@code edit} may paste text that was cut before the window, in or beside a dispute, or delete disputed text that was copied before it. */
    private void resolveUndeclaredMoves(EditLog log, LoggedEdit edit) {
        long minSeq = getMinSeq(edit, MAX_INDIRECT_REPLAY_COUNT);
        if (!UndeclaredMoves.isKey(edit.delta().getInsertedText())) {
            extendWindow(log, store.findOldestDeletionSeq(edit, minSeq));
            long disputeSeq = Math.max(minSeq, checker.moves.findOldestAdjacentDisputeSeq(edit.delta()));
            if (disputeSeq < checker.window.baseSeq) {
                extendWindow(log, cuts.findOldestCutSeq(log, edit, disputeSeq));
            }
        }
        extendWindow(log, Math.max(minSeq, checker.moves.findOldestCopySeq(edit.delta())));
    }

    /**
     * Replays from version {@code oldestSeq} or an earlier one, or else raises {@link #minBaseSeq} above it. The window at least doubles, so
     * all replays together cost at most twice the last one. Each failure halves the distance that later ones may try.
     */
    private void extendWindow(EditLog log, long oldestSeq) {
        while (oldestSeq < checker.window.baseSeq && oldestSeq >= minBaseSeq) {
            postponeEnd(oldestSeq);
            long doubledSeq = Math.max(2 * checker.window.baseSeq - getSeq(), getSeq() - limits.maxReplayCount());
            long baseSeq = Math.max(minBaseSeq, findMarginSeq(log, oldestSeq, doubledSeq));
            if (!tryReplayWindow(log, baseSeq)) {
                long middleSeq = Math.min(baseSeq + 1 + (getSeq() - baseSeq) / 2, checker.window.baseSeq);
                minBaseSeq = baseSeq < oldestSeq ? Math.min(middleSeq, oldestSeq) : middleSeq;
                checker.forgottenSeq = Math.max(checker.forgottenSeq, store.findLastOldDeletionSeq(minBaseSeq));
            }
        }
    }

    /** Returns the oldest version within the margin that an entry shortly after {@code oldestSeq} names, and at most {@code maxSeq}. */
    private long findMarginSeq(EditLog log, long oldestSeq, long maxSeq) {
        long minSeq = oldestSeq - limits.replayMarginCount();
        long[] seq = {Math.min(oldestSeq, maxSeq)};
        long[] byteCount = {0};
        if (seq[0] > minSeq) {
            log.visitEdits(oldestSeq, Math.min(getSeq(), oldestSeq + limits.replayMarginCount()), edit -> {
                seq[0] = Math.min(seq[0], Math.max(minSeq, findOldestSeq(edit)));
                byteCount[0] += edit.estimateWindowBytes();
                return seq[0] > minSeq && byteCount[0] < MIN_GROWTH_BYTES;
            });
        }
        return seq[0];
    }

    /** Replaces the window by one from version {@code baseSeq}, unless that exceeds the limit of bytes or of work. */
    private boolean tryReplayWindow(EditLog log, long baseSeq) {
        long maxWorkCount = entryWorkCount + MAX_WORK_UNITS;
        var replay = new EditChecker(new Window(baseSeq, log.readContent(baseSeq), work));
        log.visitEdits(baseSeq, getSeq(), edit -> {
            boolean isWithinLimits = entryWorkCount <= maxWorkCount
                    && replay.estimateHeapBytes() + edit.estimateWindowBytes() <= limits.maxReplayBytes();
            if (isWithinLimits) {
                applyEdit(replay, edit, edit.seq() > startSeq ? Mode.FIND_DUPLICATES : Mode.REPLAY);
            }
            return isWithinLimits;
        });
        if (replay.window.getHeadSeq() < getSeq()) {
            return false;
        }
        Checkpoint checkpoint = createCheckpoint();
        replay.disputes.setRevision(checker.disputes.getRevision());
        replay.forgottenSeq = checkpoint.forgottenSeq();
        checker = replay;
        store = new DisputeStore(replay, checkpoint);
        replayedHeapBytes = replay.estimateHeapBytes();
        return true;
    }

    /** See {@link ConflictDetector#addMark}. */
    void addMark(EditLog log, Conflict mark, Set<String> readers) {
        int maxCount = Math.min(limits.maxReplayCount(), MAX_INDIRECT_REPLAY_COUNT);
        long oldestSeq = Math.max(mark.seq(), Math.max(minBaseSeq, getSeq() - maxCount));
        extendWindow(log, oldestSeq);
        long seq = Math.max(oldestSeq, checker.window.baseSeq);
        int[] range = {mark.start(), mark.end()};
        if (mark.seq() < seq) {
            log.visitEdits(Math.max(1, mark.seq()), seq, edit -> {
                work.addUnits(5);
                range[0] = edit.delta().transformPosition(range[0], false);
                range[1] = edit.delta().transformPosition(range[1], true);
                return true;
            });
        }
        Document content = mark.wordings().isEmpty()
                ? null
                : mark.seq() == getSeq() ? checker.window.content : log.readContent(mark.seq());
        store.addMark(mark, seq, range[0], range[1], content, readers);
    }

    Checkpoint createCheckpoint() {
        Checkpoint checkpoint =
                store.createCheckpoint(checker.forgottenSeq).limitRuns(getSeq() - limits.maxReplayCount());
        return checkpoint.withDeletions(
                store.listDeletions(Math.max(checkpoint.forgottenSeq() - 1, getSeq() - MAX_INDIRECT_REPLAY_COUNT)));
    }

    long estimateHeapBytes() {
        return checker.estimateHeapBytes() + store.estimateHeapBytes();
    }
}
