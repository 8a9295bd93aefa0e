package dev.lattice.sequencer.comment;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.store.StoredThread;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The part of a comment task that runs off the event loop, in as many turns as its replay needs. */
sealed interface CommentQuery {
    /** A larger change is announced without its threads, so that it does not delay the entries of a room. */
    int MAX_ANNOUNCED_BYTES = 64 << 10;

    /**
     * @param threads an encoded {@link ThreadList}, or empty
     * @param firstAbsentSeq unless 0, a reader whose history starts with this version or later may not get all of them
     */
    record Announcement(byte[] threads, long firstAbsentSeq) {}

    /** {@code changedThreads} must commit before anybody learns the rest. */
    record Outcome(
            List<StoredThread> changedThreads,
            Map<String, Announcement> announcementsBySide,
            DocumentResponse response) {
        static Outcome fromResponse(DocumentResponse response) {
            return new Outcome(List.of(), Map.of(), response);
        }
    }

    /** Returns null if the query needs another turn. */
    @Nullable
    Outcome runTurn(CommentView view);

    record Listing(DocumentRequest.ListComments request) implements CommentQuery {
        @Override
        public @Nullable Outcome runTurn(CommentView view) {
            if (!view.advanceSides(CommentThread.listReadableSides(request.side()))) {
                return null;
            }
            var visibility = new ThreadVisibility(view, request.user(), request.firstSeq());
            return Outcome.fromResponse(createResponse(
                    view, request.side(), thread -> !thread.isDeleted() && visibility.isVisible(thread)));
        }
    }

    /** Finds the threads to which entry {@code firstSeq} or a later one has brought text back. */
    record MoveCheck(long firstSeq) implements CommentQuery {
        @Override
        public @Nullable Outcome runTurn(CommentView view) {
            Set<String> sides = view.reader.getComments().listSides();
            if (!view.advanceSides(sides)) {
                return null;
            }
            Map<String, Announcement> announcements = new TreeMap<>();
            for (String side : sides) {
                AnchorTracker tracker = view.readSide(side).tracker;
                List<CommentThread> moved = view.locateThreads(side, thread -> {
                    Anchor anchor = tracker.findAnchor(thread.id());
                    return anchor != null && anchor.movedSeq >= firstSeq;
                });
                if (!moved.isEmpty()) {
                    announcements.put(side, createAnnouncement(view, side, moved));
                }
            }
            return new Outcome(List.of(), announcements, new DocumentResponse.Committed(0));
        }
    }

    /** The anchors of its new threads catch up on their own, so that a thread on an old version delays no other request. */
    final class Change implements CommentQuery {
        private record Origin(long threadId, int start, int end) {}

        private final DocumentRequest.ChangeComments request;
        private final long nowMillis;
        private final long requestSeq;
        private List<StoredThread> trackedThreads = List.of();
        private AnchorTracker newAnchors = new AnchorTracker(List.of(), Optional.empty());

        private final boolean isHeld;

        /** {@code requestSeq} is the current version at {@code nowMillis}. */
        Change(DocumentRequest.ChangeComments request, long nowMillis, long requestSeq, boolean isHeld) {
            this.isHeld = isHeld;
            this.request = request;
            this.nowMillis = nowMillis;
            this.requestSeq = requestSeq;
        }

        @Override
        public @Nullable Outcome runTurn(CommentView view) {
            String userSide = request.commenter().side();
            if (!view.advanceSides(CommentThread.listReadableSides(userSide))) {
                return null;
            }
            ThreadEditor.Result result;
            try {
                result = new ThreadEditor(view, request, nowMillis, requestSeq, isHeld)
                        .computeChange(CommentChange.readFrom(new ByteReader(request.change())));
            } catch (ThreadEditor.RefusedException refusal) {
                return Outcome.fromResponse(refusal.toFailure());
            }
            if (!advanceNewAnchors(view, result.changedThreads())) {
                return null;
            }
            result.changedThreads()
                    .forEach(stored -> view.readSide(stored.thread().side()).putThread(stored, newAnchors));
            Predicate<CommentThread> isAnswered = thread -> result.answeredIds().contains(thread.id());
            Map<String, Announcement> announcements = new TreeMap<>();
            for (StoredThread stored : result.changedThreads()) {
                announcements.computeIfAbsent(
                        stored.thread().side(),
                        side -> createAnnouncement(view, side, view.locateThreads(side, isAnswered)));
            }
            return new Outcome(result.changedThreads(), announcements, createResponse(view, userSide, isAnswered));
        }

        /** Starts again if another change has altered the new threads. */
        private boolean advanceNewAnchors(CommentView view, List<StoredThread> changedThreads) {
            List<StoredThread> newThreads = changedThreads.stream()
                    .filter(stored -> view.readSide(stored.thread().side())
                                    .tracker
                                    .findAnchor(stored.thread().id())
                            == null)
                    .toList();
            if (!listOrigins(newThreads).equals(listOrigins(trackedThreads))) {
                trackedThreads = newThreads;
                newAnchors = new AnchorTracker(newThreads, Optional.empty());
            }
            return newAnchors.advanceAnchors(view.reader, view.seq, view.slice);
        }

        private static List<Origin> listOrigins(List<StoredThread> threads) {
            return threads.stream()
                    .map(stored -> new Origin(
                            stored.thread().id(),
                            stored.thread().start(),
                            stored.thread().end()))
                    .toList();
        }
    }

    private static Announcement createAnnouncement(CommentView view, String side, List<CommentThread> threads) {
        byte[] encoded = new ThreadList(view.seq, threads).toBytes();
        long firstAbsentSeq = threads.stream()
                .filter(thread -> !thread.isPrivate())
                .map(thread -> view.readSide(side).tracker.findAnchor(thread.id()))
                .filter(Objects::nonNull)
                .mapToLong(Anchor::getFirstAbsentSeq)
                .filter(seq -> seq > 0)
                .min()
                .orElse(0);
        return new Announcement(encoded.length <= MAX_ANNOUNCED_BYTES ? encoded : new byte[0], firstAbsentSeq);
    }

    private static DocumentResponse createResponse(
            CommentView view, String userSide, Predicate<CommentThread> isSelected) {
        List<CommentThread> threads = CommentThread.listReadableSides(userSide).stream()
                .flatMap(side -> view.locateThreads(side, isSelected).stream())
                .sorted(Comparator.comparingInt(CommentThread::start)
                        .thenComparingLong(thread -> thread.isDeleted()
                                ? 0
                                : thread.comments().get(0).timeMillis())
                        .thenComparingLong(CommentThread::id))
                .toList();
        return DocumentResponse.Comments.fromList(new ThreadList(view.seq, threads));
    }
}
