package dev.lattice.gateway.auth;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.routing.ClusterClock;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.EventLoop;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Verifies tokens off the event loop, and caches the results. */
public final class Authenticator {
    public static final int MAX_TOKEN_LENGTH = 8_192;
    private static final int MAX_PENDING_VERIFICATIONS = 20_000;
    private static final int MAX_CACHED_TOKEN_CHARACTERS = 8 << 20;
    /** Bounds how long a token is accepted after its key has left the key set. */
    private static final long CACHE_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

    private static final long NOT_BEFORE_TOLERANCE_MILLIS = 60_000;

    private record CachedGrant(Grant grant, long verifiedNanos) {}

    private final EventLoop loop;
    private final ClusterClock clock;
    private final BackgroundExecutor executor;
    private final TokenVerifier verifier;
    private final LinkedHashMap<String, CachedGrant> cache = new LinkedHashMap<>();
    private final FutureTokens futureTokens = new FutureTokens();
    private int cachedCharacterCount;
    private int pendingCount;

    public Authenticator(EventLoop loop, ClusterClock clock, BackgroundExecutor executor, TokenVerifier verifier) {
        this.loop = loop;
        this.clock = clock;
        this.executor = executor;
        this.verifier = verifier;
    }

    /**
     * Calls {@code onGranted} or {@code onRefused}, possibly before returning. A {@link RefusalException} from
     * {@code onGranted} is passed to {@code onRefused}.
     */
    public void authenticate(String token, Consumer<Grant> onGranted, Consumer<RefusalException> onRefused) {
        CachedGrant cached = cache.get(token);
        if (cached != null && loop.getNanoTime() - cached.verifiedNanos() < CACHE_LIFETIME_NANOS) {
            deliverGrant(cached.grant(), onGranted, onRefused);
        } else if (token.length() > MAX_TOKEN_LENGTH) {
            onRefused.accept(new RefusalException(
                    ErrorCode.INVALID_TOKEN, "Token length=" + token.length() + " exceeds " + MAX_TOKEN_LENGTH));
        } else if (pendingCount >= MAX_PENDING_VERIFICATIONS) {
            onRefused.accept(new RefusalException(ErrorCode.OVERLOADED, "Too many tokens await verification"));
        } else {
            pendingCount++;
            executor.submit(
                    () -> verifier.verifyToken(token),
                    grant -> {
                        pendingCount--;
                        cacheGrant(token, grant);
                        deliverGrant(grant, onGranted, onRefused);
                    },
                    exception -> {
                        pendingCount--;
                        onRefused.accept(RefusalException.fromException(exception));
                    });
        }
    }

    public FutureTokens getFutureTokens() {
        return futureTokens;
    }

    public long getRemainingMillis(Grant grant) {
        return Math.max(0, grant.expiresAtMillis()) - clock.getTimeMillis();
    }

    /** Returns the time that tokens are checked against. */
    public long getTimeMillis() {
        return clock.getTimeMillis();
    }

    private void deliverGrant(Grant grant, Consumer<Grant> onGranted, Consumer<RefusalException> onRefused) {
        try {
            requireValidNow(grant);
            // An iat in the future, such as one in milliseconds, would outlast every revocation.
            long nowMillis = clock.getTimeMillis();
            Grant accepted =
                    grant.issuedAtMillis() > nowMillis + NOT_BEFORE_TOLERANCE_MILLIS ? grant.withoutIssueTime() : grant;
            futureTokens.recordToken(accepted, nowMillis);
            onGranted.accept(accepted);
        } catch (RefusalException refusal) {
            onRefused.accept(refusal);
        }
    }

    private void requireValidNow(Grant grant) {
        boolean isExpired = getRemainingMillis(grant) <= 0;
        if (!isExpired && grant.notBeforeMillis() <= clock.getTimeMillis() + NOT_BEFORE_TOLERANCE_MILLIS) {
            return;
        }
        if (!clock.isVerified()) {
            throw new RefusalException(
                    ErrorCode.UNAVAILABLE,
                    "The token is not valid by the gateway's clock, which no sequencer has confirmed");
        }
        throw isExpired
                ? new RefusalException(ErrorCode.TOKEN_EXPIRED, "The token has expired")
                : new RefusalException(ErrorCode.INVALID_TOKEN, "Invalid token: claim nbf is in the future");
    }

    private void cacheGrant(String token, Grant grant) {
        if (cache.put(token, new CachedGrant(grant, loop.getNanoTime())) == null) {
            cachedCharacterCount += token.length();
        }
        for (Iterator<String> tokens = cache.keySet().iterator();
                cachedCharacterCount > MAX_CACHED_TOKEN_CHARACTERS; ) {
            cachedCharacterCount -= tokens.next().length();
            tokens.remove();
        }
    }
}
