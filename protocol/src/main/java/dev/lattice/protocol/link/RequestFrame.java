package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import java.util.OptionalLong;

/**
 * One frame from a gateway on a request link.
 *
 * @param user whose shares the request counts against, or empty
 * @param tokenIssuedAtMillis that of the token of {@code user}, by which the owner refuses a request that its gateway has admitted
 *     without knowing of a revocation
 */
public record RequestFrame(
        long requestId, String documentId, DocumentRequest request, String user, OptionalLong tokenIssuedAtMillis)
        implements Encodable {
    public RequestFrame(long requestId, String documentId, DocumentRequest request, String user) {
        this(requestId, documentId, request, user, OptionalLong.empty());
    }

    public static RequestFrame readFrom(ByteReader reader) {
        long requestId = reader.readVarint();
        String documentId = reader.readString();
        DocumentRequest request = DocumentRequest.readFrom(reader);
        reader.readBoolean();
        return new RequestFrame(
                requestId,
                documentId,
                request,
                reader.readString(),
                reader.hasRemaining() ? OptionalLong.of(reader.readInt64()) : OptionalLong.empty());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        request.writeTo(writer.writeVarint(requestId).writeString(documentId));
        // Tells an owner of release 0.4.0 to send a large content in parts.
        writer.writeBoolean(true).writeString(user);
        tokenIssuedAtMillis.ifPresent(writer::writeInt64);
    }
}
