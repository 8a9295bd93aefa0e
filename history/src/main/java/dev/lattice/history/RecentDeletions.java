package dev.lattice.history;

import dev.lattice.ot.Schema;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The latest deletions, which their authors may bring back by an undo or a paste. */
final class RecentDeletions {
    /** A shorter insert is a keystroke, or a few that were sent together, and not a paste. */
    static final int MIN_PASTE_LENGTH = 4;

    /** Shorter text, such as {@code not}, equals a deletion at another position by chance, so it is its inserter's. */
    static final int MIN_MOVE_LENGTH = 12;

    private static final int MAX_COUNT = 50_000;
    private static final int MAX_COUNT_PER_POSITION = 1000;

    private record Position(int author, long anchor) {}

    private record Text(int author, String text) {}

    private final ArrayDeque<Deletion> deletions = new ArrayDeque<>();

    /** Each has the latest first. */
    private final Map<Position, ArrayDeque<Deletion>> deletionsByPosition = new HashMap<>();

    private final Map<Text, Deletion> deletionsByText = new HashMap<>();
    private final Int2ObjectHashMap<Deletion> lastDeletions = new Int2ObjectHashMap<>();
    private final UndoCandidates undoCandidates;
    private final CostMeter meter;
    private int totalLength;
    private long totalBytes;

    RecentDeletions(RecentChanges recentChanges, CostMeter meter) {
        this.meter = meter;
        undoCandidates = new UndoCandidates(recentChanges, meter);
    }

    void addDeletion(Deletion deletion, int baseIndex) {
        long addedBytes = deletion.estimateBytes();
        // The other half of the memory is for the spans and the versions.
        while (!deletions.isEmpty()
                && (deletions.size() >= MAX_COUNT
                        || totalLength + deletion.text.length() > Schema.MAX_DOCUMENT_LENGTH
                        || totalBytes + addedBytes > meter.getMaxBytes() / 2)) {
            evictOldestDeletion();
        }
        meter.addBytes(addedBytes);
        totalBytes += addedBytes;
        deletions.addLast(deletion);
        undoCandidates.addDeletion(deletion, baseIndex);
        totalLength += deletion.text.length();
        ArrayDeque<Deletion> neighbours =
                deletionsByPosition.computeIfAbsent(getPosition(deletion), position -> new ArrayDeque<>(1));
        neighbours.addFirst(deletion);
        if (neighbours.size() > MAX_COUNT_PER_POSITION) {
            neighbours.removeLast();
        }
        if (deletion.text.length() >= MIN_PASTE_LENGTH) {
            deletionsByText.put(new Text(deletion.author, deletion.text), deletion);
        }
        if (deletion.text.length() >= MIN_MOVE_LENGTH) {
            lastDeletions.put(deletion.author, deletion);
        }
    }

    private void evictOldestDeletion() {
        Deletion oldest = deletions.removeFirst();
        long releasedBytes = oldest.estimateBytes();
        totalLength -= oldest.text.length();
        totalBytes -= releasedBytes;
        removeDeletion(oldest);
        meter.releaseBytes(releasedBytes);
    }

    long getByteCount() {
        return totalBytes;
    }

    /** Removes and returns, in document order, the deletions that an insertion of {@code text} at {@code anchor} undoes. */
    List<Deletion> takeUndone(int author, long anchor, int baseIndex, String text) {
        for (Deletion candidate : undoCandidates.findDeletions(author, baseIndex, text)) {
            List<Deletion> undone = takeSequence(candidate, text);
            if (!undone.isEmpty()) {
                return undone;
            }
        }
        Deletion first = findDeletion(author, anchor, deletion -> matchesText(deletion, text, 0));
        return first == null ? List.of() : takeSequence(first, text);
    }

    /** Removes and returns consecutive deletions of all of {@code text} from the position of {@code first}, if there are any. */
    private List<Deletion> takeSequence(Deletion first, String text) {
        List<Deletion> undone = matchesText(first, text, 0) ? findBackspaces(first, text) : List.of();
        if (undone.isEmpty()) {
            undone = findForwardDeletions(first.author, first.anchor, text);
        }
        undone.forEach(this::removeDeletion);
        return undone;
    }

    /** Returns the deletion of exactly {@code text}, once. An undo can still bring it back to its position. */
    @Nullable
    Deletion takeCut(int author, String text) {
        return deletionsByText.remove(new Text(author, text));
    }

    /** Returns the deletion of which a paste at {@code anchor} may be a revision: the latest there, or else anywhere. */
    @Nullable
    Deletion findRevised(int author, long anchor) {
        Deletion replaced = findDeletion(author, anchor, deletion -> true);
        return replaced == null || replaced.isCompared ? lastDeletions.get(author) : replaced;
    }

    /** Each deletion is at the end of the one before it. */
    private List<Deletion> findBackspaces(Deletion first, String text) {
        List<Deletion> found = new ArrayList<>(List.of(first));
        long position = first.getEndAnchor();
        for (int start = first.text.length(); start < text.length(); ) {
            int index = start;
            Deletion next = findDeletion(first.author, position, deletion -> matchesText(deletion, text, index));
            if (next == null) {
                return List.of();
            }
            found.add(next);
            position = next.getEndAnchor();
            start += next.text.length();
        }
        return found;
    }

    /** All deletions are consecutive at one position, and the latest is the end of the text. */
    private List<Deletion> findForwardDeletions(int author, long anchor, String text) {
        List<Deletion> found = new ArrayList<>();
        int end = text.length();
        for (Deletion deletion : listDeletions(author, anchor)) {
            if (!matchesText(deletion, text, end - deletion.text.length())) {
                break;
            }
            found.add(deletion);
            end -= deletion.text.length();
        }
        Collections.reverse(found);
        return end == 0 ? found : List.of();
    }

    private boolean matchesText(Deletion deletion, String text, int index) {
        meter.addScanCost(Math.min(deletion.text.length(), text.length()));
        return text.startsWith(deletion.text, index);
    }

    private @Nullable Deletion findDeletion(int author, long anchor, Predicate<Deletion> predicate) {
        for (Deletion deletion : listDeletions(author, anchor)) {
            if (predicate.test(deletion)) {
                return deletion;
            }
        }
        return null;
    }

    private Iterable<Deletion> listDeletions(int author, long anchor) {
        ArrayDeque<Deletion> neighbours = deletionsByPosition.get(new Position(author, anchor));
        return neighbours == null ? List.of() : neighbours;
    }

    private void removeDeletion(Deletion deletion) {
        deletionsByPosition.computeIfPresent(getPosition(deletion), (position, neighbours) -> {
            neighbours.removeLastOccurrence(deletion);
            return neighbours.isEmpty() ? null : neighbours;
        });
        deletionsByText.remove(new Text(deletion.author, deletion.text), deletion);
        lastDeletions.remove(deletion.author, deletion);
        undoCandidates.removeDeletion(deletion);
    }

    private static Position getPosition(Deletion deletion) {
        return new Position(deletion.author, deletion.anchor);
    }
}
