package dev.lattice.client;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.EventLoop;
import java.math.BigInteger;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client connected: chooses gateways, backs off, authenticates, and moves without a gap.
 *
 * <p>A connection is the <em>candidate</em> until it receives {@code OPENED}, and then the <em>active</em> one. After
 * {@code MOVE} both exist, and the active one works until its successor has opened.
 */
final class GatewayConnector implements GatewayConnection.Handler {
    /** Receives the messages of the active connection. */
    interface Handler {
        ClientMessage.Open createOpenMessage(String token);

        void onOpened(GatewayConnection connection, ServerMessage.Opened opened);

        void onMessage(ServerMessage message);

        void onEntries(GatewayConnection connection, long firstSeq, int entryCount, ByteReader entries);

        /** The active connection ended without a successor. */
        void onDisconnected();

        void onConnectionFailure(String cause);

        void onError(ClientException error);
    }

    private static final long INITIAL_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_BACKOFF_EXPONENT = 5;

    /** A reconnect that the client itself requests must leave time for copies to converge within 2 s. */
    private static final int MAX_REQUESTED_BACKOFF_EXPONENT = 3;

    private static final long MIN_UPGRADE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_UPGRADE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(24);

    /** A connection that ends sooner counts as a failed attempt, so a gateway that opens and closes is backed off. */
    private static final long STABLE_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ClientEnvironment environment;
    private final EventLoop loop;
    private final String documentId;
    private final Handler handler;
    private final TokenCache tokenCache;
    private final DeadlineTimer reconnectTimer;
    private @Nullable GatewayConnection active;
    private @Nullable GatewayConnection candidate;
    private boolean connecting;
    private boolean tokenRefreshedSinceOpen;
    private boolean tokenExpiredBefore;
    private boolean hasOpened;
    private int gatewayIndex;
    private int gatewayStride;
    private int failureCount;
    private long upgradeTimeoutNanos = MIN_UPGRADE_TIMEOUT_NANOS;
    private long openedNanos;
    private boolean readingPaused;
    private boolean closed;

    GatewayConnector(ClientEnvironment environment, String documentId, TokenProvider tokenProvider, Handler handler) {
        this.environment = environment;
        this.loop = environment.loop();
        this.documentId = documentId;
        this.handler = handler;
        this.tokenCache = new TokenCache(loop, tokenProvider, this::sendRefreshedToken);
        this.reconnectTimer = new DeadlineTimer(loop, this::connectCandidate);
    }

    void start(int firstGatewayIndex) {
        gatewayIndex = Objects.checkIndex(firstGatewayIndex, getGatewayUrls().size());
        connectCandidate();
    }

    @Nullable
    GatewayConnection getActiveConnection() {
        return active;
    }

    /** Replaces all connections, because their {@code OPEN} no longer holds or their stream is unusable. */
    void reconnect() {
        resetBackoffIfStable();
        failureCount = Math.min(failureCount, MAX_REQUESTED_BACKOFF_EXPONENT);
        closeConnections();
        scheduleConnect(0);
        handler.onDisconnected();
    }

    void setReadingPaused(boolean paused) {
        readingPaused = paused;
        if (active != null) {
            active.setReadingPaused(paused);
        }
    }

    void close() {
        closed = true;
        closeConnections();
        tokenCache.close();
    }

    @Override
    public void onUpgraded(GatewayConnection connection) {
        tokenCache.requestToken(token -> {
            if (connection.isClosed()) {
                return;
            }
            if (token == null) {
                onFailure(connection, "The token provider returned no token");
            } else {
                tokenRefreshedSinceOpen = false;
                connection.send(handler.createOpenMessage(token));
            }
        });
    }

    @Override
    public void onMessage(GatewayConnection connection, ServerMessage message) {
        if (message instanceof ServerMessage.Failure failure) {
            handleErrorMessage(connection, failure);
        } else if (connection != active) {
            if (message instanceof ServerMessage.Opened opened) {
                activateCandidate(connection, opened);
            } else if (message instanceof ServerMessage.Move) {
                onFailure(connection, "The gateway is stopping or cut off");
            }
        } else if (message instanceof ServerMessage.Move) {
            resetBackoffIfStable();
            scheduleConnectElsewhere(0);
        } else {
            if (message instanceof ServerMessage.TokenAccepted accepted) {
                tokenCache.setRemainingLifetime(accepted.expiresInMillis());
            }
            handler.onMessage(message);
        }
    }

    @Override
    public void onEntries(GatewayConnection connection, long firstSeq, int entryCount, ByteReader entries) {
        if (connection != active) {
            throw new MalformedDataException("EDITS precedes OPENED");
        }
        handler.onEntries(connection, firstSeq, entryCount, entries);
    }

    @Override
    public void onFailure(GatewayConnection connection, String cause) {
        handleFailure(connection, cause, 0);
    }

