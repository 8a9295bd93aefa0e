package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * Where the time of one edit went, as a gateway saw it. docs/operators/runbook.md defines the stages.
 *
 * @param timeMillis when it was acknowledged, by the gateway's wall clock
 * @param isReported whether its client reported it. Otherwise the client's two stages are unknown, and 0
 */
public record SlowEdit(
        long timeMillis,
        String user,
        boolean isReported,
        int clientWaitMillis,
        int clientLinkMillis,
        int gatewayMillis,
        int ownerMillis,
        int replicasMillis)
        implements Encodable {
    public static SlowEdit readFrom(ByteReader reader) {
        return new SlowEdit(
                reader.readVarint(),
                reader.readString(),
                reader.readBoolean(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.readVarint32(),
                reader.readVarint32());
    }

    public int getTotalMillis() {
        return clientWaitMillis + clientLinkMillis + gatewayMillis + ownerMillis + replicasMillis;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(timeMillis)
                .writeString(user)
                .writeBoolean(isReported)
                .writeVarint(clientWaitMillis)
                .writeVarint(clientLinkMillis)
                .writeVarint(gatewayMillis)
                .writeVarint(ownerMillis)
                .writeVarint(replicasMillis);
    }
}
