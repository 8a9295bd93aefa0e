package dev.lattice.conflict;

import static dev.lattice.conflict.Dispute.LOST_CHANGE;
import static dev.lattice.conflict.Dispute.NO_FAULT;

import dev.lattice.conflict.Touches.Collision;
import dev.lattice.conflict.Touches.Collisions;
import dev.lattice.ot.WordBoundaries;
import dev.lattice.protocol.content.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Decides what one hunk disputes: the changes that its collisions lose, the text that nobody wrote, and the passage around both. */
final class CollisionRules {
    /** So many deleted characters are taken to be more than whitespace. */
    private static final int MAX_WHITESPACE_LENGTH = 8;

    /** Two users who delete the same shorter text, or the same wording, are taken not to move it. */
    private static final int MIN_MOVE_LENGTH = 12;

    /** The keys after a colliding hunk that belong to its wording. */
    private static final int MAX_FOLLOWING_KEY_COUNT = 256;

    private static final int MAX_CHECKED_CLIENT_COUNT = 3;

    private static final Pattern CONTEXTUAL_CHARACTER = Pattern.compile("[\\d.,'’]");

    private final Window window;
    private final Disputes disputes;
    private final SuggestionRules suggestions;
    private final FormatRules formats;

    CollisionRules(Window window, Disputes disputes, SuggestionRules suggestions, FormatRules formats) {
        this.formats = formats;
        this.window = window;
        this.disputes = disputes;
        this.suggestions = suggestions;
    }

    /** Returns how far from its logged changes {@code hunk} may have disputed text without a fault. */
    int addDisputes(Hunk hunk, Collisions found, boolean isScreenKnown) {
        return disputes.runWithExemption(
                () -> suggestions.selectUnaffected(hunk, found), () -> checkHunk(hunk, found, isScreenKnown));
    }

