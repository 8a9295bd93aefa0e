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
import java.util.Map;
import java.util.TreeMap;

/**
 * One part of a redline.
 *
 * @param user who made the change; empty for an unchanged passage
 * @param formatUsers by attribute, the other users who changed the formats of a formatted or inserted passage
 * @param content inserts, formatted as in the earlier version for a deleted passage and as in the later one otherwise
 */
public record Passage(Type type, String user, Map<String, String> formatUsers, Delta content) {
    /** What happened to a passage between two versions. Ordinals are sent between nodes. */
    public enum Type {
        UNCHANGED,
        INSERTED,
        DELETED,
        FORMATTED
    }

    private static final List<Type> TYPES = List.of(Type.values());

    /** A type, the longest user or attribute, and two lengths. */
    private static final int MAX_HEADER_BYTES = 64 + 3 * Limits.MAX_USER_LENGTH;

    /** In place of a type, introduces an attribute and a user for the next passage's {@code formatUsers}. */
    private static final int FORMAT_USER_TAG = 4;

    /** A passage whose content has not been decoded. */
    public record Encoded(Type type, String user, Map<String, String> formatUsers, ChunkedDelta content) {}

    public static List<Passage> decodeAll(ByteChunks encodedPassages) {
        List<Passage> passages = new ArrayList<>();
        for (Encoded passage : readEncoded(encodedPassages)) {
            passages.add(new Passage(
                    passage.type(),
                    passage.user(),
                    passage.formatUsers(),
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
                Map<String, String> formatUsers = new TreeMap<>();
                var header = new ByteReader(bytes.copyRange(offset, MAX_HEADER_BYTES));
                int tag = header.readByte();
                while (tag == FORMAT_USER_TAG) {
                    formatUsers.put(header.readString(), header.readString());
                    offset += header.getPosition();
                    header = new ByteReader(bytes.copyRange(offset, MAX_HEADER_BYTES));
                    tag = header.readByte();
                }
                Type type = TYPES.get(tag);
                String user = header.readString();
                int contentBytes = header.readVarint32();
                offset += header.getPosition() + contentBytes;
                return new Encoded(
                        type, user, formatUsers, new ChunkedDelta(bytes.getSlice(offset - contentBytes, contentBytes)));
            }
        };
    }

    /** Appends a passage whose {@code content} is an encoded delta. */
    public static void writeEncoded(
            ByteChunks.Builder output, Type type, String user, Map<String, String> formatUsers, ByteChunks content) {
        var header = new ByteWriter();
        formatUsers.forEach((key, formatUser) ->
                header.writeByte(FORMAT_USER_TAG).writeString(key).writeString(formatUser));
        header.writeByte(TYPES.indexOf(type)).writeString(user).writeVarint(content.size());
        output.appendBytes(header.toByteArray()).appendChunks(content);
    }
}
