package dev.lattice.sequencer.comment;

import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.store.StoredThread;
import dev.lattice.store.ThreadActivity;
import java.util.Objects;

/** Decides which threads of its readable sides a user gets. The rule is under "History" in docs/integrators/security.md. */
final class ThreadVisibility {
    private final CommentView view;
    private final SideThreads shared;
    private final String user;
    private final long firstSeq;

    /** The time of entry {@link #firstSeq}, or -1 until it is read. */
    private long firstMillis = -1;

    /** The history of {@code user} starts with version {@code firstSeq}. The shared anchors of {@code view} must be current. */
    ThreadVisibility(CommentView view, String user, long firstSeq) {
        this.view = view;
        shared = view.readSide(CommentThread.SHARED);
        this.user = user;
        this.firstSeq = firstSeq;
    }

    boolean isVisible(CommentThread thread) {
        Anchor anchor = firstSeq == 1 || thread.isPrivate() ? null : shared.tracker.findAnchor(thread.id());
        if (anchor == null || !anchor.isAbsentAt(firstSeq)) {
            return true;
        }
        StoredThread stored = Objects.requireNonNull(shared.findThread(thread.id()));
        ThreadActivity activity = stored.getActivity();
        return thread.comments().stream().anyMatch(comment -> comment.user().equals(user))
                || activity.isSharedBy(user)
                || (activity.commentedSeq() == 0 ? hasLaterReply(stored) : activity.commentedSeq() >= firstSeq);
    }

    /** Release 0.5.0 stored only times. Those of imported comments are the file's, and their IDs are no change IDs. */
    private boolean hasLaterReply(StoredThread stored) {
        if (firstSeq > view.seq) {
            return false;
        }
        if (firstMillis < 0) {
            view.reader.visitEntries(firstSeq - 1, firstSeq, (seq, entry) -> {
                firstMillis = entry.timeMillis();
                return false;
            });
        }
        // The first comment of a thread that was shared has a change ID, even if it was imported.
        return stored.thread().comments().stream()
                .skip(1)
                .filter(comment -> comment.timeMillis() > firstMillis)
                .map(Comment::id)
                .anyMatch(stored.changeIds()::contains);
    }
}
