package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.List;

/**
 * What one event loop of a gateway knows about a document, for an operator.
 *
 * @param clients at most {@link #MAX_ROW_COUNT} of its {@code clientCount} connections
 * @param slowEdits the latest {@link #MAX_ROW_COUNT} at most
 */
public record DocumentActivity(String gatewayId, int clientCount, List<Client> clients, List<SlowEdit> slowEdits)
        implements Encodable {
    public static final int MAX_ROW_COUNT = 500;

    /** One connection. */
    public record Client(String user, String clientId, String role) {}

    public static DocumentActivity readFrom(ByteReader reader) {
        return new DocumentActivity(
                reader.readString(),
                reader.readVarint32(),
                reader.readList(list -> new Client(list.readString(), list.readString(), list.readString())),
                reader.readList(list -> SlowEdit.readFrom(list.readDelimited())));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(gatewayId)
                .writeVarint(clientCount)
                .writeList(
                        clients,
                        (output, client) -> output.writeString(client.user())
                                .writeString(client.clientId())
                                .writeString(client.role()))
                .writeList(slowEdits, ByteWriter::writeDelimited);
    }
}
