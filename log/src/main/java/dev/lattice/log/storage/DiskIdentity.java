package dev.lattice.log.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * Which node wrote a disk, and in which of its starts.
 *
 * @param requestedIncarnation written before the coordinator records it; a disk with a lower one is known to be old
 * @param confirmedIncarnation written after the coordinator has recorded it; only this one can prove a disk current,
 *     because an interrupted start on another disk may have requested the same number
 */
public record DiskIdentity(long clusterId, String nodeId, long requestedIncarnation, long confirmedIncarnation)
        implements Encodable {
    static DiskIdentity readFrom(ByteReader reader) {
        return new DiskIdentity(reader.readVarint(), reader.readString(), reader.readVarint(), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(clusterId).writeString(nodeId);
        writer.writeVarint(requestedIncarnation).writeVarint(confirmedIncarnation);
    }
}
