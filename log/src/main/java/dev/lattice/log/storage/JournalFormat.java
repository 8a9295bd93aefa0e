package dev.lattice.log.storage;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;

/**
 * The content of a journal record: a version byte, then operations. The version is the cluster's feature level, so that
 * a release which does not support that level refuses the disk. Each operation overwrites state, so replaying a
 * record twice, or starting from any record before the second-last checkpoint, gives the same result.
 */
public final class JournalFormat {

    private static final int IDENTITY = 1;
    private static final int STATE = 2;
    private static final int ENTRIES = 3;
    private static final int DELEGATE_STATE = 4;
    private static final int FIRST_DELEGATE_INCARNATION = 5;

    /** Receives the operations of a record. */
    public interface Visitor {
        void visitIdentity(DiskIdentity identity);

        void visitState(int shard, ReplicaState state);

        /** The shard's log now ends with {@code batch}. */
        void visitEntries(int shard, EntryBatch batch);

        default void visitDelegateState(int shard, DelegateState state) {}

        default void visitFirstDelegateIncarnation(long incarnation) {}
    }

    private JournalFormat() {}

    static void writeIdentity(ByteWriter writer, DiskIdentity identity) {
        identity.writeTo(writer.writeByte(IDENTITY));
    }

    static void writeState(ByteWriter writer, int shard, ReplicaState state) {
        state.writeTo(writer.writeByte(STATE).writeVarint(shard));
    }

    static void writeEntries(ByteWriter writer, int shard, EntryBatch batch) {
        batch.writeTo(writer.writeByte(ENTRIES).writeVarint(shard));
    }

    static void writeDelegateState(ByteWriter writer, int shard, DelegateState state) {
        state.writeTo(writer.writeByte(DELEGATE_STATE).writeVarint(shard));
    }

    static void writeFirstDelegateIncarnation(ByteWriter writer, long incarnation) {
        writer.writeByte(FIRST_DELEGATE_INCARNATION).writeVarint(incarnation);
    }

    public static void readRecord(byte[] record, Visitor visitor) {
        var reader = new ByteReader(record);
        int version = reader.readByte();
        if (version < FeatureLevel.INITIAL || version > FeatureLevel.HIGHEST) {
            throw new IllegalStateException("Cannot read journal format version=%d: this release reads up to version=%d"
                    .formatted(version, FeatureLevel.HIGHEST));
        }
        while (reader.hasRemaining()) {
            int operation = reader.readByte();
            switch (operation) {
                case IDENTITY -> visitor.visitIdentity(DiskIdentity.readFrom(reader));
                case STATE -> visitor.visitState(reader.readVarint32(), ReplicaState.readFrom(reader));
                case ENTRIES -> visitor.visitEntries(reader.readVarint32(), EntryBatch.readFrom(reader));
                case DELEGATE_STATE ->
                    visitor.visitDelegateState(reader.readVarint32(), DelegateState.readFrom(reader));
                case FIRST_DELEGATE_INCARNATION -> visitor.visitFirstDelegateIncarnation(reader.readVarint());
                default -> throw new MalformedDataException("Unknown journal operation=" + operation);
            }
        }
    }
}
