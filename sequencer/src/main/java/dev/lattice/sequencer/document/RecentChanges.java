package dev.lattice.sequencer.document;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.ot.Delta;
import dev.lattice.store.ClientKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ranges around the latest changes of one document, in its last version. They show in constant time that most edits cannot
 * collide, so that typists in different clauses cost no conflict check. A doubtful answer is always true.
 */
final class RecentChanges {
    /** A change touches a word on each side, so two that share a character are at most this far apart. */
    static final int NEAR_DISTANCE = 2 * ConflictDetector.MAX_WORD_LENGTH + 2;

    private static final int MAX_RANGE_COUNT = 32;

    /** Bounds a range's growth while its client types on. */
    private static final int MAX_JOINED_ENTRY_COUNT = 256;

    private static final class ChangedRange {
        final ClientKey client;
        final long firstSeq;
        long lastSeq;
        int start = Integer.MAX_VALUE;
        int end = Integer.MIN_VALUE;

        ChangedRange(ClientKey client, long firstSeq) {
            this.client = client;
            this.firstSeq = firstSeq;
        }

        boolean intersects(int otherStart, int otherEnd) {
            return start <= otherEnd && otherStart <= end;
        }
    }

    /** Each includes {@link #NEAR_DISTANCE} characters on both sides of its changes. In the order of {@code lastSeq}. */
    private final List<ChangedRange> ranges = new ArrayList<>(1);

    /** The entries through this one may have touched any character. */
    private long unknownSeq;

    private @Nullable ClientKey lastClient;
    private long lastSeq;

    /** No entry after this one is from another client than {@link #lastClient}. */
    private long otherClientSeq;

    RecentChanges(long headSeq) {
        unknownSeq = headSeq;
        lastSeq = headSeq;
    }

    boolean hasOtherClientAfter(ClientKey client, long seq) {
        return seq < (client.equals(lastClient) ? otherClientSeq : lastSeq);
    }

    /** Returns whether another client's entry after {@code seenSeq} may touch a character that the next entry, {@code delta}, touches. */
    boolean hasNearChange(ClientKey client, long seenSeq, Delta delta) {
        if (seenSeq < unknownSeq) {
            return true;
        }
        for (int index = ranges.size() - 1; index >= 0 && ranges.get(index).lastSeq > seenSeq; index--) {
            ChangedRange range = ranges.get(index);
            if (range.intersects(delta.getStartIndex(), delta.getBaseLength()) && !range.client.equals(client)) {
                return true;
            }
        }
        return false;
    }

    /** {@code isLocal} tells whether the entry touches only what {@code delta} inserts or deletes, and the words beside that. */
    void addEntry(ClientKey client, long seq, Delta delta, boolean isLocal) {
        if (!client.equals(lastClient)) {
            otherClientSeq = lastSeq;
            lastClient = client;
        }
        lastSeq = seq;
        if (!isLocal) {
            unknownSeq = seq;
            ranges.clear();
            return;
        }
        int start = delta.getStartIndex();
        int end = delta.getBaseLength() + delta.getLengthChange();
        int joinedIndex = -1;
        for (int index = 0; index < ranges.size(); index++) {
            ChangedRange range = ranges.get(index);
            range.start = delta.transformPosition(range.start, true);
            range.end = delta.transformPosition(range.end, false);
            if (range.intersects(start, end)
                    && seq - range.firstSeq < MAX_JOINED_ENTRY_COUNT
                    && range.client.equals(client)) {
                joinedIndex = index;
            }
        }
        ChangedRange range = joinedIndex < 0 ? new ChangedRange(client, seq) : ranges.remove(joinedIndex);
        range.lastSeq = seq;
        range.start = Math.min(range.start, Math.max(0, start - NEAR_DISTANCE));
        range.end = Math.max(range.end, end + NEAR_DISTANCE);
        ranges.add(range);
        if (ranges.size() > MAX_RANGE_COUNT) {
            unknownSeq = ranges.remove(0).lastSeq;
        }
    }
}