    @Override
    public void onError(ClientException error) {
        handler.onError(error);
    }

    private void handleErrorMessage(GatewayConnection connection, ServerMessage.Failure failure) {
        boolean tokenExpired = failure.code().equals(ErrorCode.TOKEN_EXPIRED.getWireName());
        // Once the document is open there may be edits to save, so the client then waits for a valid token.
        if (!failure.retryable() || (tokenExpired && tokenExpiredBefore && !hasOpened)) {
            handler.onError(new ClientException(failure.code(), failure.message()));
            return;
        }
        if (tokenExpired) {
            tokenExpiredBefore = true;
            tokenCache.invalidateToken();
        }
        handleFailure(
                connection,
                failure.code() + ": " + failure.message(),
                TimeUnit.MILLISECONDS.toNanos(failure.retryAfterMillis()));
    }

    private void handleFailure(GatewayConnection connection, String cause, long minDelayNanos) {
        connection.close();
        if (connection.hasUpgradeTimedOut()) {
            // With a fixed timeout, a gateway with a backlog of handshakes would serve only clients that have left.
            upgradeTimeoutNanos = Math.min(2 * upgradeTimeoutNanos, MAX_UPGRADE_TIMEOUT_NANOS);
        }
        boolean wasActive = connection == active;
        if (wasActive) {
            resetBackoffIfStable();
            active = null;
        } else {
            candidate = null;
            connecting = false;
        }
        scheduleConnectElsewhere(minDelayNanos);
        if (wasActive) {
            handler.onDisconnected();
        }
        handler.onConnectionFailure(connection.getGatewayUrl() + ": " + cause);
    }

    private void activateCandidate(GatewayConnection connection, ServerMessage.Opened opened) {
        if (active != null) {
            active.close();
        }
        active = connection;
        candidate = null;
        connecting = false;
        hasOpened = true;
        upgradeTimeoutNanos = MIN_UPGRADE_TIMEOUT_NANOS;
        openedNanos = loop.getNanoTime();
        connection.setReadingPaused(readingPaused);
        tokenCache.setRemainingLifetime(opened.expiresInMillis());
        if (tokenRefreshedSinceOpen) {
            tokenCache.requestToken(this::sendRefreshedToken);
        }
        handler.onOpened(connection, opened);
    }

    private void sendRefreshedToken(@Nullable String token) {
        tokenRefreshedSinceOpen = true;
        if (active != null && token != null) {
            active.send(new ClientMessage.RefreshToken(token));
        }
    }

    private void resetBackoffIfStable() {
        if (active != null && !connecting && loop.getNanoTime() - openedNanos >= STABLE_CONNECTION_NANOS) {
            failureCount = 0;
        }
    }

    private void scheduleConnectElsewhere(long minDelayNanos) {
        if (connecting) {
            return;
        }
        List<URI> urls = getGatewayUrls();
        if (urls.size() > 1) {
            if (failureCount == 0 || gatewayStride == 0) {
                gatewayStride = selectStride(urls.size());
            }
            gatewayIndex = (gatewayIndex + gatewayStride) % urls.size();
            if (active != null && urls.get(gatewayIndex).equals(active.getGatewayUrl())) {
                gatewayIndex = (gatewayIndex + 1) % urls.size();
            }
        }
        scheduleConnect(minDelayNanos);
    }

    /**
     * Returns a random stride that reaches every gateway. With one stride for all clients, those who find several
     * adjacent gateways down, as in a rolling restart, would all land on the next one.
     */
    private int selectStride(int gatewayCount) {
        int stride;
        do {
            stride = loop.getRandom().nextInt(1, gatewayCount);
        } while (!BigInteger.valueOf(stride)
                .gcd(BigInteger.valueOf(gatewayCount))
                .equals(BigInteger.ONE));
        return stride;
    }

    private void scheduleConnect(long minDelayNanos) {
        if (!closed) {
            long jitterNanos = loop.getRandom().nextLong(INITIAL_BACKOFF_NANOS << failureCount);
            failureCount = Math.min(failureCount + 1, MAX_BACKOFF_EXPONENT);
            connecting = true;
            reconnectTimer.scheduleBy(loop.getNanoTime() + minDelayNanos + jitterNanos);
        }
    }

    private void connectCandidate() {
        connecting = true;
        candidate = new GatewayConnection(
                environment, getGatewayUrls().get(gatewayIndex), documentId, upgradeTimeoutNanos, this);
    }

    private void closeConnections() {
        reconnectTimer.cancel();
        if (active != null) {
            active.close();
        }
        if (candidate != null) {
            candidate.close();
        }
        active = null;
        candidate = null;
    }

    private List<URI> getGatewayUrls() {
        return environment.settings().gatewayUrls();
    }
}
