package dev.lattice.log.transfer;

import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.transport.ShardMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.TypedMessage;
import org.jspecify.annotations.Nullable;

/** A request on a bulk link. Each frame holds a request ID and one message. */
public sealed interface TransferRequest extends TypedMessage {
    /** Reads one message, or returns null for a type from a newer release. */
    static @Nullable TransferRequest readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case ReadEntries.TYPE ->
                new ReadEntries(
                        fields.readVarint32(),
                        fields.readVarint(),
                        LogPosition.readFrom(fields),
                        LogPosition.readFrom(fields));
            case ReadChunk.TYPE -> new ReadChunk(fields.readVarint32(), fields.readVarint(), fields.readBytes());
            case ReadRange.TYPE ->
                new ReadRange(fields.readVarint32(), fields.readVarint(), fields.readBytes(), fields.readBytes());
            default -> null;
        };
    }

    /**
     * Reads committed entries or, unless {@code target} is {@link LogPosition#START}, the log that ends at {@code target}.
     * The page starts after the sender's {@code last} position if the source has that in memory, else after {@code
     * afterIndex}.
     */
    record ReadEntries(int shard, long afterIndex, LogPosition last, LogPosition target)
            implements TransferRequest, ShardMessage {
        static final int TYPE = 1;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(afterIndex);
            last.writeTo(writer);
            target.writeTo(writer);
        }
    }

    /** Reads stored state from {@code startKey}. For an unknown {@code snapshotId}, the source starts a new snapshot. */
    record ReadChunk(int shard, long snapshotId, byte[] startKey) implements TransferRequest, ShardMessage {
        static final int TYPE = 2;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(snapshotId).writeBytes(startKey);
        }
    }

    /** Reads a page of {@code [startKey, endKey)}, for a repair. For an unknown {@code snapshotId}, the source starts a new snapshot. */
    record ReadRange(int shard, long snapshotId, byte[] startKey, byte[] endKey)
            implements TransferRequest, ShardMessage {
        static final int TYPE = 3;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard)
                    .writeVarint(snapshotId)
                    .writeBytes(startKey)
                    .writeBytes(endKey);
        }
    }
}
