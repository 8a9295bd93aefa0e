package dev.lattice.conflict;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** For each character, the hunks that have touched it. */
final class Touches {
    /** A hunk meets at most this many concurrent hunks at one character. */
    private static final int MAX_RIVAL_COUNT = 64;

    /** A concurrent hunk of another client, and the characters that both touch. */
    record Collision(Hunk rival, IdList shared) {}

    /**
     * @param unseenDeletions concurrent hunks beside it whose deletion of text that its author knew is already on its screen
     * @param isComplete false if older concurrent hunks were left out
     */
    record Collisions(List<Collision> collisions, List<Hunk> unseenDeletions, boolean isComplete) {
        /** Leaves out the collisions with {@code rivals}, except where they or {@code hunk} insert what the other deletes. */
        Collisions withoutRivals(Set<Hunk> rivals, Hunk hunk) {
            if (rivals.isEmpty()) {
                return this;
            }
            List<Collision> remaining = collisions.stream()
                    .map(collision -> rivals.contains(collision.rival)
                            ? new Collision(
                                    collision.rival,
                                    collision
                                            .shared
                                            .intersect(hunk.inserted)
                                            .concat(collision
                                                    .shared
                                                    .intersect(hunk.removed)
                                                    .intersect(collision.rival.inserted)))
                            : collision)
                    .filter(collision -> !collision.shared.isEmpty())
                    .toList();
            return new Collisions(remaining, unseenDeletions, isComplete);
        }
    }

    /**
     * @param seq the head when it was added
     * @param isEnd whether the character is only one of {@link Hunk#ends}
     * @param foreign the next older touch of another client
     */
    private record Touch(
            Hunk hunk,
            Client client,
            long seq,
            boolean isEnd,
            @Nullable Touch older,
            @Nullable Touch foreign) {}

    private final Window window;
    private final IdMap<Touch> newestTouches;
    private long touchCount;
    private long touchedRunCount;

    Touches(Window window) {
        this.window = window;
        newestTouches = new IdMap<>(window.work);
    }

    long getTouchCount() {
        return touchCount;
    }

    /** Returns the runs of IDs that the added hunks hold. */
    long getTouchedRunCount() {
        return touchedRunCount;
    }

    void addHunk(Hunk hunk, IdList touched) {
        touchedRunCount += touched.getRunCount();
        addTouches(hunk, touched, false);
        addTouches(hunk, hunk.ends.subtract(hunk.neighbors).subtract(hunk.newlines), true);
    }

    private void addTouches(Hunk hunk, IdList ids, boolean isEnd) {
        Client client = hunk.getEdit().client;
        Touch[] last = {null};
        newestTouches.updateRuns(ids, (startId, endId, older) -> {
            // The characters of a word mostly have the same older touch, and then share the new one.
            if (last[0] == null || last[0].older != older) {
                touchCount++;
                Touch foreign = older != null && older.client == client ? older.foreign : older;
                last[0] = new Touch(hunk, client, window.getHeadSeq(), isEnd, older, foreign);
            }
            return last[0];
        });
    }

    /** Returns the collisions of {@code hunk} at {@code touched}, in the order of the log. */
    Collisions findCollisions(Hunk hunk, IdList touched) {
        Action action = hunk.action;
        Map<Hunk, IdList.Builder> sharedByRival = new LinkedHashMap<>();
        Set<Hunk> unseenDeletions = new LinkedHashSet<>();
        boolean[] isComplete = {true};
        // A repair has seen everything, and needs to know what the hunks beside it wrote.
        long seenSeq = action.edit().isRepair() ? 0 : action.seenSeq();
        newestTouches.visitRuns(touched, (startId, endId, newest) -> {
            int count = 0;
            IdList ids = newest == null ? IdList.EMPTY : IdList.fromRun(startId, (int) (endId - startId));
            for (Touch touch = newest; touch != null && touch.seq > seenSeq; ) {
                Hunk rival = touch.hunk;
                if (touch.client == action.edit().client) {
                    touch = touch.foreign;
                    continue;
                }
                window.work.addUnits(1);
                if (rival.getEdit().seq > seenSeq && action.edit().seq > rival.action.seenSeq()) {
                    if (unseenDeletions.size() < MAX_RIVAL_COUNT && isUnseenDeletion(rival, action)) {
                        unseenDeletions.add(rival);
                    }
                    IdList shared = selectShared(action, touch, ids);
                    if (!shared.isEmpty()) {
                        sharedByRival
                                .computeIfAbsent(rival, key -> new IdList.Builder())
                                .addAll(shared);
                        if (++count > MAX_RIVAL_COUNT) {
                            // A plain insert loses no change, and its fragments are checked anyway.
                            isComplete[0] = action.edit().isRepair()
                                    || action.edit().isTyping
                                    || (hunk.removed.isEmpty() && hunk.formatted.isEmpty() && !hunk.hasReturned());
                            break;
                        }
                    }
                }
                touch = touch.older;
            }
        });
        addCellCollisions(hunk, seenSeq, sharedByRival);
        sharedByRival.keySet().removeIf(rival -> isOwnCut(rival, hunk));
        unseenDeletions.removeIf(rival -> isOwnCut(rival, hunk));
        List<Collision> collisions = new ArrayList<>(sharedByRival.size());
        sharedByRival.forEach((rival, shared) -> collisions.add(
                new Collision(isHiddenFrom(rival, action) ? redactRival(rival, action) : rival, shared.build())));
        collisions.sort(Comparator.comparingLong(collision -> collision.rival.getEdit().seq));
        return new Collisions(collisions, List.copyOf(unseenDeletions), isComplete[0]);
    }

