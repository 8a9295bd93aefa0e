package dev.lattice.protocol.link;

import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * What a gateway announces to the sequencers, which pass it on to the other gateways.
 *
 * @param cell the group within which its health is judged; empty by default
 * @param url where clients reach it, or empty if it advertises none
 * @param zone its failure domain; empty by default
 */
public record GatewayIdentity(String gatewayId, String cell, String url, NodeRelease release, String zone)
        implements Encodable {
    public GatewayIdentity(String gatewayId, String cell, String url, String zone) {
        this(gatewayId, cell, url, NodeRelease.CURRENT, zone);
    }

    public GatewayIdentity(String gatewayId, String cell, String url) {
        this(gatewayId, cell, url, "");
    }

    public GatewayIdentity(String gatewayId) {
        this(gatewayId, "", "");
    }

    public static GatewayIdentity readFrom(ByteReader reader) {
        return new GatewayIdentity(
                reader.readString(),
                reader.readString(),
                reader.readString(),
                NodeRelease.readFrom(reader),
                reader.readString());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(gatewayId).writeString(cell).writeString(url);
        release.writeTo(writer);
        writer.writeString(zone);
    }
}
