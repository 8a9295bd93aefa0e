package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.TypedMessage;

/** A request to a document's owner. A frame holds {@code requestId: varint}, {@code documentId: string} and the message. Any request may be answered by {@link DocumentResponse.Failure}. */
public sealed interface DocumentRequest extends TypedMessage {
    /** Reads one message. */
    static DocumentRequest readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case Create.TYPE -> new Create(fields.readString(), fields.readBytes());
            case ReadContent.TYPE -> new ReadContent(fields.readVarint());
            case ReadEntries.TYPE -> new ReadEntries(fields.readVarint(), fields.readVarint32());
            case SubmitEdit.TYPE ->
                new SubmitEdit(
                        fields.readString(),
                        fields.readString(),
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readBytes());
            case ReadPlacement.TYPE -> new ReadPlacement();
            default -> throw new MalformedDataException("Unknown message type=" + type);
        };
    }

    /** Creates the document from an encoded delta. Answered by {@code Committed}. */
    record Create(String user, byte[] content) implements DocumentRequest {
        public static final int TYPE = 1;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(user).writeBytes(content);
        }
    }

    /** Reads version {@code seq}, or the latest one linearizably if it is 0. Answered by {@code Content}. */
    record ReadContent(long seq) implements DocumentRequest {
        public static final int TYPE = 2;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq);
        }
    }

    /** Reads committed entries without loading a snapshot. Answered by {@code Entries}, with at most about 1 MiB but at least one entry; an empty answer is linearizable. */
    record ReadEntries(long afterSeq, int maxCount) implements DocumentRequest {
        public static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(afterSeq).writeVarint(maxCount);
        }
    }

    /** An edit that is not pipelined. Answered by {@code Committed}, with the original number for a duplicate. */
    record SubmitEdit(String user, String clientId, long clientSeq, long baseSeq, byte[] delta)
            implements DocumentRequest {
        public static final int TYPE = 4;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(user)
                    .writeString(clientId)
                    .writeVarint(clientSeq)
                    .writeVarint(baseSeq)
                    .writeBytes(delta);
        }
    }

    /** Answered by {@code Placement}. */
    record ReadPlacement() implements DocumentRequest {
        public static final int TYPE = 5;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }
}
