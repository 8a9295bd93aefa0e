package dev.lattice.conflict;

import dev.lattice.conflict.ActionReader.DeclaredAction;
import dev.lattice.conflict.Passages.DisputedRun;
import dev.lattice.protocol.Declaration.Dismissal;
import dev.lattice.protocol.Declaration.Range;
import dev.lattice.protocol.RestoreClientId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Ends the disputes that the head entry accepts, and the passages that it leaves without a fault. */
final class Dismissals {
    /** Such a passage stays marked, so that one key reads a bounded number of runs. */
    private static final int MAX_FAULTLESS_RUN_COUNT = 512;

    private static final int FIRST_RADIUS = 8;

    /** Further dismissals of one edit are ignored. */
    private static final long MAX_WORK_UNITS = 2_000_000;

    private final Window window;
    private final Disputes disputes;
    private final SuggestionRules suggestions;

    Dismissals(Window window, Disputes disputes, SuggestionRules suggestions) {
        this.suggestions = suggestions;
        this.window = window;
        this.disputes = disputes;
    }

    /** Notes what the head entry accepts, and ends those disputes if it {@code isChecked}. */
    void applyDismissals(DeclaredAction declared, List<Dismissal> dismissals, boolean isChecked) {
        Action action = declared.action();
        if (isChecked && !disputes.isEmpty()) {
            applyImpliedDismissals(declared);
        }
        if (dismissals.isEmpty()) {
            redoChoice(action);
        }
        List<Passage> passages = null;
        IdList unaccepted =
                dismissals.isEmpty() ? IdList.EMPTY : action.removed().concat(listDivergentText(declared));
        long maxUnitCount = window.work.getUnitCount() + MAX_WORK_UNITS;
        for (Dismissal dismissal : dismissals) {
            if (window.work.getUnitCount() > maxUnitCount) {
                break;
            }
            IdList ids = IdList.EMPTY;
            Range range = dismissal.range();
            if (range.length() > 0 && declared.isKnown()) {
                ids = Passages.widenToSeparators(
                        window, disputes, declared.screen(), range.index(), range.index() + range.length());
            } else if (range.length() == 0 && dismissal.conflictId() != 0) {
                IdRope version = window.getVersion(window.getHeadSeq() - 1);
                passages =
                        passages == null ? new Passages(window, disputes, version, Map.of()).listPassages() : passages;
                window.work.addUnits(passages.size() / 16);
                for (Passage passage : passages) {
                    ids = passage.id() == dismissal.conflictId()
                            ? version.slice(passage.outerStart(), passage.outerEnd())
                            : ids;
                }
            }
            long marksSeq = Math.min(dismissal.marksSeq(), window.getHeadSeq() - 1);
            window.work.addUnits(ids.getRunCount());
            // A choice accepts its result, and not the version that its user read.
            long endSeq = action.changes().isEmpty() ? marksSeq : window.getHeadSeq();
            disputes.removeDisputes(ids.subtract(unaccepted), endSeq, dispute -> dispute.seq() <= marksSeq);
            if (dismissals.size() == 1) {
                action.edit().dismissed = declared.screen()
                        .slice(range.index(), range.index() + range.length())
                        .subtract(action.removed());
            }
        }
    }

    /** Returns the text around each change whose neighbor another user has deleted, or has separated from it. */
    private IdList listDivergentText(DeclaredAction declared) {
        var words = new IdList.Builder();
        for (Hunk hunk : declared.hunks()) {
            Change change = hunk.screenChange;
            if (change != null
                    && !(hunk.newlines.isEmpty()
                            && hunk.ends.equals(hunk.screenEnds)
                            && window.selectPresent(hunk.screenEnds).equals(hunk.screenEnds))) {
                words.addAll(declared.screen()
                        .slice(
                                change.index() - ConflictDetector.MAX_WORD_LENGTH,
                                change.getEndIndex() + ConflictDetector.MAX_WORD_LENGTH));
            }
        }
        return words.build();
    }

    /** An edit that exactly reverts its client's undo of a choice is that choice again, even if the client has no wordings. */
    void redoChoice(Action action) {
        Edit edit = action.edit();
        Removal removal = action.removed().isEmpty()
                ? null
                : window.removals.get(action.removed().getFirstId());
        Edit undo = removal == null ? null : removal.earlierReturnEdit();
        Edit choice = undo == null ? null : undo.undoneChoice;
        if (undo != null
                && choice != null
                && undo.client == edit.client
                && undo.action != null
                && undo.inserted.equals(action.removed())
                && undo.action.removed().equals(edit.inserted)) {
            edit.conflictId = choice.conflictId;
            edit.dismissed = choice.dismissed;
            // It ends only what the undo has opened again.
            disputes.removeDisputes(
                    choice.dismissed,
                    window.getHeadSeq(),
                    dispute -> dispute.firstSeq() == undo.seq && dispute.seq() == undo.seq);
        }
    }

    /** Disputes again what {@code choice} accepted, if disputed text that it deleted has {@code returned}. */
    void revertDismissals(Edit choice, IdList returned) {
        List<Party> parties = new ArrayList<>();
        disputes.runs.visitRuns(
                returned, (startId, endId, dispute) -> parties.addAll(dispute == null ? List.of() : dispute.parties()));
        if (!parties.isEmpty() && !choice.dismissed.isEmpty()) {
            disputes.addDispute(choice.dismissed, Dispute.LOST_CHANGE, false, Party.mergeParties(List.of(), parties));
        } else {
            reopenPassage(returned, choice.seq);
        }
    }

