package dev.lattice.conflict;

import dev.lattice.conflict.Identities.Repetition;
import dev.lattice.protocol.Declaration.Source;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The unwritten words and triples that were rewritten or accepted, with their passages. Text returns as its source version had it, and its author does not
 * write it, so it regains the faults that it had there.
 */
final class EndedFaults {
    /** The versions from {@code firstSeq} and before {@code seq} may have the faults. */
    final IdMap<Dispute> runs;

    private final Window window;

    EndedFaults(Window window) {
        this.window = window;
        runs = new IdMap<>(window.work);
    }

    /** Records that version {@code endSeq} no longer needs a mark for the {@code faults} of {@code dispute}. */
    void addFaults(long startId, long endId, Dispute dispute, int faults, long endSeq) {
        int endedFaults = dispute.faults() & faults & ~Dispute.LOST_CHANGE;
        if (endSeq <= dispute.firstSeq()) {
            return;
        }
        runs.updateRuns(
                IdList.fromRun(startId, (int) (endId - startId)),
                (start, end, old) -> new Dispute(
                        Math.min(dispute.firstSeq(), old == null ? Long.MAX_VALUE : old.firstSeq()),
                        Math.max(endSeq, old == null ? 0 : old.seq()),
                        0,
                        endedFaults | (old == null ? 0 : old.faults()),
                        dispute.isSeparator(),
                        dispute.parties()));
    }

    /** Returns the characters that may have been marked in version {@code seq}, although that mark has ended since. */
    IdList listMarked(long seq) {
        var marked = new IdList.Builder();
        runs.visitAll((startId, endId, ended) ->
                marked.addRun(startId, ended != null && coversVersion(ended, seq) ? endId : startId));
        return marked.build();
    }

    /** Returns whether one of {@code ids} may have had a fault in version {@code seq} that has ended since. */
    boolean hadFault(IdList ids, long seq) {
        return runs.hasValue(ids, ended -> ended.faults() != Dispute.NO_FAULT && coversVersion(ended, seq));
    }

    private static boolean coversVersion(Dispute ended, long seq) {
        return ended.firstSeq() <= seq && seq < ended.seq();
    }

    /** Gives {@code copy}, which the head entry inserts, the ended faults that {@code original} had in version {@code seq}. */
    void restoreCopyFaults(IdList original, IdList copy, long seq, Disputes disputes) {
        int[] offset = {0};
        runs.visitRuns(hadFault(original, seq) ? original : IdList.EMPTY, (startId, endId, ended) -> {
            int start = offset[0];
            offset[0] += (int) (endId - startId);
            if (ended != null && coversVersion(ended, seq)) {
                disputes.addDispute(copy.slice(start, offset[0]), ended.faults(), ended.isSeparator(), ended.parties());
            }
        });
    }

    /** Disputes the text that the head entry, {@code edit}, brings back from {@code sources} or by an undo, and the characters beside it. */
    void restoreFaults(Edit edit, List<Source> sources, Disputes disputes) {
        boolean isUndo = edit.action != null && edit.action.isUndo();
        if (runs.getRunCount() == 0 || (sources.isEmpty() && !isUndo)) {
            return;
        }
        LongSummaryStatistics sourceSeqs =
                sources.stream().mapToLong(source -> source.address().seq()).summaryStatistics();
        for (Hunk hunk : edit.getHunks()) {
            if (hunk.hasReturned()) {
                Removal removal = window.removals.get(hunk.inserted.getFirstId());
                long removalSeq = removal == null ? 0 : removal.seq();
                // The screen of the client's own deletion also had its pending edits.
                long lastSeq = removal != null && window.getEdit(removalSeq).client == edit.client
                        ? Math.max(sourceSeqs.getMax(), removalSeq - 1)
                        : sourceSeqs.getMax();
                restoreFaults(
                        hunk.inserted.concat(hunk.ends),
                        ended -> ended.firstSeq() <= lastSeq
                                && sourceSeqs.getMin() < ended.seq()
                                && !wasPending(ended.seq(), hunk, sourceSeqs.getMin()),
                        disputes);
            } else if (isUndo) {
                Edit insertion = new UndoneStep(window, hunk).findInsertion();
                long seq = insertion == null ? 0 : insertion.seq;
                restoreFaults(
                        seq == 0
                                ? IdList.EMPTY
                                : hunk.ends
                                        .concat(hunk.wordParts.subtract(hunk.ends))
                                        .subtract(edit.dismissed),
                        ended -> ended.firstSeq() < seq && seq <= ended.seq(),
                        disputes);
            }
        }
    }

    /**
     * Gives each character of the screen of {@code restore}, the head entry, the faults that version {@code seq} had at its index. A restore
     * may keep an equal character in the role of another.
     */
    void restoreVersionFaults(Edit restore, long seq, Disputes disputes) {
        if (seq < window.baseSeq || seq >= restore.seq || (runs.getRunCount() == 0 && disputes.isEmpty())) {
            return;
        }
        IdRope screen = window.getScreen(restore);
        IdList version = window.getVersion(seq).slice(0, Integer.MAX_VALUE);
        Map<IdList, Dispute> restored = new LinkedHashMap<>();
        for (IdMap<Dispute> source : List.of(runs, disputes.runs)) {
            int[] index = {0};
            source.visitRuns(version, (startId, endId, dispute) -> {
                IdList original = IdList.fromRun(startId, (int) (endId - startId));
                int start = index[0];
                index[0] += original.getLength();
                if (dispute == null || dispute.faults() == Dispute.NO_FAULT || dispute.firstSeq() > seq) {
                    return;
                }
                IdList ids = screen.slice(start, index[0]);
                if (source == disputes.runs) {
                    restored.put(ids.subtract(original), dispute);
                } else if (seq < dispute.seq()) {
                    restored.put(ids, dispute);
                }
            });
        }
        restored.forEach(
                (ids, dispute) -> disputes.addDispute(ids, dispute.faults(), dispute.isSeparator(), dispute.parties()));
    }

    /** Gives the copy of {@code repetition} the faults that its original had in version {@code seq}. */
    void restoreCopyFaults(Repetition repetition, long seq, Disputes disputes) {
        disputes.copyDisputes(runs, repetition, ended -> ended.firstSeq() <= seq && seq < ended.seq());
    }

    private void restoreFaults(IdList ids, Predicate<Dispute> isRestored, Disputes disputes) {
        Map<IdList, Dispute> restored = new LinkedHashMap<>();
        runs.visitRuns(ids, (startId, endId, ended) -> {
            if (ended != null && isRestored.test(ended)) {
                restored.put(IdList.fromRun(startId, (int) (endId - startId)), ended);
            }
        });
        if (restored.values().stream().anyMatch(ended -> ended.faults() != Dispute.NO_FAULT)) {
            restored.forEach(
                    (run, ended) -> disputes.addDispute(run, ended.faults(), ended.isSeparator(), ended.parties()));
        }
    }

    /** Returns whether the client of {@code hunk} had made entry {@code seq} before it deleted the returning text from version {@code screenSeq}. */
    private boolean wasPending(long seq, Hunk hunk, long screenSeq) {
        Edit entry = window.findEdit(seq);
        if (entry == null
                || entry.client != hunk.getEdit().client
                || entry.action == null
                || entry.action.screenSeq() > screenSeq) {
            return false;
        }
        for (; entry != null && entry.seq > screenSeq; entry = entry.previousOwnEdit) {
            window.work.addUnits(1);
            if (entry.action == null || entry.action.removed().overlaps(hunk.inserted)) {
                return false;
            }
        }
        return seq < hunk.getEdit().seq;
    }
}
