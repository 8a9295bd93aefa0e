package dev.lattice.protocol.history;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * One part of a redline.
 *
 * @param user who made the change; empty for an unchanged passage
 * @param content inserts, formatted as in the earlier version for a deleted passage and as in the later one otherwise
 */
public record Passage(Type type, String user, Delta content) {
    /** What happened to a passage between two versions. Ordinals are sent between nodes. */
    public enum Type {
        UNCHANGED,
        INSERTED,
        DELETED,
        FORMATTED
    }

    private static final List<Type> TYPES = List.of(Type.values());

    /** A type, the longest user and two lengths. */
    private static final int MAX_HEADER_BYTES = 16 + 3 * Limits.MAX_USER_LENGTH;

    /** A passage whose content has not been decoded. */
    public record Encoded(Type type, String user, ChunkedDelta content) {}

    public static List<Passage> decodeAll(ByteChunks encodedPassages) {
        List<Passage> passages = new ArrayList<>();
        for (Encoded passage : readEncoded(encodedPassages)) {
            passages.add(new Passage(
                    passage.type(),
                    passage.user(),
                    DeltaCodec.decode(passage.content().bytes().joinChunks())));
        }
        return passages;
    }

    /** Returns consecutive encoded passages, which are read one at a time. */
    public static Iterable<Encoded> readEncoded(ByteChunks bytes) {
        return () -> new Iterator<>() {
            private int offset;

            @Override
            public boolean hasNext() {
                return offset < bytes.size();
            }

            @Override
            public Encoded next() {
                var header = new ByteReader(bytes.copyRange(offset, MAX_HEADER_BYTES));
                Type type = TYPES.get(header.readByte());
                String user = header.readString();
                int contentBytes = header.readVarint32();
                offset += header.getPosition() + contentBytes;
                return new Encoded(type, user, new ChunkedDelta(bytes.getSlice(offset - contentBytes, contentBytes)));
            }
        };
    }

    /** Appends a passage whose {@code content} is an encoded delta. */
    public static void writeEncoded(ByteChunks.Builder output, Type type, String user, ByteChunks content) {
        ByteWriter header = new ByteWriter()
                .writeByte(TYPES.indexOf(type))
                .writeString(user)
                .writeVarint(content.size());
        output.appendBytes(header.toByteArray()).appendChunks(content);
    }
}
