package dev.lattice.log.transfer;

import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.TypedMessage;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link TransferRequest}. Each frame holds the request ID and one message. */
public sealed interface TransferResponse extends TypedMessage {
    /** Reads one message, or returns null for a type from a newer release. */
    static @Nullable TransferResponse readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case Entries.TYPE -> new Entries(EntryBatch.readFrom(fields), fields.readVarint(), fields.readVarint());
            case NotRetained.TYPE -> new NotRetained();
            case Chunk.TYPE -> Chunk.readFields(fields);
            case RangePage.TYPE -> new RangePage(fields.readBytes(), fields.readBytes(), Chunk.readFields(fields));
            case Unavailable.TYPE -> new Unavailable();
            default -> null;
        };
    }

    /** The entries that follow the requested index, with the source's commit and applied indexes. */
    record Entries(EntryBatch batch, long commitIndex, long appliedIndex) implements TransferResponse {
        static final int TYPE = 1;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            batch.writeTo(writer);
            writer.writeVarint(commitIndex).writeVarint(appliedIndex);
        }
    }

    /** The entries were compacted, so only a shard copy can replace them. */
    record NotRetained() implements TransferResponse {
        static final int TYPE = 2;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /** A part of the state at {@code position}. It is the first part unless {@code snapshotId} is the requested one. */
    record Chunk(long snapshotId, LogPosition position, List<KeyValue> items, boolean last, int checksum)
            implements TransferResponse {
        static final int TYPE = 3;

        Chunk(long snapshotId, LogPrefix prefix, List<KeyValue> items, boolean last) {
            this(snapshotId, prefix.position(), items, last, prefix.checksum());
        }

        static Chunk readFields(ByteReader fields) {
            return new Chunk(
                    fields.readVarint(),
                    LogPosition.readFrom(fields),
                    fields.readList(item -> new KeyValue(item.readBytes(), item.readBytes())),
                    fields.readBoolean(),
                    LogPrefix.readChecksum(fields));
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(snapshotId);
            position.writeTo(writer);
            writer.writeList(
                            items,
                            (target, item) -> target.writeBytes(item.key()).writeBytes(item.value()))
                    .writeBoolean(last)
                    .writeInt32(checksum);
        }

        LogPrefix getPrefix() {
            return new LogPrefix(position, checksum);
        }
    }

    /** The source cannot answer, or did not answer in time. */
    record Unavailable() implements TransferResponse {
        static final int TYPE = 4;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {}
    }

    /** {@code chunk} has every requested key below {@code readEndKey}. The source cannot read those from there to {@code nextKey}. */
    record RangePage(byte[] readEndKey, byte[] nextKey, Chunk chunk) implements TransferResponse {
        static final int TYPE = 5;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            chunk.writeFields(writer.writeBytes(readEndKey).writeBytes(nextKey));
        }
    }
}
