package dev.lattice.conflict;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** For each character, the hunks that have touched it. */
final class Touches {
    /** A hunk meets at most this many concurrent hunks at one character. */
    private static final int MAX_RIVAL_COUNT = 64;

    /** A concurrent hunk of another client, and the characters that both touch. */
    record Collision(Hunk rival, IdList shared) {}

    /** @param isComplete false if older concurrent hunks were left out */
    record Collisions(List<Collision> collisions, boolean isComplete) {}

    /**
     * @param seq the head when it was added
     * @param isEnd whether the character is only one of {@link Hunk#ends}
     * @param foreign the next older touch of another client
     */
    private record Touch(
            Hunk hunk,
            long seq,
            boolean isEnd,
            @Nullable Touch older,
            @Nullable Touch foreign) {}

    private final Window window;
    private final IdMap<Touch> newestTouches;
    private long touchCount;

    Touches(Window window) {
        this.window = window;
        newestTouches = new IdMap<>(window.work);
    }

    long getTouchCount() {
        return touchCount;
    }

    void addHunk(Hunk hunk, IdList touched) {
        addTouches(hunk, touched, false);
        addTouches(hunk, hunk.ends.subtract(hunk.neighbors).subtract(hunk.newlines), true);
    }

    private void addTouches(Hunk hunk, IdList ids, boolean isEnd) {
        newestTouches.updateRuns(ids, (startId, endId, older) -> {
            boolean isOwn = older != null && older.hunk.getEdit().client == hunk.getEdit().client;
            touchCount++;
            return new Touch(hunk, window.getHeadSeq(), isEnd, older, older != null && isOwn ? older.foreign : older);
        });
    }

    /** Returns the collisions of {@code hunk} at {@code touched}, in the order of the log. */
    Collisions findCollisions(Hunk hunk, IdList touched) {
        Action action = hunk.action;
        Map<Hunk, IdList.Builder> sharedByRival = new LinkedHashMap<>();
        boolean[] isComplete = {true};
        newestTouches.visitRuns(touched, (startId, endId, newest) -> {
            int count = 0;
            for (Touch touch = newest; touch != null && touch.seq > action.seenSeq(); ) {
                Hunk rival = touch.hunk;
                if (rival.getEdit().client == action.edit().client) {
                    touch = touch.foreign;
                    continue;
                }
                window.work.addUnits(1);
                if (rival.getEdit().seq > action.seenSeq() && action.edit().seq > rival.action.seenSeq()) {
                    IdList shared = selectShared(action, touch, IdList.fromRun(startId, (int) (endId - startId)));
                    if (!shared.isEmpty()) {
                        sharedByRival
                                .computeIfAbsent(rival, key -> new IdList.Builder())
                                .addAll(shared);
                        if (++count > MAX_RIVAL_COUNT) {
                            isComplete[0] = false;
                            break;
                        }
                    }
                }
                touch = touch.older;
            }
        });
        List<Collision> collisions = new ArrayList<>(sharedByRival.size());
        sharedByRival.forEach((rival, shared) -> collisions.add(new Collision(rival, shared.build())));
        collisions.sort(Comparator.comparingLong(collision -> collision.rival.getEdit().seq));
        return new Collisions(collisions, isComplete[0]);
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
        IdList ids = rival.ends;
        for (IdList text : List.of(rival.removed, rival.inserted)) {
            if (!text.isEmpty()) {
                ids = ids.concat(IdList.fromRun(text.getFirstId(), 1)).concat(IdList.fromRun(text.getLastId(), 1));
            }
        }
        return !window.selectHidden(ids, readableSeq).isEmpty();
    }
}
