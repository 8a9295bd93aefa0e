package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.RevocationList;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.link.DocumentActivity;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.FairQueue;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The WebSocket sessions and open documents of one event loop. */
public final class StreamHub {
    private static final long MAX_ENTRY_CACHE_BYTES = 32 << 20;
    private static final int MAX_SNAPSHOT_LOADS = 64;
    private static final int MAX_USER_SNAPSHOT_LOADS = 16;
    private static final int ADMISSIONS_PER_TURN = 256;
    /** What a new connection costs, in writes. From about 500 a second, a reconnect storm postpones optional work. */
    private static final int CONNECTION_WRITE_COUNT = 32;

    private static final long MOVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long REDIRECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int CUT_OFF_MOVES_PER_INTERVAL = 100;
    private static final int MIN_DRAIN_MOVES_PER_INTERVAL = 2;
    /** How long the last client to be moved has for resuming elsewhere. */
    private static final long MOVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    /** The same once a client has left, which shows that another gateway serves. It allows three attempts to time out. */
    private static final long EXTENDED_MOVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    final EntryCacheBudget entryBudget;
    final FairQueue snapshotLoads = new FairQueue(MAX_SNAPSHOT_LOADS, MAX_USER_SNAPSHOT_LOADS);
    final SharedReservations reservations;
    final FlushScheduler flushScheduler;
    private final StreamContext context;
    private final PacedQueue admissions;
    private final PacedQueue moves;
    private final PacedQueue redirects;
    private final Map<String, DocumentStream> streams = new HashMap<>();
    private final Set<ClientSession> sessions = new LinkedHashSet<>();
    private long lastConnectionId;
    private boolean draining;
    private @Nullable Runnable onDrained;

    /** Null unless the gateway is degraded. */
    private @Nullable DegradedAdmission degradedAdmission;

    private @Nullable DegradedMoves<ClientSession> degradedMoves;

    public StreamHub(StreamContext context) {
        this.context = context;
        entryBudget = new EntryCacheBudget(MAX_ENTRY_CACHE_BYTES, context.metrics());
        reservations = new SharedReservations(context.budget(), context.metrics());
        flushScheduler = new FlushScheduler(context.loop(), context.batchDelay());
        admissions = new PacedQueue(context.loop(), ADMISSIONS_PER_TURN, EventLoop.YIELD_NANOS);
        moves = new PacedQueue(context.loop(), CUT_OFF_MOVES_PER_INTERVAL, MOVE_INTERVAL_NANOS);
        redirects = new PacedQueue(context.loop(), 1, REDIRECT_INTERVAL_NANOS);
    }

    public ConnectionListener acceptConnection(String documentId, ClientConnection connection) {
        var session = new ClientSession(context, this, connection, ++lastConnectionId, documentId);
        sessions.add(session);
        context.metrics().connections.increment();
        context.batchDelay().recordItems(CONNECTION_WRITE_COUNT, context.loop().getNanoTime());
        if (draining) {
            context.loop().execute(() -> refuseWhileStopping(session));
        }
        return session;
    }

    public void closeRevokedSessions() {
        sessions.stream()
                .filter(session -> session.getAccess().isRevoked())
                .toList()
                .forEach(session -> session.fail(RevocationList.createRefusal()));
    }

    /** Tries again to advise the clients for which there was no route. */
    public void sendMissingRoutes() {
        sessions.stream().filter(session -> session.getRouting().lacksRoute()).forEach(this::requestRoute);
    }

    /** Gives every client a resume token with the current keys, because a connection can outlive several rotations. */
    public void renewResumeTokens() {
        sessions.forEach(session -> moves.add(session.getAccess()::renewResumeToken));
    }

    /** Returns the clients and the slow edits of a document, for an operator. */
    public DocumentActivity inspectDocument(String gatewayId, String documentId, long maxAgeMillis) {
        DocumentStream stream = streams.get(documentId);
        List<DocumentActivity.Client> clients = stream == null
                ? List.of()
                : stream.streamOpenSessions().map(ClientSession::describeClient).toList();
        return new DocumentActivity(
                gatewayId,
                clients.size(),
                clients.subList(0, Math.min(clients.size(), DocumentActivity.MAX_ROW_COUNT)),
                context.latency().getSlowEdits().listEdits(documentId, maxAgeMillis));
    }

    public boolean isDraining() {
        return draining;
    }

