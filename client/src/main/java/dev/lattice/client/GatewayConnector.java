package dev.lattice.client;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.EventLoop;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client connected: chooses gateways, backs off, authenticates, and moves without a gap.
 *
 * <p>A connection is the <em>candidate</em> until it receives {@code OPENED}, and then the <em>active</em> one. After
 * {@code MOVE} both exist, and the active one works until its successor has opened. A <em>return</em> to the
 * preferred gateway works in the same way, but its failure changes nothing; a redirect is an immediate return. A {@link GatewayProbe} may supply
 * the candidate.
 */
final class GatewayConnector implements GatewayConnection.Handler, GatewayProbe.Handler {
    /** Receives the messages of the active connection. */
    interface Handler {
        ClientMessage.Open createOpenMessage(String token, int routeKey);

        void onOpened(GatewayConnection connection, ServerMessage.Opened opened);

        void onMessage(GatewayConnection connection, ServerMessage message);

        void onEntries(GatewayConnection connection, long firstSeq, int entryCount, ByteReader entries);

        /** The active connection ended without a successor. */
        void onDisconnected();

        void onConnectionFailure(String cause);

        boolean isUploading();

        /** Returns whether the active connection's gateway holds bytes that another would have to receive again. */
        boolean hasResumableUpload();

        void onError(ClientException error);
    }

    private static final long INITIAL_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_BACKOFF_EXPONENT = 5;

    /** A reconnect that the client itself requests must leave time for copies to converge within 2 s. */
    private static final int MAX_REQUESTED_BACKOFF_EXPONENT = 3;

    private static final long MIN_UPGRADE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final int MAX_UPGRADE_TIMEOUT_EXPONENT = 3;

    /** Long enough for a gateway to restart and warm up. */
    private static final long MIN_RETURN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A connection that ends sooner counts as a failed attempt, so a gateway that opens and closes is backed off. */
    private static final long STABLE_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ClientEnvironment environment;
    private final EventLoop loop;
    private final String documentId;
    private final Handler handler;
    private final TokenCache tokenCache;
    private final GatewaySelector selector;
    private final DeadlineTimer reconnectTimer;
    private final DeadlineTimer returnTimer;
    private @Nullable GatewayConnection active;
    private @Nullable GatewayConnection candidate;

    /** Null until the active connection has a slow edit. */
    private @Nullable GatewayProbe probe;

    /** Whether a candidate is scheduled or in progress, other than for a return. */
    private boolean connecting;

    private boolean tokenRefreshedSinceOpen;
    private boolean tokenExpiredBefore;
    private boolean hasOpened;
    private int routeKey;
    private int failureCount;
    private int upgradeTimeoutCount;
    private long openedNanos;
    private boolean readingPaused;
    private boolean closed;

    GatewayConnector(ClientEnvironment environment, String documentId, TokenProvider tokenProvider, Handler handler) {
        this.environment = environment;
        this.loop = environment.loop();
        this.documentId = documentId;
        this.handler = handler;
        this.tokenCache = new TokenCache(loop, tokenProvider, this::sendRefreshedToken);
        this.selector = new GatewaySelector(environment.settings().gatewayUrls());
        this.reconnectTimer = new DeadlineTimer(loop, this::connectSelectedGateway);
        this.returnTimer = new DeadlineTimer(loop, this::connectPreferredGateway);
    }

