package dev.lattice.log.transport;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;

/** The first frame of every link between sequencers. */
public record Hello(long clusterId, String nodeId, String address, long incarnation, String receiverId)
        implements Encodable {
    private static final int PROTOCOL_VERSION = 1;

    /** Reads a frame, and checks that it is addressed to the node that would send {@code localHello}. */
    public static Hello readFrom(ByteReader reader, Hello localHello) {
        // A newer release keeps these fields, and speaks the version of the older side.
        reader.readVarint32();
        var hello = new Hello(
                reader.readVarint(),
                reader.readString(),
                reader.readString(),
                reader.readVarint(),
                reader.readString());
        if (hello.clusterId != localHello.clusterId || !hello.receiverId.equals(localHello.nodeId)) {
            throw new MalformedDataException("A link for nodeId=%s of clusterId=%d reached nodeId=%s of clusterId=%d"
                    .formatted(hello.receiverId, hello.clusterId, localHello.nodeId, localHello.clusterId));
        }
        return hello;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(PROTOCOL_VERSION).writeVarint(clusterId);
        writer.writeString(nodeId).writeString(address).writeVarint(incarnation).writeString(receiverId);
    }

    public Hello withReceiver(String newReceiverId) {
        return new Hello(clusterId, nodeId, address, incarnation, newReceiverId);
    }
}
