package dev.lattice.sequencer.comment;

import dev.lattice.ot.Document;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.comment.Commenter;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.store.StoredThread;
import dev.lattice.store.ThreadActivity;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Computes the threads that one request changes. It reads only the sides that the request's user may read. */
final class ThreadEditor {
    private static final int MAX_CHANGE_ID_COUNT = 1_000;
    private static final int MAX_QUOTE_LENGTH = 64;

    /**
     * @param changedThreads to be logged in one record. Empty for a repetition
     * @param answeredIds the threads of the answer
     */
    record Result(List<StoredThread> changedThreads, Set<Long> answeredIds) {}

    /** A permanent refusal. Its message holds no text of a comment. */
    static final class RefusedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final ErrorCode code;

        private RefusedException(ErrorCode code, String message) {
            super(message, null, false, false);
            this.code = code;
        }

        Failure toFailure() {
            return Failures.createPermanent(code, String.valueOf(getMessage()));
        }
    }

    private final CommentView view;
    private final Commenter commenter;
    private final long changeId;
    private final long firstSeq;
    private final long nowMillis;
    private final long requestSeq;
    private final boolean isHeld;

    /** The anchors of the sides that the request's user may read must be current. */
    ThreadEditor(
            CommentView view, DocumentRequest.ChangeComments request, long nowMillis, long requestSeq, boolean isHeld) {
        this.isHeld = isHeld;
        this.view = view;
        this.commenter = request.commenter();
        this.changeId = request.changeId();
        this.firstSeq = request.firstSeq();
        this.nowMillis = nowMillis;
        this.requestSeq = requestSeq;
    }

    /** Leaves the view as it is. Throws a {@link RefusedException}. */
    Result computeChange(CommentChange change) {
        Set<Long> repeatedIds = streamSideThreads()
                .filter(stored -> stored.changeIds().contains(changeId))
                .map(stored -> stored.thread().id())
                .collect(Collectors.toSet());
        if (!repeatedIds.isEmpty()) {
            return new Result(List.of(), repeatedIds);
        }
        List<StoredThread> changed = computeThreads(change);
        for (String side : CommentThread.listReadableSides(commenter.side())) {
            requireWithinLimits(
                    side,
                    changed.stream()
                            .filter(stored -> stored.thread().side().equals(side))
                            .toList());
        }
        return new Result(
                changed, changed.stream().map(stored -> stored.thread().id()).collect(Collectors.toSet()));
    }

    private List<StoredThread> computeThreads(CommentChange change) {
        if (change instanceof CommentChange.Addition addition) {
            String side = addition.isPrivate() ? commenter.side() : CommentThread.SHARED;
            return createThreads(
                    addition.seq(),
                    List.of(CommentThread.createThread(
                            side, addition.start(), addition.end(), false, List.of(createComment(addition.text())))));
        }
        if (change instanceof CommentChange.Import file) {
            return importThreads(file);
        }
        long commentId = ((CommentChange.ThreadChange) change).commentId();
        StoredThread stored = streamReadableThreads()
                .filter(candidate -> findCommentIndex(candidate.thread(), commentId) >= 0)
                .findFirst()
                .orElseThrow(() ->
                        new RefusedException(ErrorCode.NOT_FOUND, "The document has no comment with id=" + commentId));
        CommentThread thread = stored.thread();
        int index = findCommentIndex(thread, commentId);
        Comment comment = thread.comments().get(index);
        List<Comment> comments = new ArrayList<>(thread.comments());
        boolean isResolved = thread.isResolved();
        if (change instanceof CommentChange.Reply reply) {
            comments.add(createComment(reply.text()));
            isResolved = false;
        } else if (change instanceof CommentChange.Resolution resolution) {
            isResolved = resolution.isResolved();
        } else if (change instanceof CommentChange.Rewrite rewrite) {
            requireAuthor(comment, false);
            comments.set(
                    index,
                    new Comment(commentId, comment.user(), comment.name(), comment.timeMillis(), rewrite.text(), true));
        } else if (change instanceof CommentChange.Removal) {
            requireAuthor(comment, commenter.isAdmin());
            comments.subList(index, index == 0 ? comments.size() : index + 1).clear();
        } else if (thread.isPrivate()) {
            return shareThread(stored);
        }
        return List.of(reviseThread(stored, isResolved, comments));
    }

    private List<StoredThread> shareThread(StoredThread stored) {
        CommentThread thread = stored.thread();
        Comment first = thread.comments().get(0);
        requireAuthor(first, commenter.isAdmin());
        List<Comment> comments = new ArrayList<>(thread.comments());
        comments.set(
                0,
                new Comment(changeId, first.user(), first.name(), first.timeMillis(), first.text(), first.isEdited()));
        var shared = CommentThread.createThread(
                CommentThread.SHARED, thread.start(), thread.end(), thread.isResolved(), comments);
        return List.of(
                reviseThread(stored, false, List.of()),
                new StoredThread(shared, stored.originSeq(), stored.quote(), List.of(changeId))
                        .withActivity(
                                stored.getActivity().withCommentedSeq(view.seq).withSharer(commenter.user())));
    }

    private StoredThread reviseThread(StoredThread stored, boolean isResolved, List<Comment> comments) {
        List<Long> changeIds = new ArrayList<>(stored.changeIds());
        changeIds.add(changeId);
        if (changeIds.size() > MAX_CHANGE_ID_COUNT) {
            // The first is the thread's creation, which must never apply again.
            changeIds.remove(1);
        }
        ThreadActivity activity = stored.getActivity();
        boolean addsComment = comments.size() > stored.thread().comments().size();
        return new StoredThread(
                        stored.thread().createRevision(isResolved, comments),
                        stored.originSeq(),
                        comments.isEmpty() ? "" : stored.quote(),
                        changeIds)
                .withActivity(addsComment ? activity.withCommentedSeq(view.seq) : activity);
    }

    private List<StoredThread> importThreads(CommentChange.Import file) {
        var merge = new FileMerge(
                streamReadableThreads().toList(), commenter, changeId, nowMillis, file.keepsNames(), isHeld);
        file.list().threads().forEach(merge::addThread);
        List<StoredThread> changed = new ArrayList<>(createThreads(file.list().seq(), merge.getNewThreads()));
        merge.getExtensions()
                .forEach(extension ->
                        changed.add(reviseThread(extension.stored, extension.isResolved, extension.comments)));
        return changed;
    }

    private List<StoredThread> createThreads(long seq, List<CommentThread> threads) {
        if (seq > view.seq) {
            Failure failure = Failures.createFutureSeq(seq, view.seq);
            throw new RefusedException(failure.code(), failure.message());
        }
        Document content = view.reader.readContent(seq);
        return threads.stream()
                .map(thread -> new StoredThread(
                                thread, seq, readQuote(content, seq, thread.start(), thread.end()), List.of(changeId))
                        .withActivity(new ThreadActivity(requestSeq, view.seq, 0)))
                .toList();
    }

    private static String readQuote(Document content, long seq, int start, int end) {
        if (end > content.getLength() || splitsSurrogatePair(content, start) || splitsSurrogatePair(content, end)) {
            throw new RefusedException(
                    ErrorCode.MALFORMED_REQUEST,
                    "The range from start=%d to end=%d must lie within version seq=%d, and split no surrogate pair"
                            .formatted(start, end, seq));
        }
        var quote = new StringBuilder();
        for (int index = start;
                index < end && (quote.length() < MAX_QUOTE_LENGTH || splitsSurrogatePair(content, index));
                index++) {
            quote.append(content.getCharAt(index));
        }
        return quote.toString();
    }

    private static boolean splitsSurrogatePair(Document content, int index) {
        return index < content.getLength() && Character.isLowSurrogate(content.getCharAt(index));
    }

    /** A change that adds no text succeeds also at a limit. */
    private void requireWithinLimits(String side, List<StoredThread> changed) {
        SideThreads threads = view.readSide(side);
        long addedBytes = 0;
        long addedCount = 0;
        for (StoredThread stored : changed) {
            StoredThread previous = threads.findThread(stored.thread().id());
            int byteCount = SideThreads.countBytes(stored);
            requireWithinLimit("thread's byteCount", byteCount, CommentThread.MAX_BYTES);
            addedBytes += byteCount - (previous == null ? 0 : SideThreads.countBytes(previous));
            addedCount += previous == null ? 1 : 0;
        }
        if (addedBytes > 0) {
            String owner = side.equals(CommentThread.SHARED) ? "shared comments' " : "private comments' ";
            requireWithinLimit(owner + "byteCount", threads.getQuotaBytes() + addedBytes, CommentThread.MAX_SIDE_BYTES);
            requireWithinLimit(
                    owner + "threadCount", threads.getLiveCount() + addedCount, CommentThread.MAX_SIDE_COUNT);
        }
    }

    private static void requireWithinLimit(String name, long value, long limit) {
        if (value > limit) {
            throw new RefusedException(
                    ErrorCode.DOCUMENT_TOO_LARGE,
                    "The %s=%d would exceed the limit of %d; delete comments first".formatted(name, value, limit));
        }
    }

    private void requireAuthor(Comment comment, boolean isExempt) {
        if (!isExempt && !comment.user().equals(commenter.user())) {
            throw new RefusedException(
                    ErrorCode.FORBIDDEN, "The comment with id=" + comment.id() + " belongs to another user");
        }
    }

    private Comment createComment(String text) {
        return new Comment(changeId, commenter.user(), commenter.name(), nowMillis, text, false);
    }

    private Stream<StoredThread> streamReadableThreads() {
        var visibility = new ThreadVisibility(view, commenter.user(), firstSeq);
        return streamSideThreads().filter(stored -> visibility.isVisible(stored.thread()));
    }

    private Stream<StoredThread> streamSideThreads() {
        return CommentThread.listReadableSides(commenter.side()).stream()
                .flatMap(side -> view.readSide(side).getThreads().stream());
    }

    private static int findCommentIndex(CommentThread thread, long commentId) {
        return IntStream.range(0, thread.comments().size())
                .filter(index -> thread.comments().get(index).id() == commentId)
                .findFirst()
                .orElse(-1);
    }
}