    void start(int firstGatewayIndex) {
        selector.selectFirst(firstGatewayIndex);
        connectSelectedGateway();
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
                connection.abandon("The token provider returned no token");
            } else {
                tokenRefreshedSinceOpen = false;
                connection.send(
                        handler.createOpenMessage(token, selector.isRoute(connection.getGatewayUrl()) ? routeKey : 0));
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
                connection.abandon("The gateway is stopping or cut off");
            }
        } else if (message instanceof ServerMessage.Move) {
            resetBackoffIfStable();
            scheduleConnectElsewhere(0);
        } else if (message instanceof ServerMessage.Route route) {
            routeKey = route.key();
            if (selector.handleRoute(route.urls(), route.redirects())) {
                returnTimer.scheduleBy(loop.getNanoTime());
            }
            scheduleReturn();
        } else if (message instanceof ServerMessage.Pong pong) {
            if (probe != null) {
                probe.handleActivePong(pong);
            }
        } else {
            if (message instanceof ServerMessage.TokenAccepted accepted) {
                tokenCache.setRemainingLifetime(accepted.expiresInMillis());
            }
            handler.onMessage(connection, message);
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
    public void onFailure(GatewayConnection connection, String cause, boolean isLinkFailure) {
        handleFailure(connection, cause, 0, isLinkFailure && connection == active && handler.hasResumableUpload());
    }

    @Override
    public void onSlowEdit() {
        if (active != null && !connecting && active.supportsParts()) {
            if (probe == null) {
                probe = new GatewayProbe(loop, active, this);
            }
            probe.handleSlowEdit();
        }
    }

    @Override
    public boolean isTransferring() {
        return readingPaused || handler.isUploading() || (active != null && active.isReceivingParts());
    }

    @Override
    public GatewayConnection connectAlternative(GatewayConnection.Handler connectionHandler) {
        URI url = selector.drawAlternativeUrl(loop.getRandom());
        return new GatewayConnection(environment, url, documentId, MIN_UPGRADE_TIMEOUT_NANOS, connectionHandler);
    }

    @Override
    public void onFasterGateway(GatewayConnection connection) {
        resetBackoffIfStable();
        closeCandidate();
        selector.preferUrl(connection.getGatewayUrl());
        connection.setHandler(this);
        candidate = connection;
        connecting = true;
        onUpgraded(connection);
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
                TimeUnit.MILLISECONDS.toNanos(failure.retryAfterMillis()),
                false);
    }

    private void handleFailure(GatewayConnection connection, String cause, long minDelayNanos, boolean keepsGateway) {
        connection.close();
        if (connection == candidate && !connecting) {
            candidate = null;
            selector.handleReturnFailure();
            scheduleReturn();
            return;
        }
        if (connection.hasUpgradeTimedOut()) {
            upgradeTimeoutCount++;
        }
        boolean wasActive = connection == active;
        if (wasActive) {
            resetBackoffIfStable();
            active = null;
        } else {
            candidate = null;
            connecting = false;
        }
        if (keepsGateway && !connecting) {
            scheduleConnect(minDelayNanos);
        } else {
            scheduleConnectElsewhere(minDelayNanos);
        }
        if (wasActive) {
            handler.onDisconnected();
        }
        handler.onConnectionFailure(connection.getGatewayUrl() + ": " + cause);
    }

    private void activateCandidate(GatewayConnection connection, ServerMessage.Opened opened) {
        if (active != null) {
            active.close();
        }
        selector.handleOpened(connection.getGatewayUrl());
        returnTimer.cancel();
        scheduleReturn();
        stopProbe();
        active = connection;
        candidate = null;
        connecting = false;
        hasOpened = true;
        upgradeTimeoutCount = 0;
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
        if (!connecting) {
            selector.selectNext(loop.getRandom(), failureCount == 0, active == null ? null : active.getGatewayUrl());
            scheduleConnect(minDelayNanos);
        }
    }

    private void scheduleConnect(long minDelayNanos) {
        if (!closed) {
            // A return must not delay a move that is necessary.
            closeCandidate();
            int attemptsPerRound = selector.getAttemptsPerRound();
            long jitterNanos = loop.getRandom().nextLong(INITIAL_BACKOFF_NANOS << (failureCount / attemptsPerRound));
            failureCount = Math.min(failureCount + 1, MAX_BACKOFF_EXPONENT * attemptsPerRound);
            connecting = true;
            reconnectTimer.scheduleBy(loop.getNanoTime() + minDelayNanos + jitterNanos);
        }
    }

    private void connectSelectedGateway() {
        connecting = true;
        connectCandidate(selector.getSelectedUrl());
    }

    private void scheduleReturn() {
        if (!selector.isAtPreferredUrl()) {
            returnTimer.scheduleBy(
                    loop.getNanoTime() + loop.getRandom().nextLong(MIN_RETURN_DELAY_NANOS, 2 * MIN_RETURN_DELAY_NANOS));
        }
    }

    private void connectPreferredGateway() {
        if (active == null || connecting || candidate != null || selector.isAtPreferredUrl()) {
            return;
        }
        if (isTransferring()) {
            scheduleReturn();
        } else {
            connectCandidate(selector.getPreferredUrl());
        }
    }

    private void connectCandidate(URI gatewayUrl) {
        // With a fixed timeout, a gateway with a backlog of handshakes would serve only clients that have left.
        int exponent = Math.min(upgradeTimeoutCount / selector.getAttemptsPerRound(), MAX_UPGRADE_TIMEOUT_EXPONENT);
        candidate =
                new GatewayConnection(environment, gatewayUrl, documentId, MIN_UPGRADE_TIMEOUT_NANOS << exponent, this);
    }

    private void closeConnections() {
        reconnectTimer.cancel();
        returnTimer.cancel();
        if (active != null) {
            active.close();
        }
        active = null;
        closeCandidate();
    }

    private void closeCandidate() {
        if (candidate != null) {
            candidate.close();
        }
        candidate = null;
        stopProbe();
    }

    private void stopProbe() {
        if (probe != null) {
            probe.finishProbe();
        }
        probe = null;
    }
}
