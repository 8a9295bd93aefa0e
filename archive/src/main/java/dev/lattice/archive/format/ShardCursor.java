package dev.lattice.archive.format;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.sequencer.admin.LogPage;

/**
 * How much of a shard's log the segments hold: every entry in {@code (startIndex, index]}.
 *
 * @param startSequence the segment that first had {@code startIndex}
 * @param completeMillis every entry that was committed before this time has at most {@code index}
 * @param byteCount the size of all entries that were ever archived
 */
public record ShardCursor(
        long recoveryEpoch, long startSequence, long startIndex, long index, long completeMillis, long byteCount) {
    /** The cursor of a shard whose owner has not answered yet. */
    public static final ShardCursor UNKNOWN = new ShardCursor(0, 0, 0, AdminRequest.LogCursor.NO_INDEX, 0, 0);

    static ShardCursor readFrom(ByteReader reader) {
        return new ShardCursor(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint() - 1,
                reader.readVarint(),
                reader.readVarint());
    }

    static void write(ByteWriter writer, ShardCursor cursor) {
        writer.writeVarint(cursor.recoveryEpoch)
                .writeVarint(cursor.startSequence)
                .writeVarint(cursor.startIndex)
                .writeVarint(cursor.index + 1)
                .writeVarint(cursor.completeMillis)
                .writeVarint(cursor.byteCount);
    }

    public boolean isKnown() {
        return index != AdminRequest.LogCursor.NO_INDEX;
    }

    public boolean hasSamePosition(ShardCursor other) {
        return recoveryEpoch == other.recoveryEpoch && index == other.index;
    }

    /** Returns the cursor after {@code page}, whose request arrived at {@code requestMillis} for segment {@code sequence}. */
    public ShardCursor addPage(LogPage page, long sequence, long requestMillis) {
        boolean isContiguous = page.recoveryEpoch() == recoveryEpoch && page.afterIndex() == index;
        return new ShardCursor(
                page.recoveryEpoch(),
                isContiguous ? startSequence : sequence,
                isContiguous ? startIndex : page.afterIndex(),
                page.lastIndex(),
                page.isComplete() ? requestMillis : completeMillis,
                byteCount + page.entries().length);
    }
}
