package dev.lattice.gateway.stream;

import dev.lattice.gateway.auth.AuditLog;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.ResumeClaims;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.UserQuotas;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.latency.ConnectionLatency;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.FeatureLevel;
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
final class ClientSession implements ConnectionListener, SharedReservations.Holder {
    private static final int MAX_UNAUTHENTICATED_PINGS = 2_048;

    /** One WebSocket message is handled without yielding, and could otherwise hold millions of protocol messages. */
    private static final int MAX_BATCHED_MESSAGES = 1_024;

    enum State {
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
    private final SessionTimeouts timeouts;
    private State state = State.CONNECTED;
    private ClientMessage.@Nullable Open openRequest;

    /** The verified token of an open that has no audit record yet. */
    private @Nullable Grant openingGrant;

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

    /** The time at which the session has joined its stream. */
    private long arrivalMillis;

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
        timeouts = new SessionTimeouts(context, this, connection);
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

    SessionTimeouts getTimeouts() {
        return timeouts;
    }

    State getState() {
        return state;
    }

    /** Returns whether the open waits in a queue for the subscription or for a snapshot. */
    boolean isQueued() {
        return stream != null && stream.isQueued(this);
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

    /** Returns whether the client had a copy when it sent OPEN. False until OPENED is sent. */
    boolean isResumed() {
        return resumed;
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
        timeouts.recordReceive();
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
            timeouts.recordProgress();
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
        context.metrics().countRefusal(code); // A rate limit refuses too many opens to record them.
        if (code != ErrorCode.RATE_LIMITED) {
            auditOpen(code.getWireName());
        }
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
        ClientMessage.Open request = Objects.requireNonNull(openRequest);
        var opening = new DocumentOpening(context, liveStream, this, getGrant(), request);
        liveStream.getHeadConfirmation().awaitHead(this, arrivalMillis, request.generation() != 0, opening::start);
    }

    /** Sends OPENED, and starts the stream after {@code seq}. */
    void startReading(DocumentStream liveStream, long seq, ResumeClaims claims, @Nullable SharedSnapshot snapshot) {
        if (state != State.OPENING) {
            return;
        }
        state = State.OPEN;
        auditOpen("ok");
        timeouts.scheduleExpiry();
        ClientMessage.Open request = Objects.requireNonNull(openRequest);
        featureLevel =
                Math.min(request.maxFeatureLevel(), context.clusterLevel().getLevel());

        openRequest = null;
        resumed = request.generation() != 0;
        byte[] resumeToken = access.adoptClaims(claims);
        timeouts.recordProgress();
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
    }

    private void handleMessage(ClientMessage message) {
        if (state == State.CONNECTED && message instanceof ClientMessage.Open open) {
            handleOpen(open);
        } else if (state == State.OPEN && message instanceof ClientMessage.Submit submit) {
            prepareForwarder(submit).forwardEdit(submit, timeouts.getLastReceiveNanos());
        } else if (state == State.OPEN && message instanceof ClientMessage.SubmitPart part) {
            prepareForwarder(part.submit()).addPart(documentId, part, timeouts.getLastReceiveNanos());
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
            prepareLatency().handleReport(report, timeouts.getLastReceiveNanos());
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
        DocumentOpening.validateRequest(open);
        hub.requireAdmission(documentId, open);
        state = State.OPENING;
        openRequest = open;
        routing.handleOpen(open);
        maxSchemaVersion = open.maxSchemaVersion();
        clientId = open.clientId();
        timeouts.startOpening();
        hub.admit(() -> context.authenticator().authenticate(open.token(), this::joinDocument, this::fail));
    }

    private void auditOpen(String outcome) {
        Grant grant = openingGrant;
        openingGrant = null;
        if (grant == null) {
            return;
        }
        String action = Objects.requireNonNull(openRequest).generation() == 0 ? "open" : "resume";
        AuditLog.writeRecord(context.authenticator().getTimeMillis(), action, grant, documentId, outcome, Map.of());
    }

    private void joinDocument(Grant newGrant) {
        if (state != State.OPENING) {
            return;
        }
        openingGrant = newGrant;
        access.adoptGrant(newGrant);
        UserQuotas.Quota userQuota = context.quotas().getQuota(newGrant.user());
        userQuota.addConnection();
        quota = userQuota;
        arrivalMillis = context.authenticator().getTimeMillis();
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