    /** Text does not touch the newline after it, unless a concurrent hunk hides the cell that this newline ends. */
    private void addCellCollisions(Hunk hunk, long seenSeq, Map<Hunk, IdList.Builder> sharedByRival) {
        boolean hidesCell = hunk.hidesCell();
        newestTouches.visitRuns(hidesCell ? hunk.formatted : hunk.followingNewline, (startId, endId, newest) -> {
            Touch touch = newest;
            for (int count = 0; touch != null && touch.seq > seenSeq && count < MAX_RIVAL_COUNT; count++) {
                Hunk rival = touch.hunk;
                boolean isOwn = touch.client == hunk.getEdit().client;
                Hunk format = hidesCell ? hunk : rival;
                IdList newline = (hidesCell ? rival : hunk).followingNewline;
                if (!isOwn
                        && format.hidesCell()
                        && format.formatted.overlaps(newline)
                        && rival.getEdit().seq > seenSeq
                        && hunk.getEdit().seq > rival.action.seenSeq()) {
                    sharedByRival
                            .computeIfAbsent(rival, key -> new IdList.Builder())
                            .addAll(newline);
                }
                touch = isOwn ? touch.foreign : touch.older;
            }
        });
    }

    /** A user who cuts in one tab and pastes in another needs no time to see the cut. */
    private boolean isOwnCut(Hunk rival, Hunk hunk) {
        return hunk.hasReturned()
                && !ActionReader.isRestore(hunk.getEdit())
                && rival.getEdit().client.user().equals(hunk.getEdit().client.user())
                && rival.removed.containsAll(hunk.inserted)
                && !isDeletedByOwnClient(hunk);
    }

    /** Returns whether the client of {@code hunk} has itself deleted the returning text since its source version. */
    private boolean isDeletedByOwnClient(Hunk hunk) {
        long sourceSeq = hunk.getEdit().sourceSeq;
        for (Edit edit = hunk.getEdit(); edit != null && edit.seq > sourceSeq; edit = edit.previousOwnEdit) {
            window.work.addUnits(1);
            if (edit.action != null && edit.action.removed().overlaps(hunk.inserted)) {
                return true;
            }
        }
        return false;
    }

    private Hunk redactRival(Hunk rival, Action action) {
        Hunk redacted = rival.redactNeighbors();
        if (!rival.lineEnd.isEmpty() && !hasHiddenText(rival, action.readableSeq())) {
            redacted.lineEnd = rival.lineEnd.intersect(rival.ends);
        }
        return redacted;
    }

    private boolean isUnseenDeletion(Hunk rival, Action action) {
        long seq = rival.getEdit().seq;
        return seq > action.seenSeq()
                && seq <= action.screenSeq()
                && !rival.removed.isEmpty()
                && !rival.getEdit().isTyping
                && !isHiddenFrom(rival, action)
                && !isReverted(rival);
    }

    /** Returns whether the text that {@code deletion} removed is back at its position, and has not merely moved. */
    private boolean isReverted(Hunk deletion) {
        long id = deletion.removed.getFirstId();
        if (!window.isPresent(id)) {
            return false;
        }
        Hunk insertion = window.findInsertion(id);
        // If its neighbors were deleted before that, it returns beside others.
        return insertion == null
                || Arrays.stream(deletion.screenEnds.toArray())
                        .mapToObj(window.removals::get)
                        .anyMatch(removal -> removal != null
                                && removal.seq() > deletion.action.seenSeq()
                                && removal.seq() <= insertion.getEdit().seq)
                || insertion.screenEnds.slice(0, 1).equals(deletion.screenEnds.slice(0, 1))
                || insertion.screenEnds.slice(1, 2).equals(deletion.screenEnds.slice(1, 2));
    }

    /** Returns whether the neighbors of {@code rival} may depend on text that the author of {@code action} may not read. */
    static boolean isHiddenFrom(Hunk rival, Action action) {
        return rival.action.screenSeq() < action.readableSeq();
    }

    /** Of a hidden rival, only what it changes and its ends count, since those depend on positions alone. */
    private IdList selectShared(Action action, Touch touch, IdList ids) {
        Hunk rival = touch.hunk;
        if (!isHiddenFrom(rival, action)) {
            return touch.isEnd ? IdList.EMPTY : ids;
        }
        IdList ends = ids.intersect(rival.ends);
        boolean hasHiddenText = !ends.isEmpty() && hasHiddenText(rival, action.readableSeq());
        IdList changed = ids.intersect(rival.removed)
                .concat(ids.intersect(rival.formatted))
                .concat(ids.intersect(rival.inserted));
        return touch.isEnd && !hasHiddenText ? changed : changed.concat(ends);
    }

    private boolean hasHiddenText(Hunk rival, long readableSeq) {
        return !rival.action.removed().isEmpty()
                || !window.selectHidden(rival.ends.concat(rival.inserted), readableSeq)
                        .isEmpty();
    }
}
