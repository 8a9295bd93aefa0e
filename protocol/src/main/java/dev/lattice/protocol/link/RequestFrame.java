package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * One frame from a gateway on a request link. Release 0.1.0 omits {@code acceptsParts}, and releases before feature level 2
 * omit {@code user}.
 *
 * @param user whose shares the request counts against, or empty
 */
public record RequestFrame(
        long requestId, String documentId, DocumentRequest request, boolean acceptsParts, String user)
        implements Encodable {
    public static RequestFrame readFrom(ByteReader reader) {
        return new RequestFrame(
                reader.readVarint(),
                reader.readString(),
                DocumentRequest.readFrom(reader),
                reader.hasRemaining() && reader.readBoolean(),
                reader.hasRemaining() ? reader.readString() : "");
    }

    /** A gateway that names no user may be one that joins the parts of a content only. */
    public boolean acceptsPartsOf(DocumentResponse.Divisible response) {
        return response instanceof DocumentResponse.Content ? acceptsParts : !user.isEmpty();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        request.writeTo(writer.writeVarint(requestId).writeString(documentId));
        writer.writeBoolean(acceptsParts).writeString(user);
    }
}
