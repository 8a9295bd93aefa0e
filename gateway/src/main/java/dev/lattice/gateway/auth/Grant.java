package dev.lattice.gateway.auth;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.comment.CommentThread;
import java.util.Optional;

/**
 * The verified claims of a token.
 *
 * @param name the display name
 * @param scope one document ID, or a prefix of IDs followed by {@link #WILDCARD}
 * @param issuedAtMillis 0 if the token does not say, so that every revocation of the user covers it
 * @param side the party whose private comments the user reads, or empty
 */
public record Grant(
        String user,
        String name,
        String scope,
        Role role,
        boolean history,
        long expiresAtMillis,
        long issuedAtMillis,
        long notBeforeMillis,
        String side) {
    public static final String ALL_DOCUMENTS = Revocation.ALL_DOCUMENTS;

    /** No document ID contains it. */
    public static final String WILDCARD = "*";

    /** What a viewer's token without an issue time covers: the time in which the clients of a lost gateway are back. */
    private static final long RECOVERY_MILLIS = 10_000;

    /** Creates the grant of a user without a side. */
    public Grant(
            String user,
            String name,
            String scope,
            Role role,
            boolean history,
            long expiresAtMillis,
            long issuedAtMillis,
            long notBeforeMillis) {
        this(user, name, scope, role, history, expiresAtMillis, issuedAtMillis, notBeforeMillis, CommentThread.SHARED);
    }

    Grant withoutIssueTime() {
        return new Grant(user, name, scope, role, history, expiresAtMillis, 0, notBeforeMillis, side);
    }

    /** Returns the name that a write carries to the owner, or an empty string if it is the user's ID. */
    public String getAuthorName() {
        return name.equals(user) ? "" : name;
    }

    public boolean canReadHistory() {
        return history || role == Role.ADMIN;
    }

    /**
     * Returns the time from which this token covers the entries of a document, or 0 if it covers all. An editor's token without an
     * issue time states no start of its access.
     */
    public long getCoverageStartMillis(long nowMillis) {
        if (canReadHistory()) {
            return 0;
        }
        return Math.max(
                notBeforeMillis, issuedAtMillis == 0 && !role.canEdit() ? nowMillis - RECOVERY_MILLIS : issuedAtMillis);
    }

    /** Returns the prefix of {@code scope}, or nothing if it names one document. */
    static Optional<String> findPrefix(String scope) {
        return scope.endsWith(WILDCARD) ? Optional.of(scope.substring(0, scope.length() - 1)) : Optional.empty();
    }

    /** Returns the prefix of the IDs that both {@code requestedPrefix} and the token cover, or throws {@code FORBIDDEN}. */
    public String restrictPrefix(String requestedPrefix) {
        String grantedPrefix = findPrefix(scope)
                .orElseThrow(() -> new RefusalException(
                        ErrorCode.FORBIDDEN, "The operation requires the claim docPrefix, or doc=*"));
        if (requestedPrefix.startsWith(grantedPrefix)) {
            return requestedPrefix;
        }
        if (grantedPrefix.startsWith(requestedPrefix)) {
            return grantedPrefix;
        }
        throw new RefusalException(ErrorCode.FORBIDDEN, "The token is not valid for prefix=" + requestedPrefix);
    }

    /** Throws {@code FORBIDDEN} unless the token gives at least {@code requiredRole} on the document. */
    public void requireRole(String requestedDocumentId, Role requiredRole) {
        if (!findPrefix(scope).map(requestedDocumentId::startsWith).orElse(scope.equals(requestedDocumentId))) {
            throw new RefusalException(
                    ErrorCode.FORBIDDEN, "The token is not valid for document " + requestedDocumentId);
        }
        if (role.compareTo(requiredRole) < 0) {
            throw new RefusalException(
                    ErrorCode.FORBIDDEN,
                    "The operation requires role=%s, but the token has role=%s"
                            .formatted(requiredRole.getWireName(), role.getWireName()));
        }
    }

    /** Throws {@code HISTORY_FORBIDDEN} unless the token permits reading past versions and the log. */
    public void requireHistory() {
        if (!canReadHistory()) {
            throw new RefusalException(
                    ErrorCode.HISTORY_FORBIDDEN, "Reading past versions or edits requires the history permission");
        }
    }
}
