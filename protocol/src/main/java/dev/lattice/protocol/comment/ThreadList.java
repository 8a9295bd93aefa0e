package dev.lattice.protocol.comment;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/** Threads with their ranges in version {@code seq}. */
public record ThreadList(long seq, List<CommentThread> threads) implements Encodable {
    public static ThreadList readFrom(ByteReader reader) {
        return new ThreadList(reader.readVarint(), CommentThread.readThreads(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        CommentThread.writeThreads(writer.writeVarint(seq), threads);
    }
}
