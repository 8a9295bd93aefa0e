package dev.lattice.log.transport;

import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.MetadataStore.Versioned;

/** Encodes shard records, which peers pass on so that a node cut off from the coordinators still learns them. */
final class RecordCodec {
    private RecordCodec() {}

    static Versioned<ShardRecord> readRecord(ByteReader reader) {
        var record = new ShardRecord(
                reader.readVarint32(),
                reader.readVarint(),
                reader.readString(),
                reader.readList(ByteReader::readString),
                reader.readList(ByteReader::readString),
                reader.readVarint());
        return new Versioned<>(record, reader.readVarint32());
    }

    static void writeRecord(ByteWriter writer, Versioned<ShardRecord> versioned) {
        ShardRecord record = versioned.value();
        writer.writeVarint(record.shard()).writeVarint(record.epoch()).writeString(record.owner());
        writer.writeList(record.replicas(), ByteWriter::writeString);
        writer.writeList(record.nextReplicas(), ByteWriter::writeString);
        writer.writeVarint(record.recoveryEpoch()).writeVarint(versioned.version());
    }
}
