package dev.lattice.client;

import dev.lattice.runtime.EventLoop;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Staggered connection attempts, as RFC 8305 makes them for addresses. The first to complete its handshake becomes the
 * <em>candidate</em>. The others continue until the race stops, because a gateway that refuses every client may have the
 * fastest handshake.
 */
final class ConnectionRace {
    /** The owner of the race, which passes the events of its connections on to it. */
    interface Handler extends GatewayConnection.Handler {
        @Nullable
        URI selectUrl(List<URI> pendingUrls);

        long drawBackoffNanos();

        void onCandidate(GatewayConnection connection);
    }

    /** A handshake can wait behind an upload's window, and any other gateway would need the upload from its start. */
    static final long UPLOAD_STAGGER_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * A route's first fallback is in another zone, so a slow handshake there usually means that it is admitting the other
     * clients of a failed gateway. Further attempts would multiply that load. See journal/reconnect-storm.md.
     */
    static final long FALLBACK_STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final long MIN_STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MAX_STAGGER_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MIN_UPGRADE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final int MAX_UPGRADE_TIMEOUT_EXPONENT = 3;

    private final ClientEnvironment environment;
    private final EventLoop loop;
    private final String documentId;
    private final Handler handler;
    private final DeadlineTimer timer;
    private final List<GatewayConnection> attempts = new ArrayList<>(0);
    private @Nullable GatewayConnection candidate;
    private long handshakeNanos = MIN_STAGGER_NANOS;
    private int timeoutCount;
    private long nextMinStaggerNanos = MIN_STAGGER_NANOS;

    ConnectionRace(ClientEnvironment environment, String documentId, Handler handler) {
        this.environment = environment;
        this.loop = environment.loop();
        this.documentId = documentId;
        this.handler = handler;
        this.timer = new DeadlineTimer(loop, this::startAttempt);
    }

    @Nullable
    GatewayConnection getCandidate() {
        return candidate;
    }

    void scheduleAttempt(long delayNanos) {
        timer.cancel();
        timer.scheduleBy(loop.getNanoTime() + delayNanos);
    }

    /** Lets the next attempt run alone for {@code staggerNanos}, unless it fails. */
    void extendNextStagger(long staggerNanos) {
        nextMinStaggerNanos = staggerNanos;
    }

    void startAttempt() {
        URI url = attempts.size() < MAX_ATTEMPT_COUNT
                ? handler.selectUrl(
                        attempts.stream().map(GatewayConnection::getGatewayUrl).toList())
                : null;
        if (url == null) {
            return;
        }
        // With a fixed timeout, a gateway with a backlog of handshakes would serve only clients that have left.
        long timeoutNanos =
                MIN_UPGRADE_TIMEOUT_NANOS << Math.min(timeoutCount / MAX_ATTEMPT_COUNT, MAX_UPGRADE_TIMEOUT_EXPONENT);
        // Additional attempts give up sooner, so that three silent gateways do not hold every slot for that long.
        attempts.add(new GatewayConnection(
                environment, url, documentId, attempts.isEmpty() ? timeoutNanos : timeoutNanos / 2, handler));
        long staggerNanos = Math.max(nextMinStaggerNanos, Math.min(2 * handshakeNanos, MAX_STAGGER_NANOS));
        nextMinStaggerNanos = MIN_STAGGER_NANOS;
        scheduleAttempt(
                Math.max(staggerNanos + loop.getRandom().nextLong(staggerNanos / 4), handler.drawBackoffNanos()));
    }

    void handleUpgrade(GatewayConnection connection) {
        if (candidate == null) {
            candidate = connection;
            handshakeNanos = connection.getHandshakeNanos();
            timer.cancel();
            handler.onCandidate(connection);
        }
    }

    /** Replaces a closed attempt: by one that has completed its handshake, or by a new one after the backoff. */
    void handleFailure(GatewayConnection connection, long minDelayNanos) {
        attempts.remove(connection);
        if (connection.hasUpgradeTimedOut()) {
            timeoutCount++;
        }
        if (candidate == null || candidate == connection) {
            candidate = null;
            scheduleAttempt(minDelayNanos + handler.drawBackoffNanos());
            attempts.stream().filter(GatewayConnection::isUpgraded).findFirst().ifPresent(this::handleUpgrade);
        }
    }

    /** Stops the race, and leaves the candidate open. */
    void releaseCandidate() {
        attempts.remove(candidate);
        timeoutCount = 0;
        stop();
    }

    void stop() {
        timer.cancel();
        attempts.forEach(GatewayConnection::close);
        attempts.clear();
        nextMinStaggerNanos = MIN_STAGGER_NANOS;
        candidate = null;
    }
}
