package dev.lattice.docx;

import dev.lattice.docx.model.WordComment;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentThread;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns a file's comments into threads on the ranges of its content. It must follow every mapper that changes text. */
final class CommentMapper {
    /** The most that an owner adds to a comment: a longer ID, the importing user and a time. */
    private static final int RESERVED_COMMENT_BYTES = 64 + 6 * Limits.MAX_USER_LENGTH;

    private static final int MAX_WORD_LENGTH = 64;

    private final Map<String, Integer> startsById = new HashMap<>();
    private final Map<String, Integer> endsById = new HashMap<>();
    private final StringBuilder text = new StringBuilder();

    private CommentMapper() {}

    /** A thread that an export has marked as private gets the side {@link DocxImport#PRIVATE_SIDE}. */
    static List<CommentThread> mapComments(
            List<WordComment> comments, List<DraftLine> lines, MemoryMeter meter, Omissions omissions) {
        if (comments.isEmpty()) {
            return List.of();
        }
        var mapper = new CommentMapper();
        lines.forEach(line -> mapper.addLine(line, meter));
        List<CommentThread> threads = new ArrayList<>();
        long totalBytes = 0;
        for (List<WordComment> group : groupReplies(comments)) {
            CommentThread thread = mapper.createThread(group);
            long byteCount =
                    thread == null ? 0 : thread.toBytes().length + (long) RESERVED_COMMENT_BYTES * group.size();
            if (thread == null
                    || group.stream().anyMatch(comment -> comment.text().length() > Comment.MAX_TEXT_LENGTH)
                    || byteCount > CommentThread.MAX_BYTES
                    || totalBytes + byteCount > CommentThread.MAX_SIDE_BYTES) {
                omissions.addOmissions(Omission.COMMENTS, group.size());
            } else {
                totalBytes += byteCount;
                threads.add(thread);
            }
        }
        return threads;
    }

    /** A reply whose parent is missing or follows it starts a thread. */
    private static List<List<WordComment>> groupReplies(List<WordComment> comments) {
        List<List<WordComment>> groups = new ArrayList<>();
        Map<String, List<WordComment>> groupsById = new HashMap<>();
        for (WordComment comment : comments) {
            List<WordComment> group = comment.parentId().isEmpty() ? null : groupsById.get(comment.parentId());
            if (group == null) {
                group = new ArrayList<>();
                groups.add(group);
            }
            group.add(comment);
            groupsById.put(comment.id(), group);
        }
        return groups;
    }

    private void addLine(DraftLine line, MemoryMeter meter) {
        int[] pieceStarts = new int[line.pieces.size() + 1];
        pieceStarts[0] = text.length();
        for (int index = 0; index < line.pieces.size(); index++) {
            ContentMapper.visitPiece(line.pieces.get(index), (part, attributes) -> text.append(part));
            pieceStarts[index + 1] = text.length();
        }
        text.append('\n');
        meter.addBytes(4L * (text.length() - pieceStarts[0]));
        line.commentMarkers.forEach((marker, pieceIndex) ->
                (marker.isStart() ? startsById : endsById).putIfAbsent(marker.id(), pieceStarts[pieceIndex]));
    }

    /** Returns null if the text has no marker of the thread, so that Word does not show it there. */
    private @Nullable CommentThread createThread(List<WordComment> group) {
        WordComment first = group.get(0);
        Integer marker = endsById.getOrDefault(first.id(), startsById.get(first.id()));
        if (marker == null) {
            return null;
        }
        int end = marker;
        int start = Math.min(end, startsById.getOrDefault(first.id(), end));
        if (start == end) {
            // An empty range would read as deleted text, so a comment at a point takes the word there.
            while (start > 0 && marker - start < MAX_WORD_LENGTH && Character.isLetterOrDigit(text.charAt(start - 1))) {
                start--;
            }
            while (end - marker < MAX_WORD_LENGTH && Character.isLetterOrDigit(text.charAt(end))) {
                end++;
            }
            end = start < end ? end : text.offsetByCodePoints(end, 1);
        }
        return CommentThread.createThread(
                group.stream().anyMatch(WordComment::isPrivate) ? DocxImport.PRIVATE_SIDE : CommentThread.SHARED,
                start,
                end,
                first.isDone(),
                group.stream().map(CommentMapper::createComment).toList());
    }

    private static Comment createComment(WordComment comment) {
        String name = Limits.isValidName(comment.getName(), Limits.MAX_USER_LENGTH) ? comment.getName() : "";
        return new Comment(1, "", name, comment.timeMillis(), comment.text(), false);
    }
}
