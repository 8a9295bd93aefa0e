package dev.lattice.conflict;

import dev.lattice.protocol.Declaration.Source;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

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

    /** Disputes the text that the head entry, {@code edit}, brings back from {@code sources}, and the characters beside it. */
    void restoreFaults(Edit edit, List<Source> sources, Disputes disputes) {
        if (sources.isEmpty() || runs.getRunCount() == 0) {
            return;
        }
        LongSummaryStatistics sourceSeqs =
                sources.stream().mapToLong(source -> source.address().seq()).summaryStatistics();
        for (Hunk hunk : edit.getHunks()) {
            Map<IdList, Dispute> restored = new LinkedHashMap<>();
            runs.visitRuns(
                    hunk.hasReturned() ? hunk.inserted.concat(hunk.ends) : IdList.EMPTY, (startId, endId, ended) -> {
                        if (ended != null
                                && ended.firstSeq() <= sourceSeqs.getMax()
                                && sourceSeqs.getMin() < ended.seq()
                                && !wasPending(ended.seq(), edit, sourceSeqs.getMin())) {
                            restored.put(IdList.fromRun(startId, (int) (endId - startId)), ended);
                        }
                    });
            if (restored.values().stream().anyMatch(ended -> ended.faults() != Dispute.NO_FAULT)) {
                restored.forEach(
                        (ids, ended) -> disputes.addDispute(ids, ended.faults(), ended.isSeparator(), ended.parties()));
            }
        }
    }

    /** Returns whether the client of {@code edit} had made entry {@code seq} by the time that it displayed version {@code screenSeq}. */
    private boolean wasPending(long seq, Edit edit, long screenSeq) {
        Edit entry = window.findEdit(seq);
        return entry != null
                && entry.client == edit.client
                && entry.action != null
                && entry.action.screenSeq() <= screenSeq;
    }
}
