package dev.lattice.store;

import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.Encodable;

/**
 * Decides when a replica writes a snapshot of a document, and which snapshots it keeps. See journal/document-storage.md.
 *
 * <p>The <em>weight</em> of entries estimates the cost of replaying them, in bytes of snapshot that take as long to
 * load. A snapshot is due when the entries after the latest one weigh about as much as it does. It replaces the latest
 * one, except that one per {@link #RETENTION_FACTOR} such intervals is retained for reads of past versions. So the cost of
 * snapshots per edit, and the cost of a read per byte of content, depend on neither the history nor the document size.
 *
 * @param latestSeq the latest snapshot; entry 1 serves as the first one
 * @param latestBytes its size; before entry 1, the size of all staged parts
 * @param tailWeight the weight of the entries after {@code latestSeq}
 * @param unretainedWeight the weight between the last retained snapshot and {@code latestSeq}; 0 if that is retained
 */
record SnapshotSchedule(long latestSeq, long latestBytes, long tailWeight, long unretainedWeight) implements Encodable {
    static final SnapshotSchedule INITIAL = new SnapshotSchedule(0, 0, 0, 0);

    private static final int ENTRY_BASE_WEIGHT = 24;
    private static final int FORMATTED_LENGTH_PER_WEIGHT = 64;

    /** Below the cost of the replay, or a few small edits would make a replica retain a snapshot. */
    private static final int REWRITTEN_BYTES_PER_WEIGHT = 64;

    /** A count, a retain, and a list of one attribute with the shortest key. Keystrokes are shorter, and are not decoded. */
    private static final int MIN_FORMAT_DELTA_BYTES = 9;

    private static final int MIN_INTERVAL_WEIGHT = 8192;
    private static final int RETENTION_FACTOR = 8;

    static SnapshotSchedule readFrom(ByteReader reader) {
        return new SnapshotSchedule(reader.readVarint(), reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    SnapshotSchedule addPart(int byteCount) {
        return new SnapshotSchedule(0, latestBytes + byteCount, 0, 0);
    }

    SnapshotSchedule addEntry(long seq, byte[] delta) {
        if (seq == 1) {
            StagedContent staged = StagedContent.parseStoredDelta(delta);
            return new SnapshotSchedule(1, staged == null ? delta.length : staged.byteCount(), 0, 0);
        }
        // A few bytes can format the whole document.
        int formattedLength = delta.length < MIN_FORMAT_DELTA_BYTES
                ? 0
                : DeltaCodec.decode(delta).getFormattedLength();
        long weight = ENTRY_BASE_WEIGHT + (long) delta.length + formattedLength / FORMATTED_LENGTH_PER_WEIGHT;
        return new SnapshotSchedule(latestSeq, latestBytes, tailWeight + weight, unretainedWeight);
    }

    SnapshotSchedule addRewrittenBytes(long byteCount) {
        return new SnapshotSchedule(
                latestSeq, latestBytes, tailWeight + byteCount / REWRITTEN_BYTES_PER_WEIGHT, unretainedWeight);
    }

    /** {@code nonce} varies the interval by 25% either way, so that documents with equal load are not all due at once. */
    boolean isSnapshotDue(long nonce) {
        long intervalWeight = getIntervalWeight();
        return tailWeight >= intervalWeight * 3 / 4 + Math.floorMod(nonce, 256) * intervalWeight / 512;
    }

    boolean isLatestRetained() {
        return unretainedWeight == 0;
    }

    SnapshotSchedule addSnapshot(long seq, int byteCount) {
        long weight = unretainedWeight + tailWeight;
        return new SnapshotSchedule(seq, byteCount, 0, weight >= RETENTION_FACTOR * getIntervalWeight() ? 0 : weight);
    }

    /** Waits another interval after a snapshot could not be built. */
    SnapshotSchedule postponeSnapshot() {
        return new SnapshotSchedule(latestSeq, latestBytes, 0, unretainedWeight);
    }

    private long getIntervalWeight() {
        return Math.max(MIN_INTERVAL_WEIGHT, latestBytes);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(latestSeq)
                .writeVarint(latestBytes)
                .writeVarint(tailWeight)
                .writeVarint(unretainedWeight);
    }
}
