package dev.lattice.gateway.auth;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.ReadableVersions;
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
 * @param historyFrom the first past version that the user may read, whatever {@code history} and {@code role} say, or 0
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
        String side,
        long historyFrom) {
    public static final String ALL_DOCUMENTS = Revocation.ALL_DOCUMENTS;

    /** No document ID contains it. */
    public static final String WILDCARD = "*";

    /** What a viewer's token without an issue time covers: the time in which the clients of a lost gateway are back. */
    private static final long RECOVERY_MILLIS = 10_000;

    /** Creates the grant of a user without the claims {@code side} and {@code historyFrom}. */
    public Grant(
            String user,
            String name,
            String scope,
            Role role,
            boolean history,
            long expiresAtMillis,
            long issuedAtMillis,
            long notBeforeMillis) {
        this(
                user,
                name,
                scope,
                role,
                history,
                expiresAtMillis,
                issuedAtMillis,
                notBeforeMillis,
                CommentThread.SHARED,
                0);
    }

    Grant withoutIssueTime() {
        return new Grant(user, name, scope, role, history, expiresAtMillis, 0, notBeforeMillis, side, historyFrom);
    }

    /** Returns the name that a write carries to the owner, or an empty string if it is the user's ID. */
    public String getAuthorName() {
        return name.equals(user) ? "" : name;
    }

    /** Returns the versions that the token permits reading without a resume token. */
    public ReadableVersions getHistoryVersions() {
        if (historyFrom > 0) {
            return ReadableVersions.startAt(historyFrom);
        }
        return history || role == Role.ADMIN ? ReadableVersions.ALL : ReadableVersions.NONE;
    }

    /** Returns the version through which the authors of entries are hidden from this user, or 1 if none are. */
    public long getFirstAttributedSeq() {
        return Math.max(1, historyFrom);
    }

    /** Returns whether the token permits reading every version. */
    public boolean canReadHistory() {
        return getHistoryVersions().contains(1);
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

    /** Returns the first past version that the token permits reading, or throws {@code HISTORY_FORBIDDEN} if there is none. */
    public long requireFirstHistorySeq() {
        ReadableVersions versions = getHistoryVersions();
        if (versions.equals(ReadableVersions.NONE)) {
            throw new RefusalException(
                    ErrorCode.HISTORY_FORBIDDEN, "Reading past versions or edits requires the history permission");
        }
        return versions.firstSeq();
    }

    /** Returns {@code seq}, or throws {@code HISTORY_FORBIDDEN} unless the token permits reading that version and all later ones. */
    public long requireVersion(long seq) {
        if (seq < requireFirstHistorySeq()) {
            throw new RefusalException(
                    ErrorCode.HISTORY_FORBIDDEN,
                    "The request needs a version before the token's historyFrom=" + historyFrom);
        }
        return seq;
    }
}
