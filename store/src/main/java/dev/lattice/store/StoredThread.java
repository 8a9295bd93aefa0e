package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.comment.CommentThread;
import java.util.List;
import java.util.stream.Stream;

/**
 * A thread of comments as it is logged and stored. A deleted one remains without comments, so that a late attempt of its
 * creation has no effect.
 *
 * @param thread has its range in version {@code originSeq}
 * @param quote the start of the text of that range. It may be deleted text, so no client receives it
 * @param changeIds the latest changes that the thread reflects, and the tagged values of its {@link ThreadActivity}
 */
public record StoredThread(CommentThread thread, long originSeq, String quote, List<Long> changeIds)
        implements Encodable {
    static StoredThread readFrom(ByteReader reader) {
        return new StoredThread(
                CommentThread.readFrom(reader.readDelimited()),
                reader.readVarint(),
                reader.readString(),
                reader.readList(ByteReader::readVarint));
    }

    public ThreadActivity getActivity() {
        return ThreadActivity.decodeValues(changeIds);
    }

    public StoredThread withActivity(ThreadActivity activity) {
        Stream<Long> untaggedIds = changeIds.stream().filter(value -> !ThreadActivity.isTagged(value));
        return new StoredThread(
                thread,
                originSeq,
                quote,
                Stream.concat(untaggedIds, activity.encodeValues()).toList());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeDelimited(thread)
                .writeVarint(originSeq)
                .writeString(quote)
                .writeList(changeIds, ByteWriter::writeVarint);
    }
}
