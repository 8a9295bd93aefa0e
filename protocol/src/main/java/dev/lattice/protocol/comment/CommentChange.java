package dev.lattice.protocol.comment;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import java.util.OptionalLong;

/** One change of a document's comments. */
public sealed interface CommentChange extends Encodable {
    static CommentChange readFrom(ByteReader reader) {
        int kind = reader.readByte();
        return switch (kind) {
            case Addition.KIND ->
                new Addition(
                        reader.readVarint(),
                        reader.readVarint32(),
                        reader.readVarint32(),
                        reader.readString(),
                        reader.readBoolean());
            case Import.KIND -> new Import(ThreadList.readFrom(reader), reader.readBoolean());
            case Reply.KIND -> new Reply(reader.readVarint(), reader.readString());
            case Resolution.KIND -> new Resolution(reader.readVarint(), reader.readBoolean());
            case Rewrite.KIND -> new Rewrite(reader.readVarint(), reader.readString());
            case Removal.KIND -> new Removal(reader.readVarint());
            case Sharing.KIND -> new Sharing(reader.readVarint());
            default -> throw new MalformedDataException("Unknown comment change kind=" + kind);
        };
    }

    /** Returns the {@code seq} of {@code encoded} if it is an {@link Addition}, the only change in which a caller names a version. */
    static OptionalLong findAddedSeq(byte[] encoded) {
        var reader = new ByteReader(encoded);
        return reader.readByte() == Addition.KIND ? OptionalLong.of(reader.readVarint()) : OptionalLong.empty();
    }

    /** Returns whether {@code encoded} rewrites, deletes, shares, resolves or reopens something, of which comments keep no history. */
    static boolean altersExisting(byte[] encoded) {
        return encoded[0] != Addition.KIND && encoded[0] != Reply.KIND && !isImport(encoded);
    }

    static boolean isImport(byte[] encoded) {
        return encoded[0] == Import.KIND;
    }

    /** A change of the thread that has the comment {@code commentId}. */
    sealed interface ThreadChange extends CommentChange {
        long commentId();
    }

    /** Starts a thread on the range {@code [start, end)} of version {@code seq}. */
    record Addition(long seq, int start, int end, String text, boolean isPrivate) implements CommentChange {
        private static final int KIND = 1;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(KIND)
                    .writeVarint(seq)
                    .writeVarint(start)
                    .writeVarint(end)
                    .writeString(text)
                    .writeBoolean(isPrivate);
        }
    }

    /**
     * Adds those comments of a file that the document lacks. The owner replaces their IDs and users.
     *
     * @param keepsNames whether the user may write in other names
     */
    record Import(ThreadList list, boolean keepsNames) implements CommentChange {
        private static final int KIND = 2;

        @Override
        public void writeTo(ByteWriter writer) {
            list.writeTo(writer.writeByte(KIND));
            writer.writeBoolean(keepsNames);
        }
    }

    record Reply(long commentId, String text) implements ThreadChange {
        private static final int KIND = 3;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(KIND).writeVarint(commentId).writeString(text);
        }
    }

    record Resolution(long commentId, boolean isResolved) implements ThreadChange {
        private static final int KIND = 4;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(KIND).writeVarint(commentId).writeBoolean(isResolved);
        }
    }

    /** Replaces the text of the user's own comment. */
    record Rewrite(long commentId, String text) implements ThreadChange {
        private static final int KIND = 5;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(KIND).writeVarint(commentId).writeString(text);
        }
    }

    /** Deletes a reply, or a thread by its first comment. */
    record Removal(long commentId) implements ThreadChange {
        private static final int KIND = 6;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(KIND).writeVarint(commentId);
        }
    }

    /** Replaces a private thread by a shared one, whose revision shows nothing of the private changes. */
    record Sharing(long commentId) implements ThreadChange {
        private static final int KIND = 7;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(KIND).writeVarint(commentId);
        }
    }
}
