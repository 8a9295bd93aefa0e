package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * How far a consumer of the change feed has read one shard. It reads in <em>passes</em>: each visits, in ID order, the
 * documents whose latest change has a log index of at least {@code startIndex}.
 *
 * @param startIndex 0 selects every document
 * @param afterId the last ID of an unfinished pass, or empty
 * @param nextStartIndex the {@code startIndex} of the pass after an unfinished one, or 0
 */
public record FeedPosition(int shard, long recoveryEpoch, long startIndex, String afterId, long nextStartIndex)
        implements Encodable {
    public static FeedPosition createInitial(int shard) {
        return new FeedPosition(shard, 0, 0, "", 0);
    }

    static FeedPosition readFrom(ByteReader reader) {
        return new FeedPosition(
                reader.readVarint32(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readString(),
                reader.readVarint());
    }

    public boolean isInitial() {
        return startIndex == 0 && !isInPass();
    }

    public boolean isInPass() {
        return !afterId.isEmpty();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(shard)
                .writeVarint(recoveryEpoch)
                .writeVarint(startIndex)
                .writeString(afterId)
                .writeVarint(nextStartIndex);
    }
}
