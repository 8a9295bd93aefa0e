package dev.lattice.protocol.link;

import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.TypedMessage;
import java.util.List;

/** A request about many documents of one sequencer, in a {@link DocumentRequest.Catalog}. */
public sealed interface CatalogRequest extends TypedMessage {
    /** Reads one message. */
    static CatalogRequest readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case ListDocuments.TYPE ->
                new ListDocuments(
                        fields.readString(),
                        fields.readString(),
                        fields.readVarint32(),
                        fields.readList(ByteReader::readVarint32));
            case ReadChanges.TYPE ->
                new ReadChanges(fields.readString(), fields.readVarint32(), fields.readList(FeedPosition::readFrom));
            case SaveCursor.TYPE -> new SaveCursor(RequestKey.readFrom(fields), fields.readBytes());
            case LoadCursor.TYPE -> new LoadCursor(RequestKey.readFrom(fields));
            default -> throw new MalformedDataException("Unknown catalog request type=" + type);
        };
    }

    /** Examines the first {@code maxCount} IDs after {@code afterId} in {@code shards}. Answered by {@code Documents}. */
    record ListDocuments(String prefix, String afterId, int maxCount, List<Integer> shards) implements CatalogRequest {
        public static final int TYPE = 1;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(prefix)
                    .writeString(afterId)
                    .writeVarint(maxCount)
                    .writeList(shards, (output, shard) -> output.writeVarint(shard));
        }
    }

    /** Continues from {@code positions} in their order, and examines up to {@code maxCount} IDs. Answered by {@code Changes}. */
    record ReadChanges(String prefix, int maxCount, List<FeedPosition> positions) implements CatalogRequest {
        public static final int TYPE = 2;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(prefix)
                    .writeVarint(maxCount)
                    .writeList(positions, (output, position) -> position.writeTo(output));
        }
    }

    /** Stores {@code bytes} in the shard of the frame's document ID. Answered by {@code Cursor}, without the bytes. */
    record SaveCursor(RequestKey key, byte[] bytes) implements CatalogRequest {
        public static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            key.writeTo(writer);
            writer.writeBytes(bytes);
        }
    }

    /** Answered by {@code Cursor}, or by the failure {@code CURSOR_EXPIRED}. */
    record LoadCursor(RequestKey key) implements CatalogRequest {
        public static final int TYPE = 4;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            key.writeTo(writer);
        }
    }
}
