package dev.lattice.conflict;

import static dev.lattice.conflict.Dispute.LOST_CHANGE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A chosen wording has new IDs, although it can repeat characters that were deleted at its position. This class gives it {@link IdLinks} to
 * such characters once they return, or are deleted or formatted late. It disputes the later copy if both can be present without its user's knowledge.
 */
final class ChosenText {
    /** Inserts and moves can have separated a wording by this much from the character that followed its deleted text. */
    private static final int MAX_DISTANCE = 64;

    /** The hunks at a character, newest first. */
    private record HunkList(Hunk hunk, @Nullable HunkList older) {}

    private final Window window;
    private final Disputes disputes;
    private final IdLinks links;

    /** The choices that have inserted text in place of a character, or near it. */
    private final IdMap<HunkList> choices;

    /** The hunks that have deleted or formatted text before a character, after another entry had deleted it. */
    private final IdMap<HunkList> repeatedDeletions;

    /** The hunks that have brought back text which was deleted before a character. */
    private final IdMap<HunkList> returns;

    ChosenText(Window window, Disputes disputes, IdLinks links) {
        this.links = links;
        this.window = window;
        this.disputes = disputes;
        choices = new IdMap<>(window.work);
        returns = new IdMap<>(window.work);
        repeatedDeletions = new IdMap<>(window.work);
    }

    /** Records {@code hunk}, and adds its disputes if it {@code isChecked}. */
    void addHunk(Hunk hunk, boolean isChecked) {
        Edit edit = hunk.getEdit();
        if (hunk.hasReturned()) {
            addReturn(hunk, isChecked);
        } else if (edit.conflictId != Edit.NO_CHOICE && !hunk.inserted.isEmpty()) {
            addChoice(hunk, isChecked);
        }
        if (!hunk.listChanged().isEmpty() && !edit.isRepair() && hunk.action.seenSeq() < edit.foreignSeq) {
            addDeletion(hunk);
        }
        if (isChecked) {
            links.checkHunk(hunk);
        }
    }

    /** Returns whether text that was deleted in {@code [start, end]} of the head has returned outside it after version {@code seq}. */
    boolean hasMovedText(int start, int end, long seq) {
        if (returns.getRunCount() == 0) {
            return false;
        }
        IdList passage = window.getHead().slice(start, end + 1);
        return listHunks(returns, passage, seq).stream()
                .anyMatch(paste ->
                        !window.selectPresent(paste.inserted).subtract(passage).isEmpty());
    }

    private void addChoice(Hunk choice, boolean isChecked) {
        IdRope screen = window.getScreen(choice.getEdit());
        int end = choice.screenIndex + choice.inserted.getLength();
        IdList passage = choice.removed.concat(sliceThroughSaved(screen, end, choice));
        // Any HTTP edit may be a choice, but most that name no conflict are none.
        IdList nearby = choice.getEdit().conflictId == 0
                ? passage
                : choice.removed
                        .concat(screen.slice(choice.screenIndex - MAX_DISTANCE, choice.screenIndex))
                        .concat(screen.slice(end, end + MAX_DISTANCE));
        addToLists(choices, nearby, choice);
        for (Hunk deletion : listHunks(repeatedDeletions, nearby, choice.action.seenSeq())) {
            if (hasMissed(choice, deletion.getEdit())) {
                links.addLink(choice.inserted, deletion.listChanged());
            }
        }
        Edit edit = choice.getEdit();
        if (isChecked
                && disputes.runs.hasValue(
                        choice.removed,
                        dispute -> (dispute.faults() & LOST_CHANGE) != 0
                                && edit.marksSeq < dispute.seq()
                                && dispute.seq() < edit.seq)) {
            // The wording may repeat characters whose dispute its user has not seen.
            addDispute(choice.inserted, choice, choice);
        }
        // A move that the user has seen matters only if it took text from the passage.
        Set<Hunk> pastes = listHunks(returns, passage, edit.marksSeq);
        listHunks(returns, nearby, choice.action.seenSeq()).stream()
                .filter(paste -> hasMissed(choice, paste.getEdit()))
                .forEach(pastes::add);
        for (Hunk paste : pastes) {
            links.addLink(choice.inserted, paste.inserted);
            addDispute(isChecked ? choice.inserted : IdList.EMPTY, choice, paste);
        }
    }

