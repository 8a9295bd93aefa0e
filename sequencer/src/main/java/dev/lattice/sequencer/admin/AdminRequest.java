package dev.lattice.sequencer.admin;

import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.TypedMessage;

/**
 * What an operator's command sends to a sequencer, one at a time per link. Each is answered by a frame that holds {@code
 * true} and the stated result, or {@code false} and a {@code DocumentResponse.Failure}.
 */
public sealed interface AdminRequest extends TypedMessage {
    static AdminRequest readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case ReadCommitIndex.TYPE -> new ReadCommitIndex(fields.readVarint32());
            case OpenSnapshot.TYPE ->
                new OpenSnapshot(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.hasRemaining() ? fields.readString() : "",
                        fields.hasRemaining() ? fields.readString() : "");
            case LocateDamage.TYPE -> new LocateDamage();
            case ReadValues.TYPE -> new ReadValues();
            case ReadLog.TYPE -> new ReadLog(fields.readVarint());
            case RestorePart.TYPE -> new RestorePart(fields.readInt64(), fields.readBytes());
            case InspectDocument.TYPE -> new InspectDocument(fields.readString(), fields.readVarint());
            case CountGateways.TYPE -> new CountGateways();
            case ReadSeq.TYPE -> new ReadSeq(fields.readString());
            case StoreRevocation.TYPE -> new StoreRevocation(Revocation.readFrom(fields));
            default -> throw new MalformedDataException("Unknown message type=" + type);
        };
    }

    /** Asks the owner for an index that covers every acknowledged entry. Result: a varint. */
    record ReadCommitIndex(int shard) implements AdminRequest {
        static final int TYPE = 1;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard);
        }
    }

    /** Replaces the link's snapshot, or fails retryably until the replica has applied {@code minIndex}. Result: its applied index.
     *
     * @param startDocumentId values of lower IDs are skipped
     * @param endDocumentId likewise for this ID and higher ones, unless it is empty
     */
    record OpenSnapshot(int shard, long minIndex, String startDocumentId, String endDocumentId)
            implements AdminRequest {
        static final int TYPE = 2;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard)
                    .writeVarint(minIndex)
                    .writeString(startDocumentId)
                    .writeString(endDocumentId);
        }
    }

    /** Result: a list of the snapshot's next keys and values, which is empty at its end. */
    record ReadValues() implements AdminRequest {
        static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /** Result: an {@code EntryBatch} of the log entries after {@code afterIndex} that the snapshot retains. */
    record ReadLog(long afterIndex) implements AdminRequest {
        static final int TYPE = 4;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(afterIndex);
        }
    }

    /**
     * Commits an encoded {@code LogRecord.Restoration} at the owner, unless the document with {@code nonce} is already
     * restored. Result: whether it was appended.
     */
    record RestorePart(long nonce, byte[] part) implements AdminRequest {
        static final int TYPE = 5;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeInt64(nonce).writeBytes(part);
        }
    }

    /** Result: a list of delimited {@code DocumentActivity}, and a list of the IDs of the gateways that did not answer. */
    record InspectDocument(String documentId, long maxAgeMillis) implements AdminRequest {
        static final int TYPE = 60;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(documentId).writeVarint(maxAgeMillis);
        }
    }

    /** Asks the owner for a document's last committed number, and fails as a read of it would. Result: a varint. */
    record ReadSeq(String documentId) implements AdminRequest {
        static final int TYPE = 7;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(documentId);
        }
    }

    /** Stores an operator's revocation on the coordinators and on this sequencer's disk. No result. */
    record StoreRevocation(Revocation revocation) implements AdminRequest {
        static final int TYPE = 9;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            revocation.writeTo(writer);
        }
    }

    /** Result: the number of gateways that have a live link to this sequencer, as a varint. */
    record CountGateways() implements AdminRequest {
        static final int TYPE = 6;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /**
     * Result: a list with the bounds of the snapshot's first range of unreadable document IDs, if it has one. The start is
     * inclusive. The end is exclusive, and is omitted if the range reaches the end of the snapshot.
     */
    record LocateDamage() implements AdminRequest {
        static final int TYPE = 8;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }
}
