package dev.lattice.conflict;

import static dev.lattice.conflict.Dispute.LOST_CHANGE;
import static dev.lattice.conflict.Dispute.NO_FAULT;

import dev.lattice.conflict.Passages.DisputedRun;
import dev.lattice.conflict.Touches.Collision;
import dev.lattice.conflict.Touches.Collisions;
import java.util.ArrayList;
import java.util.List;

/** Decides what one hunk disputes: the changes that its collisions lose, the text that nobody wrote, and the passage around both. */
final class CollisionRules {
    /** So many deleted characters are taken to be more than whitespace. */
    private static final int MAX_WHITESPACE_LENGTH = 8;

    private final Window window;
    private final Disputes disputes;

    CollisionRules(Window window, Disputes disputes) {
        this.window = window;
        this.disputes = disputes;
    }

    /** Returns how far from its logged changes {@code hunk} may have disputed text without a fault. */
    int addDisputes(Hunk hunk, Collisions found, boolean isScreenKnown) {
        List<Party> allParties = List.of(hunk.toParty());
        List<Collision> adjacentRivals = new ArrayList<>();
        boolean losesOwnText = hunk.hasLostNeighbor;
        for (Collision collision : hunk.getEdit().isRepair() ? List.<Collision>of() : found.collisions()) {
            Hunk rival = collision.rival();
            List<Party> parties = List.of(allParties.get(0), rival.toParty());
            window.work.addUnits(10);
            if (!hunk.formatted.isEmpty() || !rival.formatted.isEmpty()) {
                boolean isFormat = !hunk.formatted.isEmpty();
                disputeFormat(
                        isFormat ? hunk : rival,
                        isFormat ? rival : hunk,
                        collision.shared(),
                        hunk.action.isOpaque(),
                        parties);
                continue;
            }
            IdList shared = collision.shared().subtract(hunk.lineEnd).subtract(rival.lineEnd);
            if (!shared.isEmpty() || !hunk.newlines.isEmpty() || !rival.newlines.isEmpty()) {
                allParties = Party.mergeParties(allParties, parties);
                losesOwnText |= disputeLostChanges(hunk, rival, collision.shared(), parties);
                adjacentRivals.add(collision);
            }
        }
        if (losesOwnText) {
            disputes.addDispute(hunk.inserted, LOST_CHANGE, false, allParties);
        }
        boolean isHead = hunk.getEdit().seq == window.getHeadSeq();
        boolean hasFault = hunk.screenChange != null
                && new WrittenText(window, disputes, hunk, found).checkFragments(allParties, isHead && isScreenKnown);
        if (adjacentRivals.isEmpty() || !(hasFault || (isHead && adjoinsFault(hunk)))) {
            return 0;
        }
        return extendPassage(hunk, adjacentRivals, allParties, isHead);
    }

    /** Returns whether the inserted text of {@code hunk} replaces what {@code rival} has changed too. */
    private boolean disputeLostChanges(Hunk hunk, Hunk rival, IdList shared, List<Party> parties) {
        IdList removed = shared.intersect(hunk.removed).intersect(rival.removed);
        // A user who cuts in one tab and pastes in another needs no time to see the cut.
        boolean isOwnMove =
                hunk.getEdit().client.user().equals(rival.getEdit().client.user())
                        && rival.removed.containsAll(hunk.inserted);
        IdList reverted = (isOwnMove
                        ? IdList.EMPTY
                        : shared.intersect(hunk.inserted).intersect(rival.removed))
                .concat(shared.intersect(rival.inserted).intersect(hunk.removed));
        IdList accepted = hunk.getEdit().dismissed;
        IdList rivalAccepted = rival.getEdit().dismissed;
        if (!accepted.intersect(rival.removed).isEmpty()
                || !rivalAccepted.intersect(hunk.removed).isEmpty()) {
            disputes.addDispute(accepted.concat(rivalAccepted), LOST_CHANGE, false, parties);
        }
        disputes.addDispute(removed.concat(reverted), LOST_CHANGE, false, parties);
        if ((mayBeMove(hunk) || mayBeMove(rival)) && hunk.inserted.isEmpty() && rival.inserted.isEmpty()) {
            disputeSuccessors(removed, parties);
        }
        boolean isOverridden = removed.getLength() > MAX_WHITESPACE_LENGTH
                || !window.readText(removed, hunk.action.readableSeq()).isBlank();
        if (isOverridden) {
            disputes.addDispute(rival.inserted, LOST_CHANGE, false, parties);
        }
        return isOverridden;
    }

