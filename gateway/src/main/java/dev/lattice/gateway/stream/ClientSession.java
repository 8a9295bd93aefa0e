package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.AuditLog;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.ResumeClaims;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.UserQuotas;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.gateway.latency.ConnectionLatency;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Participant;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.LatencyReport;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.DocumentActivity;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.budget.Job;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The protocol state of one connection. It moves from {@code CONNECTED} to {@code OPENING} on OPEN, to {@code OPEN} when
 * OPENED is sent, and from any state to {@code CLOSED}.
 */
final class ClientSession extends TimerWheel.Task implements ConnectionListener, SharedReservations.Holder {
    private static final long OPEN_MESSAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long OPENING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long QUEUED_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Well below the opening timeout, or an overloaded gateway would load snapshots only for sessions about to end. */
    private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final int QUEUE_RETRY_MILLIS = 2_000;
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);
    /** A stalled transfer retains a whole snapshot, which counts against its user's share. */
    private static final long SNAPSHOT_STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int MAX_UNAUTHENTICATED_PINGS = 2_048;

    /** One WebSocket message is handled without yielding, and could otherwise hold millions of protocol messages. */
    private static final int MAX_BATCHED_MESSAGES = 1_024;

    private enum State {
        CONNECTED,
        OPENING,
        OPEN,
        CLOSED
    }

    private final StreamContext context;
    private final StreamHub hub;
    private final ClientConnection connection;
    private final long connectionId;
    private final String documentId;
    private final SessionAccess access;
    private final SessionOutput output;
    private final SessionRouting routing;
    private State state = State.CONNECTED;
    private long lastProgressNanos;
    private long lastReceiveNanos;
    private ClientMessage.@Nullable Open openRequest;
    private String clientId = "";
    private UserQuotas.@Nullable Quota quota;
    private @Nullable DocumentStream stream;
    private @Nullable StreamReader reader;
    /** Null until the client sends an edit. */
    private @Nullable EditForwarder editForwarder;
    /** Null until the client sends an edit or a report. */
    private @Nullable ConnectionLatency latency;

    private int featureLevel = FeatureLevel.INITIAL;

    private int maxSchemaVersion;
    private int unauthenticatedPingCount;
    /** Null until the client sends its selection. */
    private @Nullable Participant participant;

    private boolean resumed;

    @SuppressWarnings("NullAway") // The collaborators only store their reference to this session.
    ClientSession(
            StreamContext context, StreamHub hub, ClientConnection connection, long connectionId, String documentId) {
        this.context = context;
        this.hub = hub;
        this.connection = connection;
        this.connectionId = connectionId;
        this.documentId = documentId;
        access = new SessionAccess(context, this);
        output = new SessionOutput(this, connection, hub.reservations);
        routing = new SessionRouting(context, this);
        lastProgressNanos = context.loop().getNanoTime();
        context.wheel().schedule(this, lastProgressNanos + OPEN_MESSAGE_TIMEOUT_NANOS);
    }

    /** Fails the sessions that share a read on behalf of {@code user}. A refusal of that user spares the others. */
    static void failWaiters(List<ClientSession> sessions, String user, RefusalException refusal) {
        sessions.stream()
                .filter(session -> refusal.getCode() != ErrorCode.RATE_LIMITED
                        || session.getUser().equals(user))
                .forEach(session -> session.fail(refusal));
    }

    long getConnectionId() {
        return connectionId;
    }

    String getDocumentId() {
        return documentId;
    }

    /** Call once the session is authenticated. */
    DocumentStream getStream() {
        return Objects.requireNonNull(stream);
    }

    SessionAccess getAccess() {
        return access;
    }

    Grant getGrant() {
        return access.getGrant();
    }

    SessionOutput getOutput() {
        return output;
    }

    SessionRouting getRouting() {
        return routing;
    }

    @Nullable
    Participant getParticipant() {
        return participant;
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    /** Returns whether the session is open, and has been sent all of its snapshot or needs none. */
    boolean isPastSnapshot() {
        return state == State.OPEN && !Objects.requireNonNull(reader).isSendingSnapshot();
    }

    /** Returns whether both the cluster and the client support {@code feature}. False until OPENED is sent. */
    boolean isEnabled(Feature feature) {
        return feature.isEnabledAt(featureLevel);
    }

    DocumentActivity.Client describeClient() {
        return new DocumentActivity.Client(
                getGrant().user(), clientId, getGrant().role().getWireName());
    }

    @Override
    public boolean isAuthenticated() {
        return access.isAuthenticated();
    }

    @Override
    public String getUser() {
        return isAuthenticated() ? getGrant().user() : Job.NO_USER;
    }

    @Override
    public void onMessage(ByteReader message) {
        lastReceiveNanos = context.loop().getNanoTime();
        try {
            for (int count = 0; state != State.CLOSED && message.hasRemaining(); count++) {
                if (count == MAX_BATCHED_MESSAGES) {
                    throw new MalformedDataException(
                            "one WebSocket message holds more than " + MAX_BATCHED_MESSAGES + " protocol messages");
                }
                if (state == State.OPEN && context.latency().getReportBuffer().tryReadFrom(message)) {
                    handleLatencyReport(context.latency().getReportBuffer());
                } else {
                    handleMessage(ClientMessage.readFrom(message));
                }
            }
        } catch (MalformedDataException exception) {
            fail(new RefusalException(ErrorCode.MALFORMED_REQUEST, "Malformed message: " + exception.getMessage()));
        } catch (RefusalException refusal) {
            fail(refusal);
        }
    }

    @Override
    public void onWritable() {
        output.handleWritable();
        if (reader != null) {
            lastProgressNanos = context.loop().getNanoTime();
            reader.sendBacklog();
        }
    }

    @Override
    public void onClose() {
        if (state == State.CLOSED) {
            return;
        }
        state = State.CLOSED;
        if (editForwarder != null && !routing.isMoving()) {
            editForwarder.handleClose();
        }
        if (latency != null) {
            latency.close();
        }
        if (stream != null) {
            if (participant != null) {
                stream.getPresence().removeParticipant(connectionId, participant);
            }
            output.releaseReservations();
            stream.removeSession(this, reader);
        }
        if (quota != null) {
            quota.removeConnection();
        }
        hub.removeSession(this);
    }

    @Override
    public void fail(RefusalException refusal) {
        if (state == State.CLOSED) {
            return;
        }
        ErrorCode code = refusal.getCode();
        context.metrics().countRefusal(code);
        connection.send(new ServerMessage.Failure(
                        code.getWireName(), refusal.getMessage(), code.isRetryable(), refusal.getRetryAfterMillis())
                .toBytes());
        connection.close();
        onClose();
    }

    /** Sends a message that must not be skipped, so a client that stops reading may accumulate only a few. */
    void sendControl(byte[] message) {
        output.sendControl(message);
    }

    /** Sends an encoded RESET, unless the client has sent no edit on this connection and so has none to resend. */
    void sendReset(byte[] message) {
        if (editForwarder != null) {
            editForwarder.handleReset();
            sendControl(message);
        }
    }

    void handleRejected(OwnerMessage.Rejected rejected) {
        if (editForwarder != null) {
            editForwarder.handleRejected(rejected);
        }
    }

    void handleResend(OwnerMessage.Resend resend) {
        if (editForwarder != null) {
            editForwarder.handleResend(resend);
        }
    }

    /** Returns whether the client understands a document of {@code schemaVersion}, and otherwise fails the session. */
    boolean checkSchemaVersion(int schemaVersion) {
        if (schemaVersion > maxSchemaVersion) {
            fail(new RefusalException(
                    ErrorCode.UNSUPPORTED_SCHEMA,
                    "Document %s has schemaVersion=%d, but this client supports maxSchemaVersion=%d; update the client"
                            .formatted(documentId, schemaVersion, maxSchemaVersion)));
        }
        return schemaVersion <= maxSchemaVersion;
    }

    /** Call while the session opens. */
    boolean acceptsCompression() {
        return Feature.COMPRESSED_SNAPSHOTS.isEnabledAt(
                Objects.requireNonNull(openRequest).maxFeatureLevel());
    }

    boolean isInActiveDocument() {
        return stream != null && stream.isActive();
    }

    void handleStreamLive(DocumentStream liveStream) {
        if (state == State.OPENING) {
            new DocumentOpening(context, liveStream, this, getGrant(), Objects.requireNonNull(openRequest)).start();
        }
    }

    /** Sends OPENED, and starts the stream after {@code seq}. */
    void startReading(DocumentStream liveStream, long seq, ResumeClaims claims, @Nullable SharedSnapshot snapshot) {
        if (state != State.OPENING) {
            return;
        }
        state = State.OPEN;
        auditOpen(getGrant(), "ok");
        context.wheel().schedule(this, access.getExpiryNanos());
        ClientMessage.Open request = Objects.requireNonNull(openRequest);
        featureLevel =
                Math.min(request.maxFeatureLevel(), context.clusterLevel().getLevel());

        openRequest = null;
        resumed = request.generation() != 0;
        byte[] resumeToken = access.adoptClaims(claims);
        lastProgressNanos = context.loop().getNanoTime();
        var opened = new ServerMessage.Opened(
                getGrant().user(),
                getGrant().role().getWireName(),
                access.getRemainingLifetimeMillis(),
                liveStream.getGeneration(),
                Math.max(seq, liveStream.getHeadSeq()),
                resumeToken,
                snapshot != null,
                featureLevel,
                Math.min(
                        maxSchemaVersion,
                        Feature.getMaxSchemaVersion(context.clusterLevel().getLevel())),
                snapshot == null ? 0 : snapshot.getResumeOffset(request.partialDownload()));
        reader = liveStream.addReader(this, connection);
        reader.start(request, opened, seq, snapshot);
        liveStream.announceState(this);
        if (snapshot == null) {
            routing.sendFirstRoute();
        }
    }

    @Override
    protected void handleTimer(long nowNanos) {
        if (state == State.CLOSED) {
            return;
        }
        long stalledNanos = nowNanos - lastProgressNanos;
        if (nowNanos >= access.getExpiryNanos()) {
            fail(new RefusalException(ErrorCode.TOKEN_EXPIRED, "The token has expired"));
        } else if (state == State.CONNECTED && stalledNanos >= OPEN_MESSAGE_TIMEOUT_NANOS) {
            fail(new RefusalException(ErrorCode.REQUEST_TIMEOUT, "No OPEN message arrived within 10 s"));
        } else if (state == State.OPENING && stalledNanos >= OPENING_TIMEOUT_NANOS) {
            fail(new RefusalException(ErrorCode.OVERLOADED, "The document could not be opened within 30 s"));
        } else if (state == State.OPENING) {
            continueOpening(nowNanos);
        } else if (state == State.OPEN && nowNanos - lastReceiveNanos >= SILENCE_TIMEOUT_NANOS) {
            fail(new RefusalException(ErrorCode.REQUEST_TIMEOUT, "The client sent nothing for 90 s"));
        } else if (reader != null && reader.isSendingSnapshot() && stalledNanos >= SNAPSHOT_STALL_TIMEOUT_NANOS) {
            fail(new RefusalException(ErrorCode.REQUEST_TIMEOUT, "The client read nothing of the snapshot for 30 s"));
        } else {
            // The wheel runs a task within one revolution, which is precise enough for the long timeouts.
            context.wheel()
                    .schedule(
                            this,
                            state == State.CONNECTED
                                    ? lastProgressNanos + OPEN_MESSAGE_TIMEOUT_NANOS
                                    : access.getExpiryNanos());
        }
    }

    /** Keeps a client that waits for its snapshot. Without this it would time out, and its load would be wasted. */
    private void continueOpening(long nowNanos) {
        context.wheel().schedule(this, nowNanos + QUEUED_INTERVAL_NANOS);
        if (stream == null || stream.isCutOff() || !stream.getSnapshots().hasWaiter(this)) {
            return;
        }
        if (stream.getSnapshots().isLoading() || nowNanos - lastProgressNanos < QUEUE_TIMEOUT_NANOS) {
            connection.send(new ServerMessage.Queued().toBytes());
        } else {
            fail(new RefusalException(
                    ErrorCode.OVERLOADED, "The open waited 20 s behind other opens", QUEUE_RETRY_MILLIS));
        }
    }

    private void handleMessage(ClientMessage message) {
        if (state == State.CONNECTED && message instanceof ClientMessage.Open open) {
            handleOpen(open);
        } else if (state == State.OPEN && message instanceof ClientMessage.Submit submit) {
            prepareForwarder(submit).forwardEdit(submit, lastReceiveNanos);
        } else if (state == State.OPEN && message instanceof ClientMessage.SubmitPart part) {
            prepareForwarder(part.submit()).addPart(documentId, part, lastReceiveNanos);
        } else if (state == State.OPEN && message instanceof ClientMessage.SetPresence selection) {
            if (Objects.requireNonNull(quota).tryChargePresence()) {
                publishSelection(selection);
            }
        } else if (state == State.OPEN && message instanceof ClientMessage.RefreshToken refresh) {
            access.handleRefresh(refresh.token());
        } else if (message instanceof ClientMessage.Ping ping) {
            handlePing(ping);
        } else {
            throw new MalformedDataException("type=" + message.getType()
                    + " is out of order: send OPEN first and once, and anything else but PING after OPENED");
        }
    }

    private void handleLatencyReport(LatencyReport report) {
        if (getGrant().role().canEdit() && Objects.requireNonNull(quota).tryChargeReport(report.getKeystrokeCount())) {
            prepareLatency().handleReport(report, lastReceiveNanos);
        }
    }

    ConnectionLatency prepareLatency() {
        if (latency == null) {
            latency = getStream()
                    .getLatency()
                    .addConnection(getGrant().user(), clientId, isEnabled(Feature.LATENCY_REPORTS));
        }
        return latency;
    }

    private void handlePing(ClientMessage.Ping ping) {
        if (quota != null) {
            quota.chargePing();
        } else if (++unauthenticatedPingCount > MAX_UNAUTHENTICATED_PINGS) {
            throw new RefusalException(
                    ErrorCode.RATE_LIMITED,
                    "More than " + MAX_UNAUTHENTICATED_PINGS + " PING messages precede authentication");
        }
        if (ping.id() != 0 && connection.isWritable()) {
            long queueingMillis =
                    TimeUnit.NANOSECONDS.toMillis(context.batchDelay().getQueueingNanos());
            connection.send(new ServerMessage.Pong(ping.id(), Math.toIntExact(queueingMillis)).toBytes());
        }
    }

    private void handleOpen(ClientMessage.Open open) {
        if (open.schemaVersion() != Schema.INITIAL_VERSION) {
            throw new RefusalException(
                    ErrorCode.UNSUPPORTED_SCHEMA,
                    "schemaVersion=" + open.schemaVersion() + " must be " + Schema.INITIAL_VERSION);
        }
        if (!Limits.isValidClientId(open.clientId())) {
            throw new MalformedDataException("clientId must be 1 to 64 characters of A-Z a-z 0-9 _ . : -");
        }
        if (Limits.isReservedClientId(open.clientId())) {
            throw new MalformedDataException("clientId=" + open.clientId() + " is reserved for restores and repairs");
        }
        if (open.generation() == 0 && open.seq() != 0) {
            throw new MalformedDataException("resuming from seq=" + open.seq() + " requires a generation");
        }
        hub.requireAdmission(documentId, open);
        state = State.OPENING;
        openRequest = open;
        routing.handleOpen(open);
        maxSchemaVersion = open.maxSchemaVersion();
        clientId = open.clientId();
        lastProgressNanos = lastReceiveNanos;
        context.wheel().schedule(this, lastProgressNanos + QUEUED_INTERVAL_NANOS);
        hub.admit(() -> context.authenticator().authenticate(open.token(), this::joinDocument, this::fail));
    }

    private void auditOpen(Grant grant, String outcome) {
        String action = Objects.requireNonNull(openRequest).generation() == 0 ? "open" : "resume";
        AuditLog.writeRecord(context.authenticator().getTimeMillis(), action, grant, documentId, outcome, Map.of());
    }

    private void joinDocument(Grant newGrant) {
        if (state != State.OPENING) {
            return;
        }
        try {
            access.adoptGrant(newGrant);
        } catch (RefusalException refusal) {
            auditOpen(newGrant, refusal.getCode().getWireName());
            throw refusal;
        }
        UserQuotas.Quota userQuota = context.quotas().getQuota(newGrant.user());
        userQuota.addConnection();
        quota = userQuota;
        stream = hub.getOrOpenStream(documentId);
        stream.addSession(this);
        if (state == State.OPENING
                && Objects.requireNonNull(openRequest).generation() == 0
                && !openRequest.partialDownload().isSnapshot()) {
            stream.getSnapshots().prefetchSnapshot(this);
        }
    }

    private EditForwarder prepareForwarder(ClientMessage.Submit submit) {
        // A viewer that resumes may have sent edits as an editor, and needs the owner's answer for them.
        getGrant().requireRole(documentId, resumed ? Role.VIEWER : Role.SUGGESTER);
        if (submit.continuation() && !isEnabled(Feature.CONTINUATIONS)) {

            throw new MalformedDataException("a continuation is not permitted at featureLevel=" + featureLevel);
        }
        if (editForwarder == null) {
            editForwarder = new EditForwarder(
                    context,
                    this,
                    getStream().getSubscription(),
                    Objects.requireNonNull(quota),
                    getGrant().user(),
                    clientId);
        }
        return editForwarder;
    }

    private void publishSelection(ClientMessage.SetPresence selection) {
        if (participant == null) {
            getStream().getPresence().addConnection(connectionId, new Participant.Key(getUser(), clientId));
        }
        participant = new Participant(
                getGrant().user(),
                clientId,
                getGrant().name(),
                true,
                selection.seq(),
                selection.anchor(),
                selection.head());
        getStream().getPresence().updateParticipant(participant);
    }
}
