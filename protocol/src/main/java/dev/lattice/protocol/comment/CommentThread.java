package dev.lattice.protocol.comment;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * A comment and its replies, on the range {@code [start, end)} of one version. See docs/lawyers/negotiation.md.
 *
 * @param id that of the first comment
 * @param side the only side that may read the thread, or {@link #SHARED}
 * @param revision rises with each change other than that of the range
 * @param comments empty once the thread is deleted
 */
public record CommentThread(
        long id, String side, long revision, int start, int end, boolean isResolved, List<Comment> comments)
        implements Encodable {
    /** The side of a thread that every reader gets, and that of a user without one. */
    public static final String SHARED = "";

    public static final int MAX_BYTES = 256 << 10;

    /** These two limits apply to the shared threads, and to those of each side, separately. */
    public static final int MAX_SIDE_COUNT = 10_000;

    public static final int MAX_SIDE_BYTES = 8 << 20;

    public static CommentThread createThread(
            String side, int start, int end, boolean isResolved, List<Comment> comments) {
        return new CommentThread(comments.get(0).id(), side, 1, start, end, isResolved, comments);
    }

    /** Returns the sides of the threads that a user of {@code userSide} may read. */
    public static List<String> listReadableSides(String userSide) {
        return userSide.equals(SHARED) ? List.of(SHARED) : List.of(SHARED, userSide);
    }

    public static CommentThread readFrom(ByteReader reader) {
        return new CommentThread(
                Comment.readId(reader),
                reader.readString(),
                reader.readVarint(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.readBoolean(),
                reader.readList(fields -> Comment.readFrom(fields.readDelimited())));
    }

    public static List<CommentThread> readThreads(ByteReader reader) {
        return reader.readList(fields -> readFrom(fields.readDelimited()));
    }

    public static void writeThreads(ByteWriter writer, List<CommentThread> threads) {
        writer.writeList(threads, ByteWriter::writeDelimited);
    }

    public boolean isPrivate() {
        return !side.equals(SHARED);
    }

    public boolean isDeleted() {
        return comments.isEmpty();
    }

    public CommentThread withRange(int newStart, int newEnd) {
        return new CommentThread(id, side, revision, newStart, newEnd, isResolved, comments);
    }

    public CommentThread createRevision(boolean newIsResolved, List<Comment> newComments) {
        return new CommentThread(id, side, revision + 1, start, end, newIsResolved, newComments);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(Long.toString(id))
                .writeString(side)
                .writeVarint(revision)
                .writeVarint(start)
                .writeVarint(end)
                .writeBoolean(isResolved)
                .writeList(comments, ByteWriter::writeDelimited);
    }
}
