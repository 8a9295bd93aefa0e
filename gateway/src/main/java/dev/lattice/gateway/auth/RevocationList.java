package dev.lattice.gateway.auth;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.Revocation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The union of the revocations that sequencers have sent, so a sequencer with an outdated list cannot undo one. */
public final class RevocationList {
    private static final int LOADING_RETRY_MILLIS = 100;

    private record Scope(String user, String documentId) {}

    private final Map<Scope, Long> issuedBeforeMillis = new HashMap<>();
    private boolean loaded;

    public static RefusalException createRefusal() {
        return new RefusalException(ErrorCode.TOKEN_REVOKED, "The token has been revoked");
    }

    /** Returns whether any of {@code revocations} is new. The first call must pass a sequencer's whole list. */
    public boolean addRevocations(List<Revocation> revocations) {
        loaded = true;
        boolean changed = false;
        for (Revocation revocation : revocations) {
            var scope = new Scope(revocation.user(), revocation.documentId());
            if (revocation.issuedBeforeMillis() > getIssuedBeforeMillis(scope)) {
                issuedBeforeMillis.put(scope, revocation.issuedBeforeMillis());
                changed = true;
            }
        }
        return changed;
    }

    public boolean isLoaded() {
        return loaded;
    }

    public boolean isRevoked(Grant grant, String documentId) {
        return isRevoked(grant.user(), grant.issuedAtMillis(), documentId);
    }

    boolean isRevoked(String user, long issuedAtMillis, String documentId) {
        return issuedAtMillis < getIssuedBeforeMillis(new Scope(user, Grant.ALL_DOCUMENTS))
                || issuedAtMillis < getIssuedBeforeMillis(new Scope(user, documentId));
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

    private long getIssuedBeforeMillis(Scope scope) {
        return issuedBeforeMillis.getOrDefault(scope, Long.MIN_VALUE);
    }
}
