package dev.lattice.conflict;

import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.Source;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Returning text regains the faults that it had in the log. This class disputes the junctions in it that the log may never have had. */
record SourceJunctions(Window window, Disputes disputes) {
    private static final int FAULTS = Dispute.UNWRITTEN_TRIPLE | Dispute.UNWRITTEN_WORD;

    /** {@code action} is that of the head entry. */
    void addDisputes(Action action, List<Source> sources) {
        disputeGaps(action, sources);
        for (Hunk hunk : sources.isEmpty() ? List.<Hunk>of() : action.edit().getHunks()) {
            Set<Edit> cuts = new LinkedHashSet<>();
            window.removals.visitRuns(hunk.inserted, (startId, endId, removal) -> {
                if (removal != null && removal.seq() < action.edit().seq) {
                    cuts.add(window.getEdit(removal.seq()));
                }
            });
            for (Edit cut : cuts) {
                if (!window.isOverBudget()
                        && cut.client.user().equals(action.edit().client.user())) {
                    disputeUnloggedScreen(hunk, cut);
                }
            }
        }
    }

    /**
     * A screen on which pending edits have met later entries is neither a version nor any author's text. Disputes the ends of each run that
     * {@code hunk} brings back, if {@code cut} has deleted it from such a screen, and the log differed there.
     */
    private void disputeUnloggedScreen(Hunk hunk, Edit cut) {
        if (!hasRebasedEdit(cut)) {
            return;
        }
        for (Hunk deletion : cut.getHunks()) {
            window.work.addUnits(1 + deletion.removed.getRunCount() + hunk.inserted.getRunCount());
            IdList returned = hunk.inserted.intersect(deletion.removed);
            if (deletion.ends.equals(deletion.screenEnds)
                    && !window.removals.hasValue(returned, removal -> removal.seq() < cut.seq)) {
                continue;
            }
            var runEnds = new IdList.Builder();
            for (int run = 0; run < returned.getRunCount(); run++) {
                long startId = returned.getRunStart(run);
                long endId = returned.getRunEnd(run);
                runEnds.addRun(startId, startId + 1).addRun(Math.max(startId + 1, endId - 1), endId);
            }
            disputes.addDispute(runEnds.build(), FAULTS, false, List.of(hunk.toParty()));
        }
    }

    /** Returns whether the screen of {@code edit} had a pending edit that was made on an earlier version. */
    private boolean hasRebasedEdit(Edit edit) {
        long screenSeq = edit.action == null ? edit.seq : edit.action.screenSeq();
        for (Edit pending = edit.previousOwnEdit;
                pending != null && pending.seq > screenSeq;
                pending = pending.previousOwnEdit) {
            window.work.addUnits(1);
            if (pending.action != null && pending.action.screenSeq() < screenSeq) {
                return true;
            }
        }
        return false;
    }

    /** Disputes where two sources meet because another client has concurrently deleted the text between them. */
    private void disputeGaps(Action action, List<Source> sources) {
        Edit edit = action.edit();
        for (int index = 1; index < sources.size() && !window.isOverBudget(); index++) {
            Address left = sources.get(index - 1).address();
            Address right = sources.get(index).address();
            int offset = sources.get(index).insertOffset();
            int gapStart = left.index() + left.length();
            if (left.seq() != right.seq()
                    || left.clientSeq() != right.clientSeq()
                    || gapStart >= right.index()
                    || sources.get(index - 1).insertOffset() + left.length() != offset
                    || offset < 1
                    || offset >= edit.inserted.getLength()) {
                continue;
            }
            IdList junction = edit.inserted.slice(offset - 1, offset + 1);
            window.work.addUnits(edit.inserted.getRunCount() / 16);
            Hunk hunk = edit.findInsertion(junction.getFirstId(), window.work);
            IdList gap = hunk == null || hunk != edit.findInsertion(junction.getLastId(), window.work)
                    ? null
                    : window.resolveAddress(
                            new Address(
                                    left.seq(), left.clientSeq(), left.clientId(), gapStart, right.index() - gapStart),
                            edit.client);
            window.removals.visitRuns(gap == null ? IdList.EMPTY : gap, (startId, endId, removal) -> {
                Edit deletion = removal == null ? null : window.getEdit(removal.seq());
                if (hunk != null
                        && deletion != null
                        && deletion.client != edit.client
                        && deletion.seq > action.seenSeq()) {
                    disputes.addDispute(
                            junction, FAULTS, false, List.of(hunk.toParty(), Party.fromUser(deletion.client.user())));
                }
            });
        }
    }
}
