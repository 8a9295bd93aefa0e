package dev.lattice.gateway.stream;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive entries in one array, laid out as in an EDITS message so that sending them is one copy. */
final class EntrySegment {
    static final int MAX_BYTES = 32 << 10;
    /** The object headers and index nodes of a segment. */
    private static final int OVERHEAD_BYTES = 192;

    final EntryCache cache;
    final long firstSeq;
    private final ByteWriter entries = new ByteWriter();
    private int entryCount;
    /** The complete EDITS message of an entry that exceeds {@link Limits#PART_BYTES}. All of its readers share the array. */
    private byte @Nullable [] largeMessage;
    /** The end of the previous read, where the next one usually starts. */
    private int hintIndex;

    private int hintOffset;

    EntrySegment(EntryCache cache, long firstSeq) {
        this.cache = cache;
        this.firstSeq = firstSeq;
    }

    long getLastSeq() {
        return firstSeq + entryCount - 1;
    }

    int getRetainedBytes() {
        return OVERHEAD_BYTES + (largeMessage == null ? entries.getBuffer().length : largeMessage.length);
    }

    byte @Nullable [] getLargeMessage() {
        return largeMessage;
    }

    boolean hasRoomFor(byte[] entry) {
        return largeMessage == null
                && entry.length <= Limits.PART_BYTES
                && entries.size() + ByteWriter.getVarintSize(entry.length) + entry.length <= MAX_BYTES;
    }

    /** The segment must be empty or have room for {@code entry}. */
    void append(byte[] entry) {
        if (hasRoomFor(entry)) {
            entries.writeBytes(entry);
        } else {
            largeMessage = new ServerMessage.Edits(firstSeq, List.of(entry)).toBytes();
        }
        entryCount++;
    }

    /** Writes one EDITS message with the entries after {@code afterSeq}, through {@code lastSeq}. */
    void writeEdits(ByteWriter output, long afterSeq, long lastSeq) {
        int startOffset = findOffset((int) (afterSeq + 1 - firstSeq));
        int length = findOffset((int) (lastSeq + 1 - firstSeq)) - startOffset;
        long count = lastSeq - afterSeq;
        output.writeByte(ServerMessage.Edits.TYPE)
                .writeVarint(ByteWriter.getVarintSize(afterSeq + 1) + ByteWriter.getVarintSize(count) + length)
                .writeVarint(afterSeq + 1)
                .writeVarint(count)
                .writeRaw(entries.getBuffer(), startOffset, length);
    }

    private int findOffset(int index) {
        if (index == entryCount) {
            hintOffset = entries.size();
        } else if (index != hintIndex) {
            var reader = new ByteReader(entries.getBuffer(), 0, entries.size());
            for (int skipped = 0; skipped < index; skipped++) {
                reader.skipBytes(reader.readVarint32());
            }
            hintOffset = reader.getPosition();
        }
        hintIndex = index;
        return hintOffset;
    }
}