    /** Returns the text from {@code index} through its first saved character. Pending keys can precede that. */
    private static IdList sliceThroughSaved(IdRope screen, int index, Hunk choice) {
        IdList following = screen.slice(index, index + MAX_DISTANCE);
        long[] ids = following.toArray();
        int pendingCount = 0;
        while (pendingCount < ids.length && Window.getOriginSeq(ids[pendingCount]) > choice.action.screenSeq()) {
            pendingCount++;
        }
        return following.slice(0, pendingCount + 1);
    }

    private void addDeletion(Hunk deletion) {
        List<Removal> earlier = listRemovals(deletion.listChanged());
        // Two choices that delete the same characters collide there, and may be equal.
        earlier.removeIf(removal -> !removal.isAbsent()
                || removal.seq() >= deletion.getEdit().seq
                || (deletion.getEdit().conflictId != Edit.NO_CHOICE
                        && window.getEdit(removal.seq()).conflictId != Edit.NO_CHOICE));
        Set<Hunk> laterChoices = new LinkedHashSet<>();
        visitSuccessors(earlier, (removal, successor) -> {
            addToLists(repeatedDeletions, successor, deletion);
            laterChoices.addAll(listHunks(choices, successor, Math.max(removal.seq(), deletion.action.seenSeq())));
        });
        for (Hunk choice : laterChoices) {
            if (hasMissed(deletion, choice.getEdit())) {
                links.addLink(choice.inserted, deletion.listChanged());
            }
        }
    }

    private void addReturn(Hunk hunk, boolean isChecked) {
        Set<Hunk> laterChoices = new LinkedHashSet<>();
        visitSuccessors(listRemovals(hunk.inserted), (removal, successor) -> {
            addToLists(returns, successor, hunk);
            // The choice itself can have deleted the text.
            laterChoices.addAll(listHunks(choices, successor, Math.min(removal.seq() - 1, hunk.action.seenSeq())));
        });
        for (Hunk choice : laterChoices) {
            links.addLink(choice.inserted, hunk.inserted);
            if (isChecked && hasMissed(hunk, choice.getEdit())) {
                addDispute(hunk.inserted, choice, hunk);
            }
        }
    }

    /** Returns the last deletions of {@code ids}, oldest first. */
    private List<Removal> listRemovals(IdList ids) {
        List<Removal> removals = new ArrayList<>();
        window.removals.visitRuns(ids, (startId, endId, removal) -> {
            if (removal != null) {
                removals.add(removal);
            }
        });
        removals.sort(Comparator.comparingLong(Removal::seq));
        return removals;
    }

    /**
     * Visits the character that followed each of {@code removals}, and then the successor of each such character that is deleted too. Each
     * is visited once, with the first removal that leads to it.
     */
    private void visitSuccessors(List<Removal> removals, BiConsumer<Removal, IdList> visitor) {
        Set<Long> visitedIds = new HashSet<>();
        for (Removal removal : removals) {
            for (long firstId : new long[] {removal.successorId(), removal.firstSuccessorId()}) {
                for (long id = firstId; visitedIds.add(id); ) {
                    window.work.addUnits(1);
                    visitor.accept(removal, IdList.fromRun(id, 1));
                    Removal next = window.removals.get(id);
                    id = next != null && next.isAbsent() ? next.successorId() : id;
                }
            }
        }
    }

    private static void addToLists(IdMap<HunkList> lists, IdList ids, Hunk hunk) {
        lists.updateRuns(ids, (startId, endId, older) -> new HunkList(hunk, older));
    }

    /** Returns the hunks that {@code lists} has at {@code ids}, of entries after {@code seq}. */
    private Set<Hunk> listHunks(IdMap<HunkList> lists, IdList ids, long seq) {
        Set<Hunk> hunks = new LinkedHashSet<>();
        lists.visitRuns(ids, (startId, endId, newest) -> {
            for (HunkList list = newest; list != null && list.hunk.getEdit().seq > seq; list = list.older) {
                window.work.addUnits(1);
                hunks.add(list.hunk);
            }
        });
        return hunks;
    }

    private static boolean hasMissed(Hunk hunk, Edit other) {
        return other.client != hunk.getEdit().client && other.seq > hunk.action.seenSeq();
    }

    private void addDispute(IdList ids, Hunk choice, Hunk rival) {
        disputes.addDispute(ids, LOST_CHANGE, false, List.of(choice.toParty(), rival.toParty()));
    }
}
