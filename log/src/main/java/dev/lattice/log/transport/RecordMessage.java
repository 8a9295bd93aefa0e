package dev.lattice.log.transport;

import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.TypedMessage;
import dev.lattice.runtime.MetadataStore.Versioned;

/** A message whose first field is its shard's record. */
public interface RecordMessage extends TypedMessage, ShardMessage {
    Versioned<ShardRecord> record();

    @Override
    default int shard() {
        return record().value().shard();
    }

    @Override
    default void writeFields(ByteWriter writer) {
        RecordCodec.writeRecord(writer, record());
    }
}
