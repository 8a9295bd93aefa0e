package dev.lattice.conflict;

import dev.lattice.conflict.EditChecker.Mode;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.RestoreClientId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conflicts of one document from its log, by the rule of docs/lawyers/conflicts.md. It has no I/O, clock or thread of its own, and
 * one thread at a time may use it. No declaration makes it throw.
 *
 * <p>Its state is the disputes. The {@link Window} of recent versions is a cache: it is replayed from an earlier version when a
 * declaration names one, and dropped when it has grown large. See journal/declared-edits.md.
 */
public final class ConflictDetector {
    /** The {@code clientId} of the entries that {@link #createRepair} asks for must start with this. */
    public static final String REPAIR_CLIENT_PREFIX = "repair:";

    /** A hunk touches nothing farther away. */
    public static final int MAX_WORD_LENGTH = 64;

    /** An edit that names an older version is marked without a check. */
    static final int MAX_REPLAY_COUNT = 100_000;

    /** The limit for a version that only a concurrent entry names. */
    private static final int MAX_INDIRECT_REPLAY_COUNT = 20_000;

    /** Entries before the oldest named version, from which the screens of concurrent edits are rebuilt. */
    private static final int REPLAY_MARGIN_COUNT = 128;

    private static final int BATCH_SIZE = 4096;

    /** An edit of {@code user} that deletes a second copy. */
    public record Repair(String user, Delta delta) {}

    private final WorkCounter work = new WorkCounter();
    private final int maxReplayCount;
    private final int replayMarginCount;
    private EditChecker checker;
    /** Has a shorter window and no disputes. See {@link #trimWindow}. */
    private @Nullable EditChecker nextChecker;
    /** The entries that {@link #nextChecker} needs for edits like those since its start. */
    private long minEntryCount;
    /** Only a test changes this. */
    long maxGrowthBytes = 64 << 20;

    private DisputeStore store;

    /** The duplicates of the entries through this one have been returned, or belong to an earlier detector. */
    private long repairedSeq;

    private long replayedHeapBytes;

    /** An edit that names an earlier version extends the window. It exceeds the base if the margin was shortened. */
    private long coveredSeq;

    ConflictDetector(EditLog log, Checkpoint checkpoint, long seq, int maxReplayCount, int replayMarginCount) {
        this.maxReplayCount = maxReplayCount;
        this.replayMarginCount = replayMarginCount;
        repairedSeq = seq;
        coveredSeq = seq;
        checker = new EditChecker(new Window(seq, log.readContent(seq), work));
        checker.forgottenSeq = checkpoint.forgottenSeq();
        store = new DisputeStore(checker, checkpoint);
    }

    /** Returns a detector at version {@code seq}, in which nothing is disputed. */
    public static ConflictDetector create(EditLog log, long seq) {
        return new ConflictDetector(log, Checkpoint.createEmpty(seq), seq, MAX_REPLAY_COUNT, REPLAY_MARGIN_COUNT);
    }

    /** Returns a detector at the version of {@code checkpoint}. It reads that version, and no entry. */
    public static ConflictDetector restore(EditLog log, byte[] checkpoint) {
        return restore(log, checkpoint, 0);
    }

    /** Like {@link #restore(EditLog, byte[])}, but skips the entries through {@code seq} unless it {@link #needsEveryEntry}. */
    public static ConflictDetector restore(EditLog log, byte[] checkpoint, long seq) {
        Checkpoint decoded = Checkpoint.decode(checkpoint);
        long startSeq = decoded.hasPresentRun() ? decoded.seq() : Math.max(seq, decoded.seq());
        return new ConflictDetector(log, decoded, startSeq, MAX_REPLAY_COUNT, REPLAY_MARGIN_COUNT);
    }

    /** Returns the last entry that was checked. */
    public long getSeq() {
        return checker.window.getHeadSeq();
    }

    /** Checks the entries through {@code lastSeq}. It replays earlier ones, within a limit, if a declaration names their versions. */
    public void advanceTo(EditLog log, long lastSeq) {
        while (getSeq() < lastSeq) {
            List<LoggedEdit> batch = new ArrayList<>();
            log.visitEdits(getSeq(), Math.min(lastSeq, getSeq() + BATCH_SIZE), batch::add);
            long oldestSeq = batch.stream().mapToLong(this::findOldestSeq).min().orElseThrow();
            trimWindow(oldestSeq);
            extendWindow(log, oldestSeq);
            for (LoggedEdit edit : batch) {
                resolvePendingScreens(log, edit);
                resolveConcurrentSources(log, edit);
                resolvePartialEdits(log, edit);
                if (hasDisputes() && ActionReader.getDeclaration(edit).isOpaque()) {
                    resolveUndeclaredMoves(log, edit);
                }
                checker.applyEdit(edit, Mode.CHECK);
                if (nextChecker != null) {
                    nextChecker.applyEdit(edit, Mode.REPLAY);
                }
                if (!edit.originals().isEmpty()) {
                    store.clearWordingCache();
                }
            }
        }
    }

