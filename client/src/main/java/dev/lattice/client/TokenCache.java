package dev.lattice.client;

import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds a client's token, and replaces it before it expires. */
final class TokenCache {
    private static final long MIN_REFRESH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(365);

    private final EventLoop loop;
    private final TokenProvider provider;
    private final Consumer<String> onRefreshed;
    private final DeadlineTimer timer;
    private @Nullable String token;
    private boolean closed;

    TokenCache(EventLoop loop, TokenProvider provider, Consumer<String> onRefreshed) {
        this.loop = loop;
        this.provider = provider;
        this.onRefreshed = onRefreshed;
        this.timer = new DeadlineTimer(loop, this::refreshToken);
    }

    /** Passes the cached token, a new one, or null if the provider has none. */
    void requestToken(Consumer<@Nullable String> callback) {
        if (token != null) {
            callback.accept(token);
            return;
        }
        provider.requestToken(newToken -> {
            token = newToken;
            callback.accept(newToken);
        });
    }

    void invalidateToken() {
        token = null;
    }

    /** Schedules the refresh at a random point between 60% and 80% of the token's remaining lifetime. */
    void setRemainingLifetime(long expiresInMillis) {
        long lifetimeNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(expiresInMillis, MAX_LIFETIME_MILLIS));
        long delayNanos = (long) (lifetimeNanos * loop.getRandom().nextDouble(0.6, 0.8));
        timer.cancel();
        timer.scheduleBy(loop.getNanoTime() + Math.max(delayNanos, MIN_REFRESH_DELAY_NANOS));
    }

    void close() {
        closed = true;
        timer.cancel();
    }

    private void refreshToken() {
        provider.requestToken(newToken -> {
            if (closed) {
                return;
            }
            if (newToken == null) {
                timer.scheduleBy(loop.getNanoTime() + RETRY_DELAY_NANOS);
            } else {
                token = newToken;
                onRefreshed.accept(newToken);
            }
        });
    }
}
