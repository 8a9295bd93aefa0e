package dev.lattice.protocol.cluster;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * Refuses the tokens of {@code user} whose {@code iat} claim is before {@code issuedBeforeMillis}.
 *
 * @param documentId the document for which they are refused, or {@link #ALL_DOCUMENTS}
 */
public record Revocation(String user, String documentId, long issuedBeforeMillis) implements Encodable {
    public static final String ALL_DOCUMENTS = "*";

    /** The cluster's clock is no more precise. */
    public static final long CLOCK_TOLERANCE_MILLIS = 1_000;

    public static Revocation readFrom(ByteReader reader) {
        return new Revocation(reader.readString(), reader.readString(), reader.readVarint());
    }

    /** Returns whether this revocation refuses everything that {@code other} refuses. */
    public boolean covers(Revocation other) {
        return user.equals(other.user)
                && (documentId.equals(ALL_DOCUMENTS) || documentId.equals(other.documentId))
                && issuedBeforeMillis >= other.issuedBeforeMillis;
    }

    /** Returns whether this is dated after {@code nowMillis}, as only a gateway's extension of a requested revocation is. */
    public boolean isExtension(long nowMillis) {
        return issuedBeforeMillis > nowMillis + CLOCK_TOLERANCE_MILLIS;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(user).writeString(documentId).writeVarint(issuedBeforeMillis);
    }
}
