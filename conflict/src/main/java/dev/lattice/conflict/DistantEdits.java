package dev.lattice.conflict;

import dev.lattice.conflict.RecentRanges.Entries;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edits that are far from every concurrent one. Around such an edit, its author's screen equals the log. Its hunks are read
 * and added to the {@link Touches} only once a later edit comes near it. See journal/distant-edits.md.
 */
final class DistantEdits {
    private static final int MIN_RANGE_COUNT = 32;
    private static final int MAX_RANGE_COUNT = 2048;

    /** A typist's caret jumps about this often within the time for which its keys count as unseen. */
    private static final int RANGES_PER_CLIENT = 3;

    private final Window window;
    private final Touches touches;
    private final RecentRanges<Client> ranges;

    /** In the order of the log. Some may have been added since. */
    private final ArrayDeque<Edit> deferredEdits = new ArrayDeque<>();

    /** The last entry in which text has returned. */
    private long lastReturnSeq;

    DistantEdits(Window window, Touches touches) {
        this.window = window;
        this.touches = touches;
        ranges = new RecentRanges<>(window.baseSeq);
    }

    /** {@code edit} is the head, names no other characters, and has the shape that its author gave it. */
    boolean isDistant(Edit edit, long screenSeq, long seenSeq) {
        // The screen of a later edit is derived from the logged forms of the pending ones, which must be exact.
        Edit previous = edit.previousOwnEdit;
        return (previous == null || previous.isDistant || previous.seq <= screenSeq)
                && !ranges.hasNearChange(edit.client, seenSeq, edit.delta);
    }

    void deferEdit(Edit edit) {
        edit.isDeferred = true;
        deferredEdits.add(edit);
    }

    /** Adds the deferred edits with which {@code edit} can collide. It is the head, and touches only the words at its changes. */
    void addNearEdits(Edit edit, long screenSeq, long seenSeq) {
        if (!ranges.hasEntriesAfter(seenSeq) || lastReturnSeq > screenSeq) {
            // The neighbors on its screen may have moved anywhere.
            addEditsAfter(seenSeq);
            return;
        }
        while (!deferredEdits.isEmpty() && !deferredEdits.getLast().isDeferred) {
            deferredEdits.removeLast();
        }
        if (deferredEdits.isEmpty() || deferredEdits.getLast().seq <= seenSeq) {
            return;
        }
        var edits = new ArrayDeque<Edit>();
        for (Entries<Client> near : ranges.listNearEntries(edit.client, seenSeq, edit.delta)) {
            long minSeq = Math.max(near.firstSeq(), seenSeq + 1);
            for (Edit other = findDeferredEdit(window.getEdit(near.lastSeq()));
                    other != null && other.seq >= minSeq;
                    other = findDeferredEdit(other.previousOwnEdit)) {
                edits.addFirst(other);
            }
            edits.forEach(this::addTouches);
            edits.clear();
        }
    }

    /** Returns the last deferred edit of the client of {@code edit} through that one. */
    private static @Nullable Edit findDeferredEdit(@Nullable Edit edit) {
        Edit found = edit;
        while (found != null && !found.isDeferred) {
            found = found.earlierDeferredEdit;
        }
        if (edit != null && found != edit) {
            edit.earlierDeferredEdit = found;
        }
        return found;
    }

    void addEditsAfter(long seq) {
        var edits = new ArrayDeque<Edit>();
        while (!deferredEdits.isEmpty() && deferredEdits.getLast().seq > seq) {
            edits.addFirst(deferredEdits.removeLast());
        }
        edits.forEach(this::addTouches);
    }

    private void addTouches(Edit edit) {
        if (edit.isDeferred) {
            edit.isDeferred = false;
            edit.getHunks().forEach(hunk -> touches.addHunk(hunk, hunk.listTouched()));
        }
    }

    /** Records the head. {@code isLocal} is false if it has reached characters that are present at another position. */
    void addEntry(Edit edit, boolean isLocal) {
        edit.earlierDeferredEdit = findDeferredEdit(edit.previousOwnEdit);
        if (isLocal && (edit.isDistant || !touchesMovedText(edit))) {
            int maxCount = Math.min(MAX_RANGE_COUNT, MIN_RANGE_COUNT + RANGES_PER_CLIENT * window.getClientCount());
            ranges.addEntry(edit.client, edit.seq, edit.delta, maxCount);
        } else {
            ranges.addUnknownEntry(edit.seq);
        }
    }

    /** Records that text has returned in the head. */
    void addReturn() {
        lastReturnSeq = window.getHeadSeq();
    }

    private boolean touchesMovedText(Edit edit) {
        long seenSeq = edit.action == null ? 0 : edit.action.seenSeq();
        boolean[] isMoved = {false};
        for (Hunk hunk : lastReturnSeq > seenSeq ? edit.getHunks() : List.<Hunk>of()) {
            window.removals.visitRuns(
                    hunk.listTouched().concat(hunk.ends).subtract(hunk.inserted),
                    (startId, endId, removal) -> isMoved[0] |=
                            removal != null && removal.returnEdit() != null && removal.returnEdit().seq > seenSeq);
        }
        return isMoved[0];
    }
}
