package dev.lattice.conflict;

import dev.lattice.ot.Delta;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/**
 * The ranges around the latest changes of each client {@code C}, in a document's last version. They show in one pass over two arrays
 * that most edits cannot collide. A doubtful answer is always true.
 */
public final class RecentRanges<C> {
    /** A change touches a word on each side, so two that share a character are at most this far apart. */
    public static final int NEAR_DISTANCE = 2 * ConflictDetector.MAX_WORD_LENGTH + 2;

    /** Bounds a range's growth while its client types on. */
    private static final int MAX_JOINED_LENGTH = 3 * NEAR_DISTANCE;

    /** The entries of one client in a range, and perhaps others of that client between them. */
    record Entries<C>(C client, long firstSeq, long lastSeq) {}

    private final List<Entries<C>> entries = new ArrayList<>(1);

    /** Each range includes {@link #NEAR_DISTANCE} characters on both sides of its changes. */
    private int[] starts = new int[1];

    private int[] ends = new int[1];

    /** Those of {@link #entries}, so that a pass over them follows no pointer. */
    private long[] lastSeqs = new long[1];

    private int[] clientHashes = new int[1];

    /** The entries through this one may have touched any character. */
    private long unknownSeq;

    public RecentRanges(long headSeq) {
        unknownSeq = headSeq;
    }

    /**
     * Returns whether {@code delta} touches only the words at its changes, given that no concurrent entry has shortened it. A line format
     * also meets a line break anywhere in its line.
     *
     * @param readText returns a range of the result of {@code delta}
     */
    public static boolean isLocal(Delta delta, BiFunction<Integer, Integer, String> readText) {
        int start = delta.getStartIndex();
        int end = delta.getBaseLength() + delta.getLengthChange();
        return delta.getFormattedLength() == 0
                || (end - start <= MAX_JOINED_LENGTH
                        && readText.apply(start, end).indexOf('\n') < 0);
    }

    /** Returns whether another client's entry after {@code seenSeq} may touch a character that the next entry, {@code delta}, touches. */
    public boolean hasNearChange(C client, long seenSeq, Delta delta) {
        if (!hasEntriesAfter(seenSeq)) {
            return true;
        }
        for (ChangeSpan span : ChangeSpan.listSpans(delta)) {
            if (findNearRange(client, seenSeq, span, 0) >= 0) {
                return true;
            }
        }
        return false;
    }

    boolean hasEntriesAfter(long seq) {
        return seq >= unknownSeq;
    }

    /** Returns the entries that {@link #hasNearChange} has found, if this {@link #hasEntriesAfter} {@code seenSeq}. */
    List<Entries<C>> listNearEntries(C client, long seenSeq, Delta delta) {
        List<Entries<C>> near = new ArrayList<>(0);
        for (ChangeSpan span : ChangeSpan.listSpans(delta)) {
            for (int index = findNearRange(client, seenSeq, span, 0);
                    index >= 0;
                    index = findNearRange(client, seenSeq, span, index + 1)) {
                near.add(entries.get(index));
            }
        }
        return near;
    }

    private int findNearRange(C client, long seenSeq, ChangeSpan span, int firstIndex) {
        int start = span.start();
        int end = span.baseEnd();
        for (int index = firstIndex, count = entries.size(); index < count; index++) {
            if (intersects(index, start, end)
                    && lastSeqs[index] > seenSeq
                    && !entries.get(index).client.equals(client)) {
                return index;
            }
        }
        return -1;
    }

    /** Adds an entry that may have touched any character. */
    public void addUnknownEntry(long seq) {
        unknownSeq = seq;
        entries.clear();
    }

    /** Adds an entry that touches only the words at the changes of {@code delta}. Beyond {@code maxCount} ranges, it replaces the oldest. */
    public void addEntry(C client, long seq, Delta delta, int maxCount) {
        if (delta.isEmpty()) {
            return;
        }
        for (ChangeSpan span : ChangeSpan.listSpans(delta)) {
            addSpan(client, seq, span, maxCount);
        }
    }

    private void addSpan(C client, long seq, ChangeSpan span, int maxCount) {
        int start = span.start();
        int baseEnd = span.baseEnd();
        int lengthChange = span.lengthChange();
        int end = baseEnd + lengthChange;
        int joinedIndex = -1;
        int clientHash = client.hashCode();
        for (int index = 0, count = entries.size(); index < count; index++) {
            if (!intersects(index, start, baseEnd)) {
                int shift = ((baseEnd - starts[index]) >> 31) & lengthChange;
                starts[index] += shift;
                ends[index] += shift;
                continue;
            }
            // The range covers all of the span, which is cheaper than a transformation.
            starts[index] = Math.min(starts[index], start);
            ends[index] = Math.max(ends[index], baseEnd) + lengthChange;
            if (clientHashes[index] == clientHash
                    && ends[index] - starts[index] <= MAX_JOINED_LENGTH
                    && entries.get(index).client.equals(client)) {
                joinedIndex = index;
            }
        }
        int index = joinedIndex >= 0 ? joinedIndex : allocateRange(new Entries<>(client, seq, seq), maxCount);
        entries.set(index, new Entries<>(client, entries.get(index).firstSeq, seq));
        lastSeqs[index] = seq;
        clientHashes[index] = clientHash;
        starts[index] = Math.min(joinedIndex < 0 ? start : starts[index], start - NEAR_DISTANCE);
        ends[index] = Math.max(joinedIndex < 0 ? end : ends[index], end + NEAR_DISTANCE);
    }

    /** One test of two sign bits, because either comparison alone is unpredictable. */
    private boolean intersects(int index, int start, int end) {
        return ((end - starts[index]) | (ends[index] - start)) >= 0;
    }

    private int allocateRange(Entries<C> first, int maxCount) {
        if (entries.size() < maxCount) {
            if (entries.size() == starts.length) {
                starts = Arrays.copyOf(starts, 2 * starts.length);
                ends = Arrays.copyOf(ends, 2 * ends.length);
                lastSeqs = Arrays.copyOf(lastSeqs, starts.length);
                clientHashes = Arrays.copyOf(clientHashes, starts.length);
            }
            entries.add(first);
            return entries.size() - 1;
        }
        int oldestIndex = 0;
        for (int index = 1; index < entries.size(); index++) {
            oldestIndex = lastSeqs[index] < lastSeqs[oldestIndex] ? index : oldestIndex;
        }
        unknownSeq = Math.max(unknownSeq, entries.set(oldestIndex, first).lastSeq);
        return oldestIndex;
    }
}
