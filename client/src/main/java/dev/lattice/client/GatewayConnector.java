package dev.lattice.client;

import dev.lattice.client.GatewaySelector.Reason;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.EventLoop;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client connected: authenticates, backs off, and moves without a gap.
 *
 * <p>Each {@link Reason} starts a {@link ConnectionRace} among the {@link GatewaySelector}'s choices. Its candidate sends
 * {@code OPEN}, and becomes the <em>active</em> connection at {@code OPENED}. The previous one works until then.
 */
final class GatewayConnector implements ConnectionRace.Handler, GatewayProbe.Handler {
    /** Receives the messages of the active connection. */
    interface Handler {
        ClientMessage.Open createOpenMessage(String token, int routeKey, GatewayChoice choice);

        void onOpened(GatewayConnection connection, ServerMessage.Opened opened);

        void onMessage(GatewayConnection connection, ServerMessage message);

        void onEntries(GatewayConnection connection, long firstSeq, int entryCount, ByteReader entries);

        /** The active connection ended without a successor. */
        void onDisconnected();

        void onConnectionFailure(String cause);

        boolean hasPendingEdits();

        boolean isUploading();

        /** Returns whether the active connection's gateway holds bytes that another would have to receive again. */
        boolean hasResumableUpload();

        void onError(ClientException error);
    }

    private static final long INITIAL_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_BACKOFF_EXPONENT = 5;

    /** A reconnect that the client itself requests must leave time for copies to converge within 2 s. */
    private static final int MAX_REQUESTED_BACKOFF_EXPONENT = 3;

    private static final int MAX_ATTEMPTS_PER_BACKOFF = 4;

    /** A connection that ends sooner counts as a failed attempt, so a gateway that opens and closes is backed off. */
    private static final long STABLE_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final Handler handler;
    private final TokenCache tokenCache;
    private final GatewaySelector selector;
    private final ConnectionRace race;
    private final DeadlineTimer returnTimer;

    /** How many attempts share one backoff. In a large cluster a few failures say nothing about the rest. */
    private final int attemptsPerBackoff;

    private @Nullable GatewayConnection active;

    /** Null unless the race is running. */
    private @Nullable Reason reason;

    /** Null until the active connection has a slow edit. */
    private @Nullable GatewayProbe probe;

    private boolean tokenRefreshedSinceOpen;
    private boolean tokenExpiredBefore;
    private boolean hasOpened;
    private long openedNanos;
    private boolean readingPaused;
    private boolean closed;

    GatewayConnector(ClientEnvironment environment, String documentId, TokenProvider tokenProvider, Handler handler) {
        List<URI> urls = environment.settings().gatewayUrls();
        this.loop = environment.loop();
        this.handler = handler;
        this.tokenCache = new TokenCache(loop, tokenProvider, this::sendRefreshedToken);
        this.selector = new GatewaySelector(urls);
        this.race = new ConnectionRace(environment, documentId, this);
        this.returnTimer = new DeadlineTimer(loop, this::returnToPreferredGateway);
        this.attemptsPerBackoff = Math.max(1, Math.min(MAX_ATTEMPTS_PER_BACKOFF, urls.size() / 2));
    }

    void start(int firstGatewayIndex) {
        selector.selectFirst(firstGatewayIndex);
        // The provider may need a round trip of its own, which then overlaps with the handshake.
        tokenCache.requestToken(unused -> {});
        reason = Reason.RECONNECT;
        race.startAttempt();
    }

    @Nullable
    GatewayConnection getActiveConnection() {
        return active;
    }