    /**
     * Replaces a window that has grown large. The next one starts at the head and follows the entries, until it has the versions that
     * they name. A replay of those at once would delay a round by hundreds of milliseconds.
     *
     * @param oldestSeq the oldest version that the next batch names
     */
    private void trimWindow(long oldestSeq) {
        if (nextChecker == null && checker.estimateHeapBytes() > replayedHeapBytes + maxGrowthBytes) {
            nextChecker = new EditChecker(new Window(getSeq(), checker.window.content.createSnapshot(), work));
            minEntryCount = 0;
        }
        if (nextChecker == null) {
            return;
        }
        // The next batches reach about as far back, and one that reaches further would double the window.
        long entryCount = oldestSeq == getSeq() ? 0 : replayMarginCount + (getSeq() - oldestSeq) * 5 / 4;
        minEntryCount = Math.max(minEntryCount, Math.min(entryCount, MAX_INDIRECT_REPLAY_COUNT));
        if (nextChecker.estimateHeapBytes() < 2 * maxGrowthBytes) {
            entryCount = Math.max(entryCount, minEntryCount);
        }
        if (getSeq() - nextChecker.window.baseSeq >= Math.min(entryCount, maxReplayCount)
                && !checker.repairs.hasDuplicates()) {
            replaceChecker(nextChecker, createCheckpoint());
            nextChecker = null;
        }
    }

