package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.ResumeClaims;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.client.ServerMessage;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one connection may do: its grant with its expiry and refreshes, and the resume token that follows from it. */
final class SessionAccess {
    private static final long MAX_TOKEN_LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(3_650);
    private static final int MAX_PENDING_REFRESHES = 4;

    private final StreamContext context;
    private final ClientSession session;
    private @Nullable Grant grant;
    private long expiryNanos = Long.MAX_VALUE;
    private int pendingRefreshCount;

    /** Those of {@link #resumeToken}, for the current grant. Null until OPENED is sent. */
    private @Nullable ResumeClaims resumeClaims;

    private byte[] resumeToken = {};

    SessionAccess(StreamContext context, ClientSession session) {
        this.context = context;
        this.session = session;
    }

    boolean isAuthenticated() {
        return grant != null;
    }

    Grant getGrant() {
        return Objects.requireNonNull(grant);
    }

    long getExpiryNanos() {
        return expiryNanos;
    }

    long getRemainingLifetimeMillis() {
        return Math.max(
                0, TimeUnit.NANOSECONDS.toMillis(expiryNanos - context.loop().getNanoTime()));
    }

    boolean isRevoked() {
        return grant != null && context.revocations().isRevoked(grant, session.getDocumentId());
    }

    ReadableVersions findReadableVersions() {
        return context.resumeTokens().findReadableVersions(resumeClaims, getGrant(), session.getDocumentId());
    }

    /** Converts the expiry to monotonic time, so that a step of the wall clock does not affect open connections. */
    void adoptGrant(Grant newGrant) {
        newGrant.requireRole(session.getDocumentId(), Role.VIEWER);
        context.revocations().requireNotRevoked(newGrant, session.getDocumentId());
        grant = newGrant;
        long lifetimeMillis = Math.min(context.authenticator().getRemainingMillis(newGrant), MAX_TOKEN_LIFETIME_MILLIS);
        expiryNanos = context.loop().getNanoTime() + TimeUnit.MILLISECONDS.toNanos(lifetimeMillis);
        session.getTimeouts().scheduleExpiry();
    }

    /** Returns the resume token for OPENED. */
    byte[] adoptClaims(ResumeClaims claims) {
        resumeClaims = claims.withGrant(getGrant());
        resumeToken = issueResumeToken();
        return resumeToken;
    }

    /** Sends a new resume token if the keys or the grant have changed. The client holds no token for a snapshot until that is complete. */
    void renewResumeToken() {
        if (!session.isPastSnapshot()) {
            return;
        }
        byte[] token = issueResumeToken();
        if (!Arrays.equals(token, resumeToken)) {
            resumeToken = token;
            session.sendControl(new ServerMessage.ResumeToken(token).toBytes());
        }
    }

    void handleRefresh(String token) {
        if (++pendingRefreshCount > MAX_PENDING_REFRESHES) {
            throw new RefusalException(ErrorCode.RATE_LIMITED, "Too many REFRESH_TOKEN messages await an answer");
        }
        context.authenticator().authenticate(token, this::acceptRefresh, session::fail);
    }

    private void acceptRefresh(Grant newGrant) {
        pendingRefreshCount--;
        if (!newGrant.user().equals(getGrant().user())) {
            throw new RefusalException(ErrorCode.FORBIDDEN, "A refreshed token must be for the same user");
        }
        String previousSide = getGrant().side();
        adoptGrant(newGrant);
        resumeClaims = resumeClaims == null ? null : resumeClaims.withGrant(newGrant);
        renewResumeToken();
        session.sendControl(
                new ServerMessage.TokenAccepted(newGrant.role().getWireName(), getRemainingLifetimeMillis()).toBytes());
        if (!newGrant.side().equals(previousSide)) {
            session.getStream().getComments().announceComments(session);
        }
    }

    private byte[] issueResumeToken() {
        return context.resumeTokens()
                .issueToken(
                        getGrant().user(),
                        session.getDocumentId(),
                        session.getStream().getGeneration(),
                        Objects.requireNonNull(resumeClaims));
    }
}
