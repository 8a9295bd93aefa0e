package dev.lattice.sequencer.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;

/** The identity and last log number of a document: the state that every replica derives identically from its records. */
public record DocumentHead(long nonce, long seq) implements Encodable {
    /** The head of a document that was never created. */
    public static final DocumentHead ABSENT = new DocumentHead(0, 0);

    private static final long MAX_GENERATION = (1L << 53) - 1;

    static DocumentHead readFrom(ByteReader reader) {
        return new DocumentHead(reader.readInt64(), reader.readVarint());
    }

    public boolean exists() {
        return seq > 0;
    }

    /** Returns a number from 1 to 2^53 - 1 that changes when the document is re-created, restored into a new cluster, or continued by a forced recovery of its shard. */
    public long computeGeneration(long clusterId, long recoveryEpoch) {
        return Math.floorMod(nonce ^ ((clusterId + recoveryEpoch) * 0x9E3779B97F4A7C15L), MAX_GENERATION) + 1;
    }

    /** Returns the head after {@code record}. A record that this head already reflects changes nothing. */
    public DocumentHead applyRecord(LogRecord record) {
        if (!(record instanceof LogRecord.Numbered numbered) || numbered.seq() <= seq) {
            return this;
        }
        if (numbered.seq() != seq + 1) {
            throw new MalformedDataException("Document %s has a gap: seq=%d follows headSeq=%d"
                    .formatted(record.documentId(), numbered.seq(), seq));
        }
        return new DocumentHead(
                record instanceof LogRecord.Creation creation ? creation.nonce() : nonce, numbered.seq());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeInt64(nonce).writeVarint(seq);
    }
}