    /** Disputes again what a choice accepted, if it only inserted and {@code undo} deletes that text. */
    void revertInsertedChoice(Hunk undo) {
        Edit choice = new UndoneStep(window, undo).findInsertion();
        if (choice != null && choice.action != null && choice.action.removed().isEmpty()) {
            disputes.addDispute(choice.dismissed, Dispute.LOST_CHANGE, false, List.of(undo.toParty()));
        }
    }

    /** Gives a fault to the {@code returned} text that version {@code seq} marked, if its passage had one only beside it. */
    private void reopenPassage(IdList returned, long seq) {
        var marked = new IdList.Builder();
        int[] faults = {Dispute.NO_FAULT};
        disputes.runs.visitRuns(returned, (startId, endId, dispute) -> {
            if (dispute != null && dispute.firstSeq() <= seq) {
                faults[0] |= dispute.faults();
                marked.addRun(startId, dispute.isSeparator() ? startId : endId);
            }
        });
        if (faults[0] == Dispute.NO_FAULT) {
            disputes.addDispute(marked.build(), Dispute.LOST_CHANGE, false, List.of());
        }
    }

    private void applyImpliedDismissals(DeclaredAction declared) {
        Action action = declared.action();
        for (Hunk hunk : declared.hunks()) {
            // Otherwise the spaces in and around a retyped passage would keep its mark.
            IdList separators =
                    hunk.removed.isEmpty() || action.edit().isRepair() || suggestions.changesOnlyInsertions(hunk)
                            ? IdList.EMPTY
                            : window.selectPresent(hunk.separators);
            disputes.runs.visitRuns(separators, (startId, endId, dispute) -> {
                IdList ids = IdList.fromRun(startId, (int) (endId - startId));
                if (dispute != null
                        && dispute.seq() <= action.seenSeq()
                        && (dispute.isSeparator() || window.readText(ids, 0).isBlank())) {
                    disputes.removeFault(ids, Dispute.LOST_CHANGE, any -> true);
                }
            });
        }
        RestoreClientId.parseClientId(action.edit().client.clientId()).ifPresent(restore -> {
            disputes.removeDisputes(
                    window.getScreen(action.edit())
                            .slice(0, Integer.MAX_VALUE)
                            .subtract(listDivergentText(declared))
                            .subtract(disputes.endedFaults.listMarked(restore.seq())),
                    window.getHeadSeq(),
                    dispute -> dispute.isCausedAfter(restore.seq()) && dispute.seq() <= action.screenSeq());
            declared.hunks().forEach(hunk -> reopenPassage(hunk.inserted, restore.seq()));
        });
    }

    /** Ends each series of adjacent disputed characters within {@code reach} of {@code changes} in which none has a fault. */
    void removeFaultless(List<Change> changes, int reach) {
        int checkedEnd = 0;
        for (Change change : disputes.isEmpty() ? List.<Change>of() : changes) {
            int start = Math.max(checkedEnd, change.resultIndex() - Math.max(reach, FIRST_RADIUS));
            int end = change.getResultEndIndex() + Math.max(reach, FIRST_RADIUS);
            List<DisputedRun> runs =
                    change.isFormat() ? List.of() : Passages.listRuns(disputes, window.getHead(), start, end);
            for (int first = 0, next = 1; first < runs.size(); first = next++) {
                int faults = runs.get(first).dispute().faults();
                for (;
                        next < runs.size()
                                && runs.get(next).index() == runs.get(next - 1).getEnd();
                        next++) {
                    faults |= runs.get(next).dispute().faults();
                }
                int seriesStart = faults == Dispute.NO_FAULT
                        ? findFaultlessEnd(runs.get(first).index(), -1)
                        : -1;
                int seriesEnd = seriesStart < 0
                        ? -1
                        : findFaultlessEnd(runs.get(next - 1).getEnd(), 1);
                if (seriesEnd >= 0) {
                    disputes.removeDisputes(
                            window.getHead().slice(seriesStart, seriesEnd), window.getHeadSeq(), dispute -> true);
                }
            }
            checkedEnd = change.isFormat() ? checkedEnd : end;
        }
    }

    /** Returns where the disputed characters from {@code index} end in the direction of {@code step}, or -1 if one has a fault. */
    private int findFaultlessEnd(int index, int step) {
        int end = index;
        for (int radius = FIRST_RADIUS, runCount = 0; runCount < MAX_FAULTLESS_RUN_COUNT; radius *= 2) {
            int limit = end + step * radius;
            List<DisputedRun> runs =
                    Passages.listRuns(disputes, window.getHead(), Math.min(end, limit), Math.max(end, limit));
            for (int count = 0; count < runs.size(); count++, runCount++) {
                DisputedRun run = runs.get(step > 0 ? count : runs.size() - 1 - count);
                if ((step > 0 ? run.index() : run.getEnd()) != end) {
                    return end;
                }
                if (run.dispute().faults() != Dispute.NO_FAULT) {
                    return -1;
                }
                end += step * run.length();
            }
            if (end != limit) {
                return end;
            }
        }
        return -1;
    }
}