    /** Asks every client to move, spread over at most {@code spreadNanos}, and runs {@code onDone} once all have left. */
    public void drain(long spreadNanos, Runnable onDone) {
        draining = true;
        onDrained = onDone;
        long intervalCount = Math.max(1, spreadNanos / MOVE_INTERVAL_NANOS);
        moves.setBatchSize((int) Math.max(MIN_DRAIN_MOVES_PER_INTERVAL, sessions.size() / intervalCount + 1));
        for (ClientSession session : List.copyOf(sessions)) {
            if (session.isOpen()) {
                requestMove(session);
            } else {
                refuseWhileStopping(session);
            }
        }
        int movingCount = sessions.size();
        moves.add(() -> context.loop().schedule(MOVE_TIMEOUT_NANOS, () -> {
            if (sessions.size() < movingCount) {
                context.loop().schedule(EXTENDED_MOVE_TIMEOUT_NANOS - MOVE_TIMEOUT_NANOS, this::closeAllSessions);
            } else {
                closeAllSessions();
            }
        }));
        finishDrainIfEmpty();
    }

    /** Starts or stops sending clients to other gateways. Each is served here until it has resumed elsewhere. */
    public void setDegraded(boolean degraded) {
        degradedAdmission = degraded ? new DegradedAdmission() : null;
        context.metrics().degradedLoops.add(degraded ? 1 : -1);
        if (degradedMoves != null) {
            degradedMoves.cancelMoves();
            degradedMoves = null;
        }
        if (degraded) {
            sessions.stream()
                    .filter(session -> !session.isOpen())
                    .toList()
                    .forEach(session -> session.fail(createDegradedRefusal()));
            degradedMoves = new DegradedMoves<>(
                    context.loop(), sessions, ClientSession::isOpen, ClientSession::isInActiveDocument, session -> {
                        context.metrics().moves.increment();
                        session.getRouting().sendMove();
                    });
            degradedMoves.moveDueClients();
        }
    }

    private static RefusalException createDegradedRefusal() {
        return new RefusalException(ErrorCode.UNAVAILABLE, "The gateway is much slower than the others", 0);
    }

    /** Throws a {@link RefusalException} if the client should try another gateway. */
    void requireAdmission(String documentId, ClientMessage.Open open) {
        // After a cut between two sites, a client would otherwise wait out the timeout at each gateway of its site.
        if (context.routes().isCutOff(documentId)
                || context.routes().isOwnerSilentFor(documentId, DocumentStream.CUT_OFF_NANOS)) {
            throw DocumentStream.createCutOffRefusal(documentId);
        }
        if (degradedAdmission != null
                && !degradedAdmission.tryAdmitClient(open, context.loop().getNanoTime())) {
            throw createDegradedRefusal();
        }
    }

    /** Queues a step of opening a document behind the work for established editors. A session queues one at a time. */
    void admit(Runnable step) {
        admissions.add(step);
    }

    void requestMove(ClientSession session) {
        context.metrics().moves.increment();
        moves.add(session.getRouting()::sendMove);
    }

    void requestRoute(ClientSession session) {
        moves.add(session.getRouting()::sendChangedRoute);
    }

    /** Paces the handshakes that follow when many idle documents become active at once. */
    void requestWithheldRedirect(ClientSession session) {
        if (session.getRouting().takeWithheldRedirect()) {
            redirects.add(session.getRouting()::sendChangedRoute);
        }
    }

    DocumentStream getOrOpenStream(String documentId) {
        return streams.computeIfAbsent(documentId, key -> {
            context.metrics().documents.increment();
            return new DocumentStream(context, this, key);
        });
    }

    void removeStream(String documentId) {
        streams.remove(documentId);
        context.metrics().documents.decrement();
    }

    void removeSession(ClientSession session) {
        sessions.remove(session);
        context.metrics().connections.decrement();
        finishDrainIfEmpty();
    }

    private void closeAllSessions() {
        List.copyOf(sessions).forEach(this::refuseWhileStopping);
    }

    private void refuseWhileStopping(ClientSession session) {
        session.fail(new RefusalException(ErrorCode.UNAVAILABLE, "The gateway is stopping", 0));
    }

    private void finishDrainIfEmpty() {
        if (onDrained != null && sessions.isEmpty()) {
            context.loop().execute(onDrained);
            onDrained = null;
        }
    }
}