    /** Replaces all connections, because their {@code OPEN} no longer holds or their stream is unusable. */
    void reconnect() {
        clearAttemptsIfStable();
        closeConnections();
        if (!closed) {
            reason = Reason.RECONNECT;
            race.scheduleAttempt(drawBackoffNanos(MAX_REQUESTED_BACKOFF_EXPONENT));
        }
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
    public @Nullable URI selectUrl(List<URI> pendingUrls) {
        URI url = selector.selectUrl(Objects.requireNonNull(reason), pendingUrls, active != null, loop.getRandom());
        if (reason == Reason.RECONNECT) {
            reason = Reason.LEAVE;
        }
        return url;
    }

    @Override
    public long drawBackoffNanos() {
        return drawBackoffNanos(MAX_BACKOFF_EXPONENT);
    }

    @Override
    public void onUpgraded(GatewayConnection connection) {
        race.handleUpgrade(connection);
    }

    @Override
    public void onCandidate(GatewayConnection connection) {
        if (reason == Reason.COMPARE) {
            Objects.requireNonNull(probe).compareWith(connection);
            return;
        }
        tokenCache.requestToken(token -> {
            if (connection.isClosed()) {
                return;
            }
            if (token == null) {
                connection.abandon("The token provider returned no token");
            } else {
                tokenRefreshedSinceOpen = false;
                connection.send(handler.createOpenMessage(
                        token,
                        selector.getRouteKey(connection.getGatewayUrl()),
                        selector.describeChoice(active != null)));
            }
        });
    }

    @Override
    public void onMessage(GatewayConnection connection, ServerMessage message) {
        if (message instanceof ServerMessage.Failure failure) {
            handleErrorMessage(connection, failure);
        } else if (message instanceof ServerMessage.Pong pong) {
            if (probe != null) {
                probe.handlePong(connection, pong);
            }
        } else if (connection != active) {
            if (connection == race.getCandidate() && message instanceof ServerMessage.Opened opened) {
                activateCandidate(connection, opened);
            }
        } else if (message instanceof ServerMessage.Route route) {
            handleRoute(route);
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
        if (active != null && !isLeaving()) {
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
    public void onComparisonStart() {
        stopRace();
        clearAttemptsIfStable();
        reason = Reason.COMPARE;
        race.startAttempt();
    }

    @Override
    public void onComparisonEnd() {
        stopRace();
    }

    @Override
    public void onFasterGateway() {
        selector.handleLostComparison();
        requireConnection(Reason.LEAVE, 0);
    }

    @Override
    public void onError(ClientException error) {
        handler.onError(error);
    }

    private void handleErrorMessage(GatewayConnection connection, ServerMessage.Failure failure) {
        boolean tokenExpired = failure.code().equals(ErrorCode.TOKEN_EXPIRED.getWireName());
        boolean tokenInvalid = failure.code().equals(ErrorCode.INVALID_TOKEN.getWireName());
        boolean editRefused = connection.isDowngraded() && failure.code().equals(ErrorCode.FORBIDDEN.getWireName());
        // Once the document is open there may be edits to save, so the client then waits for a valid token.
        boolean retryable = failure.retryable() || editRefused || (tokenInvalid && hasOpened);
        if (!retryable || (tokenExpired && tokenExpiredBefore && !hasOpened)) {
            handler.onError(new ClientException(failure.code(), failure.message()));
            return;
        }
        tokenExpiredBefore |= tokenExpired;
        if (tokenExpired || tokenInvalid) {
            tokenCache.invalidateToken();
        }
        handleFailure(
                connection,
                failure.code() + ": " + failure.message(),
                TimeUnit.MILLISECONDS.toNanos(failure.retryAfterMillis()),
                false);
    }

    private void handleRoute(ServerMessage.Route route) {
        if (selector.handleRoute(route)) {
            returnTimer.scheduleBy(loop.getNanoTime());
        }
        scheduleReturn();
        if (route.movesNow()) {
            clearAttemptsIfStable();
            requireConnection(Reason.LEAVE, 0);
        }
    }

    private void handleFailure(GatewayConnection connection, String cause, long minDelayNanos, boolean keepsGateway) {
        connection.close();
        if (connection == active) {
            clearAttemptsIfStable();
            active = null;
            boolean startsRace = !isLeaving() && reason != Reason.COMPARE;
            requireConnection(keepsGateway ? Reason.RECONNECT : Reason.LEAVE, minDelayNanos);
            if (keepsGateway && reason == Reason.RECONNECT) {
                race.extendNextStagger(ConnectionRace.UPLOAD_STAGGER_NANOS);
            } else if (startsRace && !handler.hasPendingEdits() && selector.hasUntriedFallback()) {
                race.extendNextStagger(ConnectionRace.FALLBACK_STAGGER_NANOS);
            }
            handler.onDisconnected();
        } else if (reason == Reason.RETURN) {
            selector.handleReturnFailure();
            stopRace();
            return;
        } else if (reason == Reason.COMPARE) {
            if (Objects.requireNonNull(probe).hasAnswer() || connection == race.getCandidate()) {
                probe.finishProbe();
            } else {
                race.handleFailure(connection, minDelayNanos);
            }
            return;
        } else {
            race.handleFailure(connection, minDelayNanos);
        }
        handler.onConnectionFailure(connection.getGatewayUrl() + ": " + cause);
    }

    /** Starts a race that ends only with a new active connection. It takes over the candidate of a comparison. */
    private void requireConnection(Reason newReason, long minDelayNanos) {
        if (isLeaving()) {
            return;
        }
        GatewayConnection alternative = reason == Reason.COMPARE ? race.getCandidate() : null;
        stopProbe();
        reason = newReason;
        if (alternative != null) {
            onCandidate(alternative);
        } else {
            race.stop();
            race.scheduleAttempt(minDelayNanos + drawBackoffNanos());
        }
    }

    private void activateCandidate(GatewayConnection connection, ServerMessage.Opened opened) {
        if (active != null) {
            active.close();
        }
        race.releaseCandidate();
        reason = null;
        selector.handleOpened(connection.getGatewayUrl());
        returnTimer.cancel();
        scheduleReturn();
        stopProbe();
        active = connection;
        hasOpened = true;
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

    private boolean isLeaving() {
        return reason != null && reason.isRequired();
    }

    private void clearAttemptsIfStable() {
        if (active != null && !isLeaving() && loop.getNanoTime() - openedNanos >= STABLE_CONNECTION_NANOS) {
            selector.clearAttempts();
        }
    }

    private long drawBackoffNanos(int maxExponent) {
        int exponent = Math.min(selector.getAttemptCount() / attemptsPerBackoff, maxExponent);
        return loop.getRandom().nextLong(INITIAL_BACKOFF_NANOS << exponent);
    }

    private void scheduleReturn() {
        if (!selector.isAtPreferredUrl()) {
            returnTimer.scheduleBy(loop.getNanoTime() + selector.drawReturnDelayNanos(loop.getRandom()));
        }
    }

    private void returnToPreferredGateway() {
        if (reason != null || selector.isAtPreferredUrl()) {
            return;
        }
        if (isTransferring()) {
            scheduleReturn();
        } else {
            reason = Reason.RETURN;
            race.startAttempt();
        }
    }

    /** Ends a comparison or a return. */
    private void stopRace() {
        race.stop();
        reason = null;
        scheduleReturn();
    }

    private void closeConnections() {
        race.stop();
        reason = null;
        returnTimer.cancel();
        stopProbe();
        if (active != null) {
            active.close();
        }
        active = null;
    }

    private void stopProbe() {
        if (probe != null) {
            probe.cancelProbe();
        }
        probe = null;
    }
}
