package dev.lattice.sequencer.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The identity, last log number and status of a document: the state that every replica derives identically from its records.
 *
 * @param freeze null unless the document is frozen at {@code seq}
 * @param deleted whether this head is a tombstone, which is kept forever so that the ID cannot be created again
 * @param hasHadConflicts whether a conflict was ever reported. Clients of other documents need not ask for conflicts
 */
public record DocumentHead(long nonce, long seq, @Nullable FreezeStamp freeze, boolean deleted, boolean hasHadConflicts)
        implements Encodable {
    /** The head of a document that was never created. */
    public static final DocumentHead ABSENT = new DocumentHead(0, 0, null, false, false);

    private static final long MAX_GENERATION = (1L << 53) - 1;
    private static final int DELETED_FLAG = 1;
    private static final int CONFLICTS_FLAG = 2;

    static DocumentHead readFrom(ByteReader reader) {
        long nonce = reader.readInt64();
        long seq = reader.readVarint();
        FreezeStamp freeze = reader.readBoolean() ? FreezeStamp.readFrom(reader) : null;
        int flags = reader.readByte();
        return new DocumentHead(nonce, seq, freeze, (flags & DELETED_FLAG) != 0, (flags & CONFLICTS_FLAG) != 0);
    }

    public boolean exists() {
        return seq > 0;
    }

    /** Returns a number from 1 to 2^53 - 1 that changes when the document is re-created, restored into a new cluster, or continued by a forced recovery of its shard. */
    public long computeGeneration(long clusterId, long recoveryEpoch) {
        long originHash = (clusterId + recoveryEpoch) * 0x9E3779B97F4A7C15L;
        return Math.floorMod(nonce ^ originHash, MAX_GENERATION) + 1;
    }

    /** Returns the head after {@code record}. A record that this head already reflects changes nothing. */
    public DocumentHead applyRecord(LogRecord record) {
        if (record instanceof LogRecord.Deletion) {
            return new DocumentHead(nonce, seq, null, true, false);
        }
        if (record instanceof LogRecord.Freeze freezeRecord && !deleted) {
            return new DocumentHead(nonce, seq, freezeRecord.stamp(), false, hasHadConflicts);
        }
        if (record instanceof LogRecord.ConflictReport && !deleted) {
            return new DocumentHead(nonce, seq, freeze, false, true);
        }
        if (!(record instanceof LogRecord.Numbered numbered) || numbered.seq() <= seq) {
            return this;
        }
        if (numbered.seq() != seq + 1) {
            throw new MalformedDataException("Document %s has a gap: seq=%d follows headSeq=%d"
                    .formatted(record.documentId(), numbered.seq(), seq));
        }
        return new DocumentHead(
                record instanceof LogRecord.Creation creation ? creation.nonce() : nonce,
                numbered.seq(),
                freeze,
                deleted,
                hasHadConflicts);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeInt64(nonce).writeVarint(seq).writeBoolean(freeze != null);
        if (freeze != null) {
            freeze.writeTo(writer);
        }
        writer.writeByte((deleted ? DELETED_FLAG : 0) | (hasHadConflicts ? CONFLICTS_FLAG : 0));
    }
}
