package dev.lattice.sequencer.comment;

import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.comment.Commenter;
import dev.lattice.store.StoredThread;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a Word file adds to the threads that its user may read. Word renumbers comments, so a comment that was exported is
 * recognized by its text, its author and its minute.
 */
final class FileMerge {
    private static final long MINUTE_MILLIS = 60_000;

    /**
     * A user who may not keep the file's names gets the time of the import too. The ID then ends with the file's minute modulo this, by
     * which a later import recognizes the comment.
     */
    private static final long MINUTE_MODULUS = 10_000;

    /** A stored thread with the file's replies and state. */
    static final class Extension {
        final StoredThread stored;
        final List<Comment> comments;
        boolean isResolved;

        private Extension(StoredThread stored) {
            this.stored = stored;
            comments = new ArrayList<>(stored.thread().comments());
            isResolved = stored.thread().isResolved();
        }
    }

    private record Candidate(StoredThread stored, Comment comment) {}

    /** Each matches at most one comment of the file. */
    private final Map<String, Deque<Candidate>> candidatesByText = new HashMap<>();

    private final List<CommentThread> newThreads = new ArrayList<>();
    private final Map<Long, Extension> extensionsById = new TreeMap<>();
    private final Commenter commenter;
    private final RandomGenerator ids;
    private final long nowMillis;
    private final boolean keepsNames;

    /** Under a legal hold, a file resolves no existing thread. */
    private final boolean isHeld;

    FileMerge(
            List<StoredThread> storedThreads,
            Commenter commenter,
            long changeId,
            long nowMillis,
            boolean keepsNames,
            boolean isHeld) {
        this.isHeld = isHeld;
        this.commenter = commenter;
        this.ids = new SplittableRandom(changeId);
        this.nowMillis = nowMillis;
        this.keepsNames = keepsNames;
        for (StoredThread stored : storedThreads) {
            for (Comment comment : stored.thread().comments()) {
                candidatesByText
                        .computeIfAbsent(comment.text().strip(), text -> new ArrayDeque<>(1))
                        .add(new Candidate(stored, comment));
            }
        }
    }

    List<CommentThread> getNewThreads() {
        return newThreads;
    }

    Collection<Extension> getExtensions() {
        return extensionsById.values();
    }

    /** Private replies to a shared thread start a private one. */
    void addThread(CommentThread thread) {
        StoredThread target = null;
        List<Comment> newComments = new ArrayList<>();
        for (Comment comment : thread.comments()) {
            StoredThread match = takeMatch(comment);
            if (match == null) {
                newComments.add(adoptComment(comment));
            } else if (target == null || match.thread().isPrivate()) {
                target = match;
            }
        }
        if (target == null || (thread.isPrivate() && !target.thread().isPrivate())) {
            if (!newComments.isEmpty()) {
                String side = thread.isPrivate() ? commenter.side() : CommentThread.SHARED;
                newThreads.add(CommentThread.createThread(
                        side, thread.start(), thread.end(), thread.isResolved(), newComments));
            }
        } else if (!newComments.isEmpty()
                || (thread.isResolved() && !isHeld && !target.thread().isResolved())) {
            StoredThread stored = target;
            Extension extension = extensionsById.computeIfAbsent(stored.thread().id(), id -> new Extension(stored));
            extension.comments.addAll(newComments);
            extension.isResolved = thread.isResolved() && (extension.isResolved || !isHeld);
        }
    }

    private @Nullable StoredThread takeMatch(Comment comment) {
        Deque<Candidate> candidates = candidatesByText.get(comment.text().strip());
        for (Iterator<Candidate> iterator = candidates == null ? Collections.emptyIterator() : candidates.iterator();
                iterator.hasNext(); ) {
            Candidate candidate = iterator.next();
            Comment known = candidate.comment;
            boolean hasAuthor =
                    known.name().equals(comment.name()) || known.name().equals(selectName(comment));
            if (hasAuthor
                    && (comment.timeMillis() == 0
                            || comment.timeMillis() / MINUTE_MILLIS == known.timeMillis() / MINUTE_MILLIS
                            || known.id() % MINUTE_MODULUS == encodeMinute(comment))) {
                iterator.remove();
                return candidate.stored;
            }
        }
        return null;
    }

    private Comment adoptComment(Comment comment) {
        long id = Comment.createId(ids.nextLong());
        return new Comment(
                keepsNames ? id : Math.max(1, id / MINUTE_MODULUS) * MINUTE_MODULUS + encodeMinute(comment),
                commenter.user(),
                selectName(comment),
                comment.timeMillis() == 0 || !keepsNames ? nowMillis : comment.timeMillis(),
                comment.text(),
                false);
    }

    private static long encodeMinute(Comment comment) {
        return Math.floorMod(comment.timeMillis() / MINUTE_MILLIS, MINUTE_MODULUS);
    }

    private String selectName(Comment comment) {
        return keepsNames && !comment.name().isEmpty() ? comment.name() : commenter.name();
    }
}
