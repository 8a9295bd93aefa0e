package dev.lattice.gateway.auth;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.RevocationIndex;
import java.util.List;

/** The union of the revocations that sequencers have sent, so a sequencer with an outdated list cannot undo one. */
public final class RevocationList {
    private static final int LOADING_RETRY_MILLIS = 100;

    private final RevocationIndex index = new RevocationIndex();
    private boolean loaded;

    public static RefusalException createRefusal() {
        return new RefusalException(ErrorCode.TOKEN_REVOKED, "The token has been revoked");
    }

    /** Returns those of {@code revocations} that are new. The first call must pass a sequencer's whole list. */
    public List<Revocation> addRevocations(List<Revocation> revocations) {
        loaded = true;
        return index.addRevocations(revocations);
    }

    public boolean isLoaded() {
        return loaded;
    }

    public boolean isRevoked(Grant grant, String documentId) {
        return isRevoked(grant.user(), grant.issuedAtMillis(), documentId);
    }

    boolean isRevoked(String user, long issuedAtMillis, String documentId) {
        return index.isRevoked(user, issuedAtMillis, documentId);
    }

    /** Refuses every token until the list has arrived, or a restart would admit revoked ones. */
    public void requireNotRevoked(Grant grant, String documentId) {
        if (!loaded) {
            throw new RefusalException(
                    ErrorCode.UNAVAILABLE, "The gateway has not yet reached a sequencer", LOADING_RETRY_MILLIS);
        }
        if (isRevoked(grant, documentId)) {
            throw createRefusal();
        }
    }
}
