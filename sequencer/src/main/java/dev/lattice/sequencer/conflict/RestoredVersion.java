package dev.lattice.sequencer.conflict;

import dev.lattice.store.DocumentReader;
import java.util.ArrayList;
import java.util.List;

/** Who edited around a version that an entry restores. A mark is stored after its merge, so an earlier version can have a part of it. */
final class RestoredVersion {
    private static final int MAX_ENTRY_COUNT = 1000;

    /** A client marks a merge once its users have paused for this long. */
    private static final long MIN_PAUSE_MILLIS = 4000;

    private record Edit(long seq, String user, long timeMillis) {}

    private final long restoredSeq;
    private final List<Edit> edits = new ArrayList<>();

    /** Reads no entry after {@code maxSeq}. Blocks. */
    RestoredVersion(DocumentReader reader, long restoredSeq, long maxSeq) {
        this.restoredSeq = restoredSeq;
        reader.visitEntries(
                Math.max(1, restoredSeq - MAX_ENTRY_COUNT),
                Math.min(maxSeq, restoredSeq + MAX_ENTRY_COUNT),
                (seq, entry) -> edits.add(new Edit(seq, entry.user(), entry.timeMillis())));
    }

    /**
     * Returns whether this version precedes the merge of {@code users} that was first marked in version {@code markedSeq}.
     *
     * @param revertsWholeWords whether the restore splits no word of the passage, so that a single entry was no last keystroke
     */
    boolean precedesMerge(List<String> users, long markedSeq, boolean revertsWholeWords) {
        long earlierMillis = Long.MIN_VALUE;
        for (Edit edit : edits) {
            boolean isLast = edit.seq() == restoredSeq + MAX_ENTRY_COUNT;
            if (edit.seq() > markedSeq || !(isLast || users.contains(edit.user()))) {
                continue;
            } else if (edit.seq() > restoredSeq) {
                return edit.timeMillis() > earlierMillis + MIN_PAUSE_MILLIS
                        || (edit.seq() == markedSeq && revertsWholeWords);
            }
            earlierMillis = edit.timeMillis();
        }
        return false;
    }
}
