package dev.lattice.sequencer.admin;

import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.TypedMessage;
import java.util.List;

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
            case RestoreParts.TYPE ->
                new RestoreParts(fields.readList(part -> new RestorePart(part.readInt64(), part.readBytes())));
            case HasDocument.TYPE -> new HasDocument(fields.readString());
            case DeletePartialRestore.TYPE -> new DeletePartialRestore(fields.readString());
            case FollowLog.TYPE -> new FollowLog(fields.readList(LogCursor::readFrom), fields.readVarint32());
            case InspectDocument.TYPE -> new InspectDocument(fields.readString(), fields.readVarint());
            case CountGateways.TYPE -> new CountGateways();
            case ReadSeq.TYPE -> new ReadSeq(fields.readString());
            case StoreRevocation.TYPE ->
                new StoreRevocation(Revocation.readFrom(fields), fields.hasRemaining() && fields.readBoolean());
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

    /** An encoded {@code LogRecord.Restoration} of the document with {@code nonce}. */
    record RestorePart(long nonce, byte[] part) {}

    /**
     * Commits one part each of different documents at their owner, except for those that are already restored. Result: a
     * list with a delimited answer for each part, whose result is whether it was appended.
     */
    record RestoreParts(List<RestorePart> parts) implements AdminRequest {
        static final int TYPE = 10;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(
                    parts, (target, part) -> target.writeInt64(part.nonce()).writeBytes(part.part()));
        }
    }

    /** Asks the owner about an ID, and fails if its document is deleted. Result: false also for a half-written restore. */
    record HasDocument(String documentId) implements AdminRequest {
        static final int TYPE = 12;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(documentId);
        }
    }

    /** Deletes what an interrupted restore has written under an ID. Result: false if the ID has no such values. */
    record DeletePartialRestore(String documentId) implements AdminRequest {
        static final int TYPE = 13;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(documentId);
        }
    }

    /** The last entry of a shard that a follower has. */
    record LogCursor(int shard, long recoveryEpoch, long index) {
        /** The index of a follower that has none. */
        public static final long NO_INDEX = -1;

        private static LogCursor readFrom(ByteReader reader) {
            return new LogCursor(reader.readVarint32(), reader.readVarint(), reader.readVarint() - 1);
        }

        private static void write(ByteWriter writer, LogCursor cursor) {
            writer.writeVarint(cursor.shard).writeVarint(cursor.recoveryEpoch).writeVarint(cursor.index + 1);
        }
    }

    /**
     * Reads the committed entries after each cursor, in order, until they reach {@code maxBytes}. Result: a {@link
     * LogAnswer} with a page for each of these shards that the node serves. If the entries are not retained or the recovery epoch
     * differs, the page is empty and starts at the commit index.
     */
    record FollowLog(List<LogCursor> cursors, int maxBytes) implements AdminRequest {
        static final int TYPE = 11;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(cursors, LogCursor::write).writeVarint(maxBytes);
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

    /** Stores an operator's revocation on the coordinators and on this sequencer's disk, or only enforces it if {@code isStored}. No result. */
    record StoreRevocation(Revocation revocation, boolean isStored) implements AdminRequest {
        static final int TYPE = 9;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            revocation.writeTo(writer);
            writer.writeBoolean(isStored);
        }
    }

    /** Result: the number of gateways that have a live link to this sequencer, and the cluster's time in milliseconds, as varints. */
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
