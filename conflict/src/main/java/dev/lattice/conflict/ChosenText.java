package dev.lattice.conflict;

import static dev.lattice.conflict.Dispute.LOST_CHANGE;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * A chosen wording has new IDs, although it can repeat characters that were deleted at its position. This class disputes it if another
 * client concurrently deletes or formats such characters, or if they have returned since it was offered. It disputes those characters if they
 * return concurrently with the choice, or with a deletion of the wording.
 */
final class ChosenText {
    private final Window window;
    private final Disputes disputes;

    /** The last choice that has inserted text in place of a character, or directly before it. */
    private final IdMap<Hunk> choices;

    /** The last hunk that has deleted or formatted text before a character, after another entry had deleted it. */
    private final IdMap<Hunk> repeatedDeletions;

    /** The last hunk that has brought back text which was deleted before a character. */
    private final IdMap<Hunk> returns;

    ChosenText(Window window, Disputes disputes) {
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
        if (!(hunk.removed.isEmpty() && hunk.formatted.isEmpty())
                && edit.conflictId == Edit.NO_CHOICE
                && !edit.isRepair()
                && hunk.action.seenSeq() < edit.foreignSeq) {
            addDeletion(hunk, isChecked);
        }
    }

    /** Returns whether text that was deleted in {@code [start, end]} of the head has returned outside it after version {@code seq}. */
    boolean hasMovedText(int start, int end, long seq) {
        if (returns.getRunCount() == 0) {
            return false;
        }
        IdList passage = window.getHead().slice(start, end + 1);
        boolean[] hasMoved = {false};
        returns.visitRuns(
                passage,
                (startId, endId, paste) -> hasMoved[0] |= paste != null
                        && paste.getEdit().seq > seq
                        && !window.selectPresent(paste.inserted)
                                .subtract(passage)
                                .isEmpty());
        return hasMoved[0];
    }

    private void addChoice(Hunk choice, boolean isChecked) {
        // Keys that are still pending can stand between the wording and the character that followed the deletion.
        int index = choice.screenIndex + choice.inserted.getLength();
        long[] following = window.getScreen(choice.getEdit())
                .slice(index, index + ConflictDetector.MAX_WORD_LENGTH)
                .toArray();
        long nextId = Arrays.stream(following)
                .filter(id -> Window.getOriginSeq(id) <= choice.action.screenSeq())
                .findFirst()
                .orElse(choice.screenEnds.getLastId());
        IdList successors = choice.removed
                .concat(IdList.fromRun(choice.screenEnds.getLastId(), 1))
                .concat(IdList.fromRun(nextId, 1));
        choices.updateRuns(successors, (startId, endId, old) -> choice);
        repeatedDeletions.visitRuns(isChecked ? successors : IdList.EMPTY, (startId, endId, deletion) -> {
            if (deletion != null && hasMissed(choice, deletion.getEdit())) {
                addDispute(choice.inserted, choice, deletion);
            }
        });
        returns.visitRuns(isChecked ? successors : IdList.EMPTY, (startId, endId, paste) -> {
            if (paste != null && paste.getEdit().seq > choice.getEdit().marksSeq) {
                addDispute(choice.inserted, choice, paste);
            }
        });
    }

    private void addDeletion(Hunk deletion, boolean isChecked) {
        Set<Long> visitedIds = new HashSet<>();
        window.removals.visitRuns(deletion.removed.concat(deletion.formatted), (startId, endId, removal) -> {
            if (removal != null && removal.isAbsent() && removal.seq() < deletion.getEdit().seq) {
                visitSuccessors(removal, visitedIds, id -> {
                    repeatedDeletions.updateRuns(IdList.fromRun(id, 1), (start, end, old) -> deletion);
                    Hunk choice = isChecked ? choices.get(id) : null;
                    if (choice != null
                            && choice.getEdit().seq > removal.seq()
                            && hasMissed(deletion, choice.getEdit())) {
                        addDispute(choice.inserted, choice, deletion);
                    }
                });
            }
        });
    }

    private void addReturn(Hunk hunk, boolean isChecked) {
        Set<Long> visitedIds = new HashSet<>();
        Set<Hunk> laterChoices = new HashSet<>();
        window.removals.visitRuns(hunk.inserted, (startId, endId, removal) -> {
            if (removal != null) {
                visitSuccessors(removal, visitedIds, id -> {
                    returns.updateRuns(IdList.fromRun(id, 1), (start, end, old) -> hunk);
                    Hunk choice = isChecked ? choices.get(id) : null;
                    if (choice != null && choice.getEdit().seq > removal.seq() && laterChoices.add(choice)) {
                        if (hasMissed(hunk, choice.getEdit())) {
                            addDispute(hunk.inserted, choice, hunk);
                        }
                        checkDeletedWording(hunk, choice);
                    }
                });
            }
        });
    }

    private void checkDeletedWording(Hunk hunk, Hunk choice) {
        window.removals.visitRuns(choice.inserted, (startId, endId, removal) -> {
            Edit deletion = removal == null || !removal.isAbsent() ? null : window.getEdit(removal.seq());
            if (deletion != null && !deletion.isRepair() && hasMissed(hunk, deletion)) {
                List<Party> others = List.of(Party.fromUser(deletion.client.user()));
                disputes.addDispute(
                        hunk.inserted, LOST_CHANGE, false, Party.mergeParties(List.of(hunk.toParty()), others));
            }
        });
    }

    /** Visits the character that followed {@code first}, and then the successor of each such character that is deleted too. */
    private void visitSuccessors(Removal first, Set<Long> visitedIds, LongConsumer visitor) {
        visitSuccessors(first.successorId(), visitedIds, visitor);
        visitSuccessors(first.firstSuccessorId(), visitedIds, visitor);
    }

    private void visitSuccessors(long firstId, Set<Long> visitedIds, LongConsumer visitor) {
        for (long id = firstId; visitedIds.add(id); ) {
            window.work.addUnits(1);
            visitor.accept(id);
            Removal next = window.removals.get(id);
            id = next != null && next.isAbsent() ? next.successorId() : id;
        }
    }

    private static boolean hasMissed(Hunk hunk, Edit other) {
        return other.client != hunk.getEdit().client && other.seq > hunk.action.seenSeq();
    }

    private void addDispute(IdList ids, Hunk choice, Hunk rival) {
        disputes.addDispute(ids, LOST_CHANGE, false, List.of(choice.toParty(), rival.toParty()));
    }
}