    /** Returns the oldest version that {@code edit} names within the limit. */
    private long findOldestSeq(LoggedEdit edit) {
        long minSeq = Math.max(1, edit.seq() - maxReplayCount);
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
            long seq = original.baseSeq() >= minSeq ? original.baseSeq() : Math.max(minSeq, edit.seq() - BATCH_SIZE);
            oldestSeq = Math.min(oldestSeq, seq);
        }
        return oldestSeq;
    }

    /** Replays the screens of the pending edits on the screen of {@code edit}. Those of their own pending edits cause no further replay. */
    private void resolvePendingScreens(EditLog log, LoggedEdit edit) {
        Declaration declaration = edit.declaration();
        if (declaration != null) {
            long requiredSeq = checker.missingScreens.findRequiredSeq(edit, declaration.screenSeq());
            if (requiredSeq >= Math.max(1, edit.seq() - maxReplayCount)) {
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
            if (oldestSeq >= checker.window.baseSeq) {
                return;
            }
            extendWindow(log, oldestSeq);
            afterSeq = oldestSeq;
            minSeq = Math.max(minSeq, edit.seq() - MAX_INDIRECT_REPLAY_COUNT);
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
        return Math.max(
                1, edit.seq() - Math.min(maxReplayCount, isPlain ? MAX_INDIRECT_REPLAY_COUNT : MAX_REPLAY_COUNT));
    }

    /** {@code edit} may paste text that was cut before the window, in or beside a dispute, or delete disputed text that was copied before it. */
    private void resolveUndeclaredMoves(EditLog log, LoggedEdit edit) {
        long minSeq = edit.seq() - Math.min(maxReplayCount, MAX_INDIRECT_REPLAY_COUNT);
        if (edit.delta().getInsertedLength() >= UndeclaredMoves.MIN_LENGTH) {
            minEntryCount = MAX_INDIRECT_REPLAY_COUNT;
            extendWindow(log, store.findOldestDeletionSeq(edit, minSeq));
            extendWindow(log, Math.max(minSeq, checker.moves.findOldestAdjacentDisputeSeq(edit.delta())));
        }
        extendWindow(log, Math.max(Math.max(1, minSeq), checker.moves.findOldestCopySeq(edit.delta())));
    }

    /** The window at least doubles, so all replays together cost at most twice the last one, unless it ends at a cached version. */
    private void extendWindow(EditLog log, long oldestSeq) {
        if (oldestSeq >= coveredSeq) {
            return;
        }
        long baseSeq = checker.window.baseSeq;
        long doubledSeq = Math.max(2 * baseSeq - getSeq(), getSeq() - maxReplayCount);
        long newBaseSeq = Math.max(1, Math.min(oldestSeq - replayMarginCount, doubledSeq));
        long cachedSeq = log.getOldestCachedSeq();
        if (newBaseSeq < cachedSeq && cachedSeq <= oldestSeq && hasScreens(log, cachedSeq, oldestSeq)) {
            // In a quiet document, the margin would cost the read of a snapshot.
            if (cachedSeq < baseSeq) {
                replayWindow(log, cachedSeq);
            }
            coveredSeq = oldestSeq;
        } else {
            replayWindow(log, newBaseSeq);
        }
    }

    /** Returns whether no entry within the margin after {@code afterSeq} names a version before {@code baseSeq}. */
    private boolean hasScreens(EditLog log, long baseSeq, long afterSeq) {
        boolean[] hasScreens = {true};
        log.visitEdits(
                afterSeq,
                Math.min(getSeq(), afterSeq + replayMarginCount),
                edit -> hasScreens[0] &= findOldestSeq(edit) >= baseSeq);
        return hasScreens[0];
    }

    private void replayWindow(EditLog log, long baseSeq) {
        long seq = getSeq();
        Checkpoint checkpoint = createCheckpoint();
        Document content = baseSeq == seq ? checker.window.content : log.readContent(baseSeq);
        var replay = new EditChecker(new Window(baseSeq, content, work));
        if (baseSeq < seq) {
            log.visitEdits(
                    baseSeq,
                    seq,
                    edit -> replay.applyEdit(edit, edit.seq() > repairedSeq ? Mode.FIND_DUPLICATES : Mode.REPLAY));
        }
        replaceChecker(replay, checkpoint);
    }

    private void replaceChecker(EditChecker replay, Checkpoint checkpoint) {
        replay.disputes.setRevision(getRevision());
        replay.forgottenSeq = checkpoint.forgottenSeq();
        checker = replay;
        store = new DisputeStore(replay, checkpoint);
        replayedHeapBytes = replay.estimateHeapBytes();
        coveredSeq = replay.window.baseSeq;
    }

    /** Returns the conflicts of version {@link #getSeq}, in order. A conflict gets a new ID when a later dispute joins it. */
    public List<OpenConflict> listConflicts() {
        return store.listConflicts();
    }

    /**
     * Disputes the range of {@code mark}, whose version must not exceed {@link #getSeq}. The conflict has its ID until a later
     * dispute joins it, and its wordings until the passage changes.
     *
     * @param readers the users who may read those wordings without the history permission
     */
    public void addMark(EditLog log, Conflict mark, Set<String> readers) {
        int[] range = {mark.start(), mark.end()};
        long seq = Math.max(mark.seq(), Math.max(1, getSeq() - Math.min(maxReplayCount, MAX_INDIRECT_REPLAY_COUNT)));
        if (mark.seq() < seq) {
            log.visitEdits(Math.max(1, mark.seq()), seq, edit -> {
                work.addUnits(5);
                range[0] = edit.delta().transformPosition(range[0], false);
                range[1] = edit.delta().transformPosition(range[1], true);
            });
        }
        extendWindow(log, seq);
        Document content = mark.wordings().isEmpty()
                ? null
                : mark.seq() == getSeq() ? checker.window.content : log.readContent(mark.seq());
        store.addMark(mark, seq, range[0], range[1], content, readers);
    }

    /** Ends the disputes of a conflict that entries through {@code marksSeq} caused. Returns false if no conflict has that ID. */
    public boolean dismissConflict(long conflictId, long marksSeq) {
        return store.dismissConflict(conflictId, marksSeq);
    }

    /**
     * Returns an edit of version {@link #getSeq} that deletes the second copies of equal restores and choices, or null if none is
     * left. The copies are marked until it is logged. Log it with {@code Declaration.createPlain(getSeq(), getSeq(), null)}, and
     * advance past it before the next call.
     */
    public @Nullable Repair createRepair() {
        Repair repair = checker.repairs.createRepair();
        repairedSeq = repair == null ? getSeq() : repairedSeq;
        return repair;
    }

    /** Returns whether a conflict is open, or it {@link #hasStaleCopies}. Otherwise only a concurrent edit or one with references matters. */
    public boolean needsEveryEntry() {
        return hasStaleCopies() || !store.listPassages().isEmpty();
    }

    /** Returns whether a deletion outside every conflict can open one. */
    public boolean hasStaleCopies() {
        return !checker.disputes.staleCopies.isEmpty();
    }

    /** Returns whether any character, present or not, is disputed or can become so again. If none is, {@link #create} can replace a checkpoint. */
    public boolean hasDisputes() {
        return store.hasDisputes();
    }

    /** Returns a number that grows whenever a dispute is added or ended, and not when text merely moves. */
    public long getRevision() {
        return checker.disputes.getRevision();
    }

    /** Returns the disputes of version {@link #getSeq}: up to 4,000 runs and their deletions, of about 30 bytes each, and up to 1 MiB of wordings. */
    public byte[] exportCheckpoint() {
        return createCheckpoint().encode();
    }

    private Checkpoint createCheckpoint() {
        Checkpoint checkpoint = store.createCheckpoint(checker.forgottenSeq).limitRuns(getSeq() - maxReplayCount);
        return checkpoint.withDeletions(
                store.listDeletions(Math.max(checkpoint.forgottenSeq() - 1, getSeq() - MAX_INDIRECT_REPLAY_COUNT)));
    }

    /** Returns the work so far, in units of about 100 ns. */
    public long getWorkCount() {
        return work.getUnitCount();
    }

    public long estimateHeapBytes() {
        return checker.estimateHeapBytes() + (nextChecker == null ? 0 : nextChecker.estimateHeapBytes());
    }
}
