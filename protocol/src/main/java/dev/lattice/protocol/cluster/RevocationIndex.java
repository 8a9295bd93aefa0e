package dev.lattice.protocol.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The union of all revocations that were added, by user and document. */
public final class RevocationIndex {
    private record Scope(String user, String documentId) {}

    private final Map<Scope, Long> issuedBeforeMillis = new HashMap<>();

    /** Returns those of {@code revocations} that are new. */
    public List<Revocation> addRevocations(List<Revocation> revocations) {
        List<Revocation> added = new ArrayList<>();
        for (Revocation revocation : revocations) {
            var scope = new Scope(revocation.user(), revocation.documentId());
            if (revocation.issuedBeforeMillis() > getIssuedBeforeMillis(scope)) {
                issuedBeforeMillis.put(scope, revocation.issuedBeforeMillis());
                added.add(revocation);
            }
        }
        return added;
    }

    public boolean isRevoked(String user, long issuedAtMillis, String documentId) {
        return issuedAtMillis < getIssuedBeforeMillis(new Scope(user, Revocation.ALL_DOCUMENTS))
                || issuedAtMillis < getIssuedBeforeMillis(new Scope(user, documentId));
    }

    private long getIssuedBeforeMillis(Scope scope) {
        return issuedBeforeMillis.getOrDefault(scope, Long.MIN_VALUE);
    }
}