    /**
     * Disputes the text that lacks the format of {@code format} because of {@code other}.
     *
     * @param marksLines whether the later client does not repair line formats
     */
    private void disputeFormat(Hunk format, Hunk other, IdList shared, boolean marksLines, List<Party> parties) {
        IdList removed = shared.intersect(other.removed);
        disputes.addDispute(removed, LOST_CHANGE, false, parties);
        if (mayBeMove(other) && other.inserted.isEmpty()) {
            disputeSuccessors(removed, parties);
        }
        if (other.inserted.isEmpty() || other.hasFormat(format.format)) {
            return;
        }
        boolean isInside = other.screenEnds.getLength() == 2 && format.formatted.containsAll(other.screenEnds);
        boolean splitsLine = marksLines && !shared.intersect(other.lineEnd).isEmpty();
        boolean lacksFormat = isInside || splitsLine || !removed.isEmpty();
        disputes.addDispute(
                lacksFormat ? other.inserted : shared.intersect(other.inserted), LOST_CHANGE, false, parties);
    }

    private boolean adjoinsFault(Hunk hunk) {
        int reach = hunk.neighbors.getLength() + 1;
        int end = hunk.loggedIndex + hunk.inserted.getLength();
        return hunk.loggedIndex >= 0
                && Passages.listRuns(disputes, window.getHead(), hunk.loggedIndex - reach, end + reach).stream()
                        .map(DisputedRun::dispute)
                        .anyMatch(dispute -> dispute.faults() != NO_FAULT);
    }

    /** Adds the text and the changed words of each hunk, so that the passage has every wording. A moved text is added only where it is hit. */
    private int extendPassage(Hunk hunk, List<Collision> collisions, List<Party> allParties, boolean isHead) {
        int reach = 0;
        boolean addsOwnText = false;
        for (Collision collision : collisions) {
            Hunk rival = collision.rival();
            reach = Math.max(
                    reach,
                    rival.inserted.getLength()
                            + Math.min(rival.neighbors.getLength(), 2 * ConflictDetector.MAX_WORD_LENGTH));
            addsOwnText = addsOwnText
                    || !hunk.hasReturned()
                    || !collision.shared().subtract(hunk.inserted).isEmpty();
        }
        reach += Math.min(hunk.neighbors.getLength(), 2 * ConflictDetector.MAX_WORD_LENGTH) + 1;
        IdList nearby = IdList.EMPTY;
        if (isHead && !hunk.loggedChanges.isEmpty()) {
            int end = hunk.loggedChanges.get(hunk.loggedChanges.size() - 1).getResultEndIndex();
            nearby = window.getHead().slice(hunk.loggedChanges.get(0).resultIndex() - reach, end + reach);
            window.work.addUnits(nearby.getRunCount());
        }
        for (Collision collision : collisions) {
            Hunk rival = collision.rival();
            IdList text = collision.shared().subtract(rival.inserted).isEmpty() && rival.hasReturned()
                    ? collision.shared().subtract(hunk.separators)
                    : rival.inserted;
            IdList neighbors = Touches.isHiddenFrom(rival, hunk.action) ? IdList.EMPTY : rival.wordParts;
            List<Party> parties = List.of(allParties.get(0), rival.toParty());
            disputeText(
                    rival,
                    isHead ? text.intersect(nearby) : text,
                    isHead ? neighbors.intersect(nearby) : neighbors,
                    NO_FAULT,
                    parties);
        }
        if (addsOwnText) {
            disputeText(
                    hunk,
                    hunk.inserted,
                    isHead ? hunk.wordParts.intersect(nearby) : hunk.wordParts,
                    NO_FAULT,
                    allParties);
        }
        return reach;
    }

    /** Marks a hunk whose collisions are unknown. */
    void disputeHunk(Hunk hunk) {
        List<Party> parties = List.of(Party.fromUser(hunk.getEdit().client.user()));
        disputeText(hunk, hunk.inserted.concat(hunk.formatted), hunk.neighbors, LOST_CHANGE, parties);
        if (hunk.inserted.isEmpty() && window.selectPresent(hunk.neighbors).isEmpty()) {
            disputeSuccessors(hunk.removed, parties);
        }
    }

    private void disputeText(Hunk hunk, IdList text, IdList neighbors, int fault, List<Party> parties) {
        disputes.addDispute(text.concat(neighbors.subtract(hunk.separators)), fault, false, parties);
        disputes.addDispute(neighbors.intersect(hunk.separators), fault, true, parties);
    }

    /** Disputes the next present character after each of {@code ids} that is deleted. */
    private void disputeSuccessors(IdList ids, List<Party> parties) {
        var successors = new IdList.Builder();
        window.removals.visitRuns(ids, (startId, endId, first) -> {
            long id = startId;
            for (Removal removal = first; removal != null && removal.isAbsent(); removal = window.removals.get(id)) {
                window.work.addUnits(1);
                id = removal.successorId();
            }
            successors.addRun(id, id + 1);
        });
        disputes.addDispute(successors.build(), LOST_CHANGE, false, parties);
    }

    private static boolean mayBeMove(Hunk hunk) {
        return hunk.action.isOpaque() && !hunk.removed.isEmpty();
    }
}