    private int checkHunk(Hunk hunk, Collisions found, boolean isScreenKnown) {
        List<Party> allParties = List.of(hunk.toParty());
        List<Collision> adjacentRivals = new ArrayList<>();
        boolean losesOwnText = hunk.hasLostNeighbor;
        for (Collision collision : found.collisions()) {
            Hunk rival = collision.rival();
            if (rival.getEdit().seq <= hunk.action.seenSeq()) {
                // Only a repair has such rivals, for what they have written.
                continue;
            }
            List<Party> parties = List.of(allParties.get(0), rival.toParty());
            window.work.addUnits(10);
            disputes.addDispute(formats.selectEndangered(hunk, rival, collision.shared()), LOST_CHANGE, false, parties);
            if (!hunk.formatted.isEmpty() || !rival.formatted.isEmpty()) {
                boolean isFormat = !hunk.formatted.isEmpty();
                disputes.addDispute(
                        suggestions.selectUnreviewed(hunk, rival, collision.shared()), LOST_CHANGE, false, parties);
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
        if (hunk.screenChange != null && !hunk.getEdit().isRepair() && isCrowded(hunk, allParties)) {
            disputeEnds(hunk, allParties);
            return 0;
        }
        boolean isHead = hunk.getEdit().seq == window.getHeadSeq();
        boolean endsFaults = isHead && isScreenKnown && !UndeclaredMoves.mayBePaste(hunk);
        boolean hasFault = hunk.screenChange != null
                && new WrittenText(window, disputes, hunk, found)
                        .checkFragments(allParties, endsFaults, () -> suggestions.selectUndecided(hunk));
        if (isHead && hunk.getEdit().isTyping && continuesDisputedKey(hunk)) {
            disputes.addDispute(hunk.inserted, NO_FAULT, false, allParties);
        }
        if (adjacentRivals.isEmpty() || !(hasFault || losesOwnText || (isHead && adjoinsDispute(hunk)))) {
            return 0;
        }
        return extendPassage(hunk, adjacentRivals, allParties, isHead);
    }

    /** Among so many clients hardly any text is one author's, and a check costs ten times as much, so it is marked without one. */
    private boolean isCrowded(Hunk hunk, List<Party> parties) {
        return parties.size() > MAX_CHECKED_CLIENT_COUNT
                || disputes.runs.hasValue(
                        hunk.ends.concat(hunk.neighbors),
                        dispute -> dispute.parties().size() > MAX_CHECKED_CLIENT_COUNT
                                && (parties.size() > 1 || hunk.action.hasMissed(dispute.seq())));
    }

    /** Takes every fragment that {@code hunk} can have created for one that nobody wrote. */
    private void disputeEnds(Hunk hunk, List<Party> parties) {
        IdList textEnds =
                hunk.inserted.slice(0, 1).concat(hunk.inserted.slice(hunk.inserted.getLength() - 1, Integer.MAX_VALUE));
        IdList neighborEnds = hunk.ends.intersect(hunk.neighbors);
        // A later edit can rewrite a triple and leave its word. None rewrites the word of a space.
        IdList letters = selectLetters(textEnds.concat(neighborEnds), hunk.action.readableSeq());
        disputes.addDispute(letters, Dispute.UNWRITTEN_TRIPLE | Dispute.UNWRITTEN_WORD, false, parties);
        disputeText(
                hunk, textEnds.subtract(letters), neighborEnds.subtract(letters), Dispute.UNWRITTEN_TRIPLE, parties);
        disputes.addDispute(hunk.inserted.subtract(textEnds), NO_FAULT, false, parties);
        IdRope version = window.getVersion(hunk.getEdit().seq);
        for (Change change : hunk.loggedChanges) {
            // Around digits and inner punctuation, a change can join or split words that it does not adjoin.
            for (int index : new int[] {change.resultIndex(), change.getResultEndIndex()}) {
                IdList context =
                        version.slice(index - WordBoundaries.CONTEXT_LENGTH, index + WordBoundaries.CONTEXT_LENGTH);
                if (CONTEXTUAL_CHARACTER.matcher(window.readText(context, 0)).find()) {
                    disputes.addDispute(context, Dispute.UNWRITTEN_WORD, false, parties);
                }
            }
        }
    }

    private IdList selectLetters(IdList ids, long readableSeq) {
        var letters = new IdList.Builder();
        String text = window.readText(ids, readableSeq);
        int index = 0;
        for (long id : ids.toArray()) {
            char unit = text.charAt(index++);
            letters.addRun(id, unit == '\n' || HunkReader.isSeparator(unit) ? id : id + 1);
        }
        return letters.build();
    }

    /** Returns whether the inserted text of {@code hunk} replaces what {@code rival} has changed too. */
    private boolean disputeLostChanges(Hunk hunk, Hunk rival, IdList shared, List<Party> parties) {
        IdList removed = shared.intersect(hunk.removed).intersect(rival.removed);
        IdList reverted = shared.intersect(hunk.inserted)
                .intersect(rival.removed)
                .concat(shared.intersect(rival.inserted).intersect(hunk.removed));
        IdList accepted = hunk.getEdit().dismissed;
        IdList rivalAccepted = rival.getEdit().dismissed;
        if (accepted.overlaps(rival.removed) || rivalAccepted.overlaps(hunk.removed)) {
            disputes.addDispute(listChosen(hunk).concat(listChosen(rival)), LOST_CHANGE, false, parties);
        }
        boolean isEqualDeletion = !removed.isEmpty()
                && hunk.removed.equals(rival.removed)
                && (removed.getLength() < MIN_MOVE_LENGTH || disputes.runs.get(removed.getFirstId()) != null);
        disputes.addDispute(removed.concat(reverted), LOST_CHANGE, false, parties);
        if ((mayBeMove(hunk) || mayBeMove(rival))
                && hunk.inserted.isEmpty()
                && rival.inserted.isEmpty()
                && !isEqualDeletion) {
            disputeSuccessors(removed, parties);
        }
        for (Hunk number : List.of(hunk, rival)) {
            // Nobody chose this amount with that unit, although no triple spans both changes.
            Hunk unit = number == hunk ? rival : hunk;
            if (!unit.removed.isEmpty()
                    && !unit.inserted.isEmpty()
                    && !unit.getEdit().isTyping
                    && !number.hasReturned()
                    && number.numberContext.overlaps(unit.neighbors)) {
                IdList amount = number.inserted.concat(number.wordParts);
                // If the amount is deleted, the other change has retyped it, and is not its unit.
                if (!window.selectPresent(amount).isEmpty()) {
                    disputes.addDispute(amount.concat(unit.inserted), LOST_CHANGE, false, parties);
                }
            }
        }
        boolean isOverridden = !(hunk.inserted.isEmpty() && rival.inserted.isEmpty())
                && !removed.isEmpty()
                && (mayBeMove(hunk)
                        || mayBeMove(rival)
                        || removed.getLength() > MAX_WHITESPACE_LENGTH
                        || !window.readText(removed, hunk.action.readableSeq()).isBlank());
        if (isOverridden) {
            disputes.addDispute(rival.inserted, LOST_CHANGE, false, parties);
        }
        return isOverridden;
    }

    /** Returns the wording that the edit of {@code hunk} chooses or keeps, if any. */
    private static IdList listChosen(Hunk hunk) {
        Edit edit = hunk.getEdit();
        return edit.conflictId == Edit.NO_CHOICE ? edit.dismissed : edit.dismissed.concat(hunk.inserted);
    }

    /**
     * Disputes the text that lacks the format of {@code format} because of {@code other}.
     *
     * @param marksLines whether the later client does not repair line formats
     */
    private void disputeFormat(Hunk format, Hunk other, IdList shared, boolean marksLines, List<Party> parties) {
        IdList removed = shared.intersect(other.removed);
        disputes.addDispute(removed, LOST_CHANGE, false, parties);
        boolean isRejected = SuggestionRules.isSuggestion(format.format) && suggestions.changesOnlyInsertions(other);
        if (mayBeMove(other) && other.inserted.isEmpty() && !isRejected) {
            disputeSuccessors(removed, parties);
        }
        // A repair has deleted another user's copy of the text that it names as formatted.
        boolean deletesKeptCopy = format.getEdit().isRepair() && other.inserted.isEmpty();
        disputeLostDecision(
                other, deletesKeptCopy ? removed : suggestions.selectLostText(format, other, shared), parties);
        if (SuggestionRules.isSuggestion(format.format)) {
            return;
        }
        // A bookmark names its line, whichever of the line's text has it.
        boolean isBookmark =
                format.format.toMap().keySet().stream().allMatch(key -> key.startsWith(Layout.BOOKMARK_PREFIX));
        if (other.inserted.isEmpty() || other.hasFormat(format.format) || (isBookmark && removed.isEmpty())) {
            return;
        }
        boolean isInside =
                other.screenEnds.getLength() == 2 && format.action.formatted().containsAll(other.screenEnds);
        boolean extendsWord = other.wordParts.overlaps(shared);
        boolean splitsLine = marksLines && shared.overlaps(other.lineEnd);
        boolean revivesCell = format.hidesCell() && shared.overlaps(other.followingNewline);
        boolean lacksFormat = isInside || extendsWord || splitsLine || revivesCell || !removed.isEmpty();
        disputes.addDispute(
                lacksFormat ? other.inserted : shared.intersect(other.inserted), LOST_CHANGE, false, parties);
    }

    /** Disputes the text around {@code lost}, which {@code deletion} has removed. */
    private void disputeLostDecision(Hunk deletion, IdList lost, List<Party> parties) {
        if (!lost.isEmpty()) {
            IdList anchor = suggestions.findAnchor(listSuccessors(lost).getFirstId());
            disputeText(deletion, anchor, deletion.neighbors, LOST_CHANGE, parties);
        }
    }

    /** Returns whether {@code hunk} follows a key of its client whose dispute its author has not seen. */
    private boolean continuesDisputedKey(Hunk hunk) {
        long leftId = hunk.screenEnds.getFirstId();
        Dispute dispute = disputes.runs.get(leftId);
        Edit origin = dispute == null ? null : window.findEdit(Window.getOriginSeq(leftId));
        return dispute != null
                && origin != null
                && origin.client == hunk.getEdit().client
                // A window need not have an earlier entry, and the result must not depend on that.
                && origin.seq > hunk.action.seenSeq()
                && hunk.action.hasMissed(dispute.firstSeq());
    }

    private boolean adjoinsDispute(Hunk hunk) {
        int reach = hunk.neighbors.getLength() + 1;
        int end = hunk.loggedIndex + hunk.inserted.getLength();
        return hunk.loggedIndex >= 0
                && !Passages.listRuns(disputes, window.getHead(), hunk.loggedIndex - reach, end + reach)
                        .isEmpty();
    }

    /** Adds the text and the changed words of each hunk, so that the passage has every wording. A moved text is added only where it is hit. */
    private int extendPassage(Hunk hunk, List<Collision> collisions, List<Party> allParties, boolean isHead) {
        int reach = 0;
        boolean addsOwnText = false;
        Map<Hunk, List<Hunk>> keysByRival = listFollowingKeys(hunk, collisions);
        for (Collision collision : collisions) {
            Hunk rival = collision.rival();
            int keyLength = keysByRival.getOrDefault(rival, List.of()).stream()
                    .mapToInt(key -> key.inserted.getLength())
                    .sum();
            reach = Math.max(
                    reach,
                    rival.inserted.getLength()
                            + keyLength
                            + Math.min(rival.neighbors.getLength(), 2 * ConflictDetector.MAX_WORD_LENGTH));
            addsOwnText = addsOwnText
                    || !hunk.hasReturned()
                    || !collision.shared().subtract(hunk.inserted).isEmpty();
        }
        reach += Math.min(hunk.neighbors.getLength(), 2 * ConflictDetector.MAX_WORD_LENGTH) + 1;
        UnaryOperator<IdList> selectNear = UnaryOperator.identity();
        if (isHead && !hunk.loggedChanges.isEmpty()) {
            int end = hunk.loggedChanges.get(hunk.loggedChanges.size() - 1).getResultEndIndex();
            IdList nearby = window.getHead().slice(hunk.loggedChanges.get(0).resultIndex() - reach, end + reach);
            window.work.addUnits(nearby.getRunCount());
            selectNear = ids -> ids.intersect(nearby);
        }
        for (Collision collision : collisions) {
            Hunk rival = collision.rival();
            IdList text = collision.shared().subtract(rival.inserted).isEmpty() && rival.hasReturned()
                    ? collision.shared().intersect(hunk.wordParts)
                    : rival.inserted;

            List<Party> parties = List.of(allParties.get(0), rival.toParty());
            disputeText(rival, selectNear.apply(text), selectNear.apply(rival.wordParts), NO_FAULT, parties);
            for (Hunk key : keysByRival.getOrDefault(rival, List.of())) {
                disputes.addDispute(
                        selectNear.apply(key.inserted), NO_FAULT, false, List.of(allParties.get(0), key.toParty()));
            }
        }
        if (addsOwnText) {
            disputeText(hunk, hunk.inserted, selectNear.apply(hunk.wordParts), NO_FAULT, allParties);
        }
        return reach;
    }

    /** Returns the keys with which each rival has typed on, if those have no collision of their own. */
    private Map<Hunk, List<Hunk>> listFollowingKeys(Hunk hunk, List<Collision> collisions) {
        Map<Hunk, List<Hunk>> keysByRival = new HashMap<>();
        Set<Hunk> rivals = new HashSet<>();
        collisions.forEach(collision -> rivals.add(collision.rival()));
        for (Collision collision : collisions) {
            List<Hunk> keys = new ArrayList<>(0);
            Hunk key = collision.rival().findNextKey();
            for (;
                    key != null
                            && !rivals.contains(key)
                            && key.action.seenSeq() < hunk.getEdit().seq
                            && keys.size() < MAX_FOLLOWING_KEY_COUNT;
                    key = key.findNextKey()) {
                keys.add(key);
            }
            window.work.addUnits(keys.size());
            keysByRival.put(collision.rival(), keys);
        }
        return keysByRival;
    }

    /** Marks a hunk whose collisions are unknown. */
    void disputeHunk(Hunk hunk) {
        List<Party> parties = List.of(Party.fromUser(hunk.getEdit().client.user()));
        disputeText(hunk, hunk.inserted.concat(hunk.formatted), hunk.neighbors, LOST_CHANGE, parties);
        if (hunk.inserted.isEmpty() && window.selectPresent(hunk.neighbors).isEmpty()) {
            disputeSuccessors(hunk.removed, parties);
        }
    }

    /** Disputes what an unknown deletion or format may have lost to {@code hunk}. Its deleted text is marked only if that returns. */
    void disputeUncheckedText(Hunk hunk) {
        IdList returned = hunk.inserted.subtract(IdList.fromRun(
                Window.createId(hunk.getEdit().seq, 0),
                hunk.getEdit().insertedText.length()));
        disputes.addDispute(hunk.removed.concat(returned), LOST_CHANGE, false, List.of(hunk.toParty()));
    }

    private void disputeText(Hunk hunk, IdList text, IdList neighbors, int fault, List<Party> parties) {
        disputes.addDispute(text.concat(neighbors.subtract(hunk.separators)), fault, false, parties);
        disputes.addDispute(neighbors.intersect(hunk.separators), fault, true, parties);
    }

    /** Disputes the next present character after each of {@code ids} that is deleted. */
    private void disputeSuccessors(IdList ids, List<Party> parties) {
        disputes.addDispute(listSuccessors(ids), LOST_CHANGE, false, parties);
    }

    private IdList listSuccessors(IdList ids) {
        var successors = new IdList.Builder();
        window.removals.visitRuns(ids, (startId, endId, first) -> {
            long id = startId;
            for (Removal removal = first; removal != null && removal.isAbsent(); removal = window.removals.get(id)) {
                window.work.addUnits(1);
                id = removal.successorId();
            }
            successors.addRun(id, id + 1);
        });
        return successors.build();
    }

    private static boolean mayBeMove(Hunk hunk) {
        return hunk.action.isOpaque() && !hunk.removed.isEmpty();
    }
}
