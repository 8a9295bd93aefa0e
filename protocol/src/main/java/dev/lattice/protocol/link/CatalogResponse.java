package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.TypedMessage;
import java.util.List;

/** The answer to a {@link CatalogRequest}, in a {@link DocumentResponse.Catalog}. */
public sealed interface CatalogResponse extends TypedMessage {
    /** Reads one message. */
    static CatalogResponse readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case Documents.TYPE ->
                new Documents(fields.readList(DocumentSummary::readFrom), fields.readString(), fields.readBoolean());
            case Changes.TYPE ->
                new Changes(fields.readList(ShardChanges::readFrom), fields.readBoolean(), fields.readBoolean());
            case Cursor.TYPE -> new Cursor(fields.readBytes());
            default -> throw new MalformedDataException("Unknown catalog response type=" + type);
        };
    }

    /**
     * Documents and tombstones in ID order.
     *
     * @param lastId the last examined ID, or empty if no other follows
     * @param lacksShards whether the sequencer does not serve all requested shards. The answer is then empty
     */
    record Documents(List<DocumentSummary> documents, String lastId, boolean lacksShards) implements CatalogResponse {
        public static final int TYPE = 1;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(documents, (output, document) -> document.writeTo(output))
                    .writeString(lastId)
                    .writeBoolean(lacksShards);
        }
    }

    /**
     * Omits the shards whose position stays.
     *
     * @param hasMore whether {@code maxCount} has ended the read
     * @param lacksShards whether the sequencer does not serve all requested shards
     */
    record Changes(List<ShardChanges> shards, boolean hasMore, boolean lacksShards) implements CatalogResponse {
        public static final int TYPE = 2;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(shards, (output, shard) -> shard.writeTo(output))
                    .writeBoolean(hasMore)
                    .writeBoolean(lacksShards);
        }
    }

    /** The stored part of a cursor. */
    record Cursor(byte[] bytes) implements CatalogResponse {
        public static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeBytes(bytes);
        }
    }

    /**
     * The next part of one shard's pass; see {@link FeedPosition}.
     *
     * @param documents in ID order
     * @param lastId the last examined ID, or empty if the pass is complete
     */
    record ShardChanges(
            int shard, long recoveryEpoch, long nextStartIndex, List<DocumentSummary> documents, String lastId)
            implements Encodable {
        static ShardChanges readFrom(ByteReader reader) {
            return new ShardChanges(
                    reader.readVarint32(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readList(DocumentSummary::readFrom),
                    reader.readString());
        }

        /** Returns the position after the first {@code documentCount} documents, which is positive unless it covers all. */
        public FeedPosition advancePosition(FeedPosition position, int documentCount) {
            String afterId = documentCount == documents.size()
                    ? lastId
                    : documents.get(documentCount - 1).documentId();
            return afterId.isEmpty()
                    ? new FeedPosition(shard, recoveryEpoch, nextStartIndex, "", 0)
                    : new FeedPosition(shard, recoveryEpoch, position.startIndex(), afterId, nextStartIndex);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(shard)
                    .writeVarint(recoveryEpoch)
                    .writeVarint(nextStartIndex)
                    .writeList(documents, (output, document) -> document.writeTo(output))
                    .writeString(lastId);
        }
    }
}
