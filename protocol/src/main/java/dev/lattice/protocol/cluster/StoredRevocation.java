package dev.lattice.protocol.cluster;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A {@link Revocation} and whose quota it uses.
 *
 * @param requester the user whose token for this one document requested it, or {@link #OPERATOR}
 * @param requestIds identify the latest requests that it fulfils, oldest first, whose further attempts change nothing
 */
public record StoredRevocation(
        String user, String documentId, long issuedBeforeMillis, String requester, List<Long> requestIds) {
    /** The command line, or a token for all documents. It has no quota. */
    public static final String OPERATOR = "";

    private static final int MAX_REQUEST_ID_COUNT = 8;

    /** Records of release 0.1.0 have no requester, and those of 0.3.0 no request IDs. */
    public StoredRevocation {
        requester = Objects.requireNonNullElse(requester, OPERATOR);
        requestIds = Objects.requireNonNullElse(requestIds, List.of());
    }

    public StoredRevocation(String user, String documentId, long issuedBeforeMillis, String requester) {
        this(user, documentId, issuedBeforeMillis, requester, List.of());
    }

    public static StoredRevocation fromRevocation(Revocation revocation, String requester) {
        return new StoredRevocation(
                revocation.user(), revocation.documentId(), revocation.issuedBeforeMillis(), requester);
    }

    public StoredRevocation addRequestIds(List<Long> addedIds) {
        List<Long> ids =
                Stream.concat(requestIds.stream(), addedIds.stream()).distinct().toList();
        return new StoredRevocation(
                user,
                documentId,
                issuedBeforeMillis,
                requester,
                ids.subList(Math.max(0, ids.size() - MAX_REQUEST_ID_COUNT), ids.size()));
    }

    /** Returns whether this revocation refuses everything that {@code other} does, or is from another attempt of its request. */
    boolean fulfils(StoredRevocation other) {
        return toRevocation().covers(other.toRevocation()) || sharesRequestId(other);
    }

    boolean sharesRequestId(StoredRevocation other) {
        return !Collections.disjoint(requestIds, other.requestIds);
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
