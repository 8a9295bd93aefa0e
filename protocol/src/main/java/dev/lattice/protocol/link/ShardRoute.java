package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * A sequencer's knowledge of a shard's owner. Gateways route to the highest epoch.
 *
 * @param owner node ID, or empty if there is none
 * @param serving true only if the sender is the owner, serves the shard and has a quorum
 */
public record ShardRoute(int shard, long epoch, String owner, boolean serving) implements Encodable {
    public static ShardRoute readFrom(ByteReader reader) {
        return new ShardRoute(reader.readVarint32(), reader.readVarint(), reader.readString(), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(shard).writeVarint(epoch).writeString(owner).writeBoolean(serving);
    }
}
