package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** The {@code host:port} of a sequencer's cluster links. */
public record NodeAddress(String nodeId, String address) implements Encodable {
    public static NodeAddress readFrom(ByteReader reader) {
        return new NodeAddress(reader.readString(), reader.readString());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(nodeId).writeString(address);
    }
}
