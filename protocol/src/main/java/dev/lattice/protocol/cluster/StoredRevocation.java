package dev.lattice.protocol.cluster;

import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * A {@link Revocation} and whose quota it uses.
 *
 * @param requester the user whose token for this one document requested it, or {@link #OPERATOR}
 */
public record StoredRevocation(String user, String documentId, long issuedBeforeMillis, String requester) {
    /** The command line, or a token for all documents. It has no quota. */
    public static final String OPERATOR = "";

    /** Records of release 0.1.0 have no requester. */
    public StoredRevocation {
        requester = Objects.requireNonNullElse(requester, OPERATOR);
    }

    public static StoredRevocation fromRevocation(Revocation revocation, String requester) {
        return new StoredRevocation(
                revocation.user(), revocation.documentId(), revocation.issuedBeforeMillis(), requester);
    }

    public Revocation toRevocation() {
        return new Revocation(user, documentId, issuedBeforeMillis);
    }

    public boolean usesQuota() {
        return !requester.equals(OPERATOR);
    }

    int countBytes() {
        return toRevocation().toBytes().length + requester.getBytes(StandardCharsets.UTF_8).length;
    }
}
