package dev.lattice.log.transfer;

import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogPrefix;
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
            case ReadEntries.TYPE -> ReadEntries.readFields(fields);
            case ReadChunk.TYPE ->
                new ReadChunk(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.readBytes(),
                        fields.readBoolean(),
                        fields.hasRemaining() ? fields.readVarint32() : 1);
            case ReadRange.TYPE ->
                new ReadRange(fields.readVarint32(), fields.readVarint(), fields.readBytes(), fields.readBytes());
            default -> null;
        };
    }

    /**
     * Reads committed entries or, unless {@code target} is {@link LogPosition#START}, the log that ends at {@code target}.
     * The page starts after the sender's {@code last} prefix if the source has that in memory, else after {@code
     * afterIndex}. It has up to {@code batchCount} times the source's batch size; release 0.4.0 ignores that field.
     */
    record ReadEntries(int shard, long afterIndex, LogPrefix last, LogPosition target, int batchCount)
            implements TransferRequest, ShardMessage {
        static final int TYPE = 1;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard).writeVarint(afterIndex);
            last.position().writeTo(writer);
            target.writeTo(writer);
            writer.writeInt32(last.checksum()).writeVarint(batchCount);
        }

        private static ReadEntries readFields(ByteReader fields) {
            int shard = fields.readVarint32();
            long afterIndex = fields.readVarint();
            LogPosition last = LogPosition.readFrom(fields);
            LogPosition target = LogPosition.readFrom(fields);
            return new ReadEntries(
                    shard,
                    afterIndex,
                    new LogPrefix(last, LogPrefix.readChecksum(fields)),
                    target,
                    fields.hasRemaining() ? fields.readVarint32() : 1);
        }
    }

    /** Reads stored state from {@code startKey}. For an unknown {@code snapshotId}, the source starts a new snapshot.
     * With {@code acceptsGaps}, a damaged source answers with a {@link TransferResponse.RangePage} instead of refusing.
     * The chunk has up to {@code batchCount} times the source's batch size; earlier releases ignore that field. */
    record ReadChunk(int shard, long snapshotId, byte[] startKey, boolean acceptsGaps, int batchCount)
            implements TransferRequest, ShardMessage {
        static final int TYPE = 2;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard)
                    .writeVarint(snapshotId)
                    .writeBytes(startKey)
                    .writeBoolean(acceptsGaps)
                    .writeVarint(batchCount);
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
