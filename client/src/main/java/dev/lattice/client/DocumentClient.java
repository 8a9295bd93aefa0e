package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One client's copy of one document: the client side of docs/integrators/protocol.md, without I/O. Call it only on its event loop.
 *
 * <p>{@link GatewayConnector} keeps it connected, {@link StreamApplier} applies what it receives, and {@link
 * EditSender} decides when pending edits are sent.
 */
public final class DocumentClient {
    static final Set<String> READ_ONLY_ROLES = Set.of("viewer", "commenter");
    private static final long NOT_CATCHING_UP = Long.MAX_VALUE;

    private final ClientEnvironment environment;
    private final DocumentCopy copy;
    private final DocumentListener listener;
    private final PendingEdits pendingEdits = new PendingEdits();
    private final SeenVersions seenVersions = new SeenVersions();
    private final EditSender sender;
    private final StreamApplier stream;
    private final PartAssembler parts;
    private final GatewayConnector connector;
    private final Presence presence;

    private ClientStatus status = ClientStatus.OFFLINE;
    private String clientId = "";
    private String user = "";
    private String role = "";
    private byte[] resumeToken = {};
    private long generation;
    private int featureLevel = FeatureLevel.INITIAL;
    private long catchUpSeq = NOT_CATCHING_UP;

    /** A rejection that takes effect once its {@code lastSeq} is applied. It outlives the connection. */
    private ServerMessage.@Nullable Rejected rejected;

    public DocumentClient(
            ClientEnvironment environment,
            String documentId,
            TokenProvider tokenProvider,
            DocumentCopy copy,
            DocumentListener listener) {
        if (!Limits.isValidDocumentId(documentId)) {
            throw new IllegalArgumentException("documentId=" + documentId + " is not a valid document ID");
        }
        this.environment = environment;
        this.copy = copy;
        this.listener = listener;
        this.sender = new EditSender(environment.loop(), environment.settings().windowSize(), pendingEdits);
        this.stream = new StreamApplier(copy, pendingEdits, sender);
        this.parts = new PartAssembler(listener);
        this.connector = new GatewayConnector(environment, documentId, tokenProvider, new StreamHandler());
        this.presence = new Presence(environment, copy, pendingEdits, this::sendSelection);
    }

    /** Connects to a random gateway, under a random client ID. */
    public void open() {
        int gatewayCount = environment.settings().gatewayUrls().size();
        open(generateClientId(), environment.loop().getRandom().nextInt(gatewayCount));
    }

    /** Connects. This user must never have edited this document as {@code newClientId}. */
    public void open(String newClientId, int firstGatewayIndex) {
        if (!Limits.isValidClientId(newClientId)) {
            throw new IllegalArgumentException("clientId=" + newClientId + " is not a valid client ID");
        }
        if (!clientId.isEmpty() || isStopped()) {
            throw new IllegalStateException("The client was already opened or closed: status=" + status);
        }
        clientId = newClientId;
        connector.start(firstGatewayIndex);
    }

    /**
     * Applies {@code edit} to the local copy at once, and sends it when the rules allow. It also works offline.
     *
     * @return the {@code clientSeq} whose entry will acknowledge the edit; edits that are composed share one
     * @throws InvalidDeltaException if the edit is invalid; nothing changes
     * @throws IllegalStateException unless {@link #canSubmit}, or if too many maximal edits are pending
     */
    public long submit(Delta edit) {
        if (!canSubmit()) {
            throw new IllegalStateException(
                    "Cannot submit an edit: status=%s, role=%s, seq=%d".formatted(status, role, getSeq()));
        }
        Schema.validateVersion(edit.getSchemaVersion(), Feature.getMaxSchemaVersion(featureLevel));
        pendingEdits.requireCapacity(edit);
        copy.applyLocalEdit(edit);
        long seenSeq = seenVersions.recordEdit(
                environment.loop().getNanoTime(), getSeq(), followsOwnTyping(edit.getBaseLength()));
        long clientSeq = pendingEdits.add(new DeclaredEdit(edit, getSeq(), seenSeq), role.equals("suggester"));
        sender.recordKeystroke();
        presence.handleLocalChange(edit);
        sender.sendDueEdits();
        updateStatus();
        return clientSeq;
    }

    /**
     * Returns whether the character before {@code index} of the local copy is from this client's current run of typing. A
     * caret there stays before a remote insert at its index, and any other caret moves after it.
     */
    public boolean followsOwnTyping(int index) {
        return pendingEdits.getTypingRun().precedesIndex(index);
    }

    /** Returns whether the content is loaded, the role may edit, and the client has not stopped. */
    public boolean canSubmit() {
        return generation != 0 && !READ_ONLY_ROLES.contains(role) && !isStopped();
    }

    /** Stops or continues reading from the socket. The gateway then holds the entries back. */
    public void setReadingPaused(boolean paused) {
        connector.setReadingPaused(paused);
    }

    /** Drops the connection and resumes on a new one, as after a network change. */
    public void reconnect() {
        if (!clientId.isEmpty() && !isStopped()) {
            connector.reconnect();
        }
    }

    /** Disconnects for good. Pending edits may or may not be saved. */
    public void close() {
        stop(ClientStatus.CLOSED);
    }

    public ClientStatus getStatus() {
        return status;
    }

    /** Returns the last applied entry, or 0 before the content is loaded. */
    public long getSeq() {
        return stream.getSeq();
    }

    public String getClientId() {
        return clientId;
    }

    public String getRole() {
        return role;
    }

    /** Returns the {@link FeatureLevel} that the last OPENED permitted. */
    public int getFeatureLevel() {
        return featureLevel;
    }

    /** Returns the length of the local copy. */
    public int getLength() {
        return copy.getLength();
    }

    public int getPendingEditCount() {
        return pendingEdits.size();
    }

    /** Returns the unacknowledged edits, which apply in this order to version {@link #getSeq}. */
    public List<Delta> getPendingEdits() {
        return pendingEdits.getDeltas();
    }

    public Presence getPresence() {
        return presence;
    }

    /** Returns the gateway of the open connection, or null. */
    public @Nullable URI getGatewayUrl() {
        GatewayConnection connection = connector.getActiveConnection();
        return connection == null ? null : connection.getGatewayUrl();
    }

    private void handleOpened(GatewayConnection connection, ServerMessage.Opened opened) {
        if (generation != 0
                && (opened.generation() != generation || !opened.user().equals(user))) {
            ErrorCode code = opened.user().equals(user) ? ErrorCode.GENERATION_MISMATCH : ErrorCode.INVALID_TOKEN;
            throw new ClientException(
                    code.getWireName(), "The generation or the user changed while resuming generation=" + generation);
        }
        if (generation == 0 && !opened.sendsSnapshot()) {
            throw new MalformedDataException("The first OPENED announces no snapshot");
        }
        if (opened.featureLevel() < FeatureLevel.LOWEST) {
            throw new ClientException(
                    ErrorCode.UNSUPPORTED_PROTOCOL.getWireName(),
                    "The cluster has featureLevel=%d, but this client needs %d"
                            .formatted(opened.featureLevel(), FeatureLevel.LOWEST));
        }
        if (!pendingEdits.canSendAt(opened.featureLevel())) {
            // This gateway has not learned of the cluster's level yet, and a declaration cannot be withdrawn.
            connection.abandon("Pending edits need more than featureLevel=" + opened.featureLevel());
            return;
        }
        user = opened.user();
        role = opened.role();
        featureLevel = opened.featureLevel();
        pendingEdits.handleOpened(featureLevel);
        stream.setAuthor(user, clientId);
        sender.stop();
        catchUpSeq = NOT_CATCHING_UP;
        parts.handleOpened(opened);
        if (!opened.sendsSnapshot()) {
            startStream(connection, opened);
            finishInput();
        }
    }

    private void startStream(GatewayConnection connection, ServerMessage.Opened opened) {
        generation = opened.generation();
        resumeToken = opened.resumeToken();
        catchUpSeq = opened.headSeq();
        startSender(connection, opened.headSeq());
        presence.announceSelection();
    }

    private void startSender(GatewayConnection connection, long headSeq) {
        if (rejected == null && !hasOnlyUnsentViewerEdits()) {
            sender.start(connection, headSeq);
        }
    }

    /** Only the owner can reject an edit that was sent, because another gateway may still forward it. */
    private boolean hasOnlyUnsentViewerEdits() {
        return READ_ONLY_ROLES.contains(role) && !pendingEdits.isEmpty() && pendingEdits.get(0).sendCount == 0;
    }

    private void handleSnapshotPart(GatewayConnection connection, ServerMessage.Snapshot part) {
        ServerMessage.Opened opened = parts.getSnapshotAnnouncement();
        ByteReader encodedContent = parts.addSnapshotPart(connection, part);
        if (!pendingEdits.isEmpty()) {
            // Edits typed since OPEN cannot be rebased onto a snapshot. The next resume asks for the entries.
            connector.reconnect();
            return;
        }
        if (encodedContent != null) {
            Delta content = stream.applySnapshot(encodedContent, part.seq(), part.checksum());
            seenVersions.reset(environment.loop().getNanoTime(), part.seq());
            presence.handleSnapshot(part.seq());
            startStream(connection, Objects.requireNonNull(opened));
            listener.onSnapshot(part.seq(), content);
        }
    }

    private boolean isAwaitingSnapshot() {
        return parts.getSnapshotAnnouncement() != null;
    }

    private void handleEntries(GatewayConnection connection, long firstSeq, int entryCount, ByteReader entries) {
        if (isAwaitingSnapshot() || firstSeq > getSeq() + 1) {
            connection.abandon("Entries from firstSeq=" + firstSeq + " do not follow seq=" + getSeq());
            return;
        }
        seenVersions.advanceTime(environment.loop().getNanoTime(), getSeq());
        var entry = new ReceivedEntry();
        for (int index = 0; index < entryCount && !connection.isClosed(); index++) {
            ByteReader encodedEntry = entries.readDelimited();
            // After a move, the new connection repeats what the old one delivered since OPEN.
            if (firstSeq + index > getSeq()) {
                stream.applyEntry(entry, encodedEntry);
                presence.handleEntry(entry);
                listener.onEntry(entry);
            }
        }
        finishInput();
    }

    private void handleMessage(GatewayConnection connection, ServerMessage message) {
        if (message instanceof ServerMessage.Heartbeat heartbeat) {
            if (heartbeat.hasChecksum() && heartbeat.seq() == getSeq() && !isAwaitingSnapshot()) {
                stream.verifyChecksum(heartbeat.checksum());
            }
        } else if (message instanceof ServerMessage.Snapshot part) {
            handleSnapshotPart(connection, part);
        } else if (message instanceof ServerMessage.EditsPart part) {
            ByteReader page = parts.addEditsPart(connection, part);
            if (page != null) {
                connection.onMessage(page);
            }
        } else if (message instanceof ServerMessage.Uploaded uploaded) {
            sender.handleUploaded(uploaded);
        } else if (message instanceof ServerMessage.Resend resend) {
            sender.handleResend(resend);
        } else if (message instanceof ServerMessage.Reset reset) {
            sender.handleReset(reset.headSeq());
        } else if (message instanceof ServerMessage.Rejected rejection
                && rejection.clientId().equals(clientId)) {
            rejected = rejection;
            sender.stop();
        } else if (message instanceof ServerMessage.ResumeToken renewal) {
            resumeToken = renewal.resumeToken();
        } else if (message instanceof ServerMessage.TokenAccepted accepted
                && !accepted.role().equals(role)) {
            role = accepted.role();
            sender.stop();
            if (!isAwaitingSnapshot()) {
                startSender(connection, getSeq());
            }
        } else if (message instanceof ServerMessage.Presence update && presence.handleMessage(update, user, clientId)) {
            listener.onPresenceChange();
        }
        finishInput();
    }

    /** Runs once after a message, so that edits are sent with the newest base that the message gave. */
    private void finishInput() {
        if (rejected == null && hasOnlyUnsentViewerEdits() && connector.getActiveConnection() != null) {
            rejected = new ServerMessage.Rejected(
                    ErrorCode.FORBIDDEN.getWireName(),
                    "The token's role has changed to " + role,
                    clientId,
                    pendingEdits.get(0).clientSeq - 1,
                    getSeq());
        }
        if (rejected != null && getSeq() >= rejected.lastSeq() && !isStopped()) {
            revertRejectedEdits(rejected);
        }
        sender.sendDueEdits();
        updateStatus();
        if (getSeq() >= catchUpSeq) {
            catchUpSeq = NOT_CATCHING_UP;
            listener.onCurrent();
        }
    }

    private void revertRejectedEdits(ServerMessage.Rejected message) {
        Rejection rejection = stream.revertEdits(message);
        presence.handleLocalChange(rejection.revertChange());
        rejected = null;
        clientId = generateClientId();
        // The listener must learn of the revert before a status change can lead it to submit.
        listener.onRejection(rejection);
        reconnect();
    }

    private void sendSelection(int anchor, int head) {
        GatewayConnection connection = connector.getActiveConnection();
        if (connection != null && !isAwaitingSnapshot()) {
            connection.send(new ClientMessage.SetPresence(getSeq(), anchor, head));
        }
    }

    private void updateStatus() {
        if (isStopped()) {
            return;
        }
        if (connector.getActiveConnection() == null || generation == 0) {
            setStatus(ClientStatus.OFFLINE);
        } else {
            setStatus(pendingEdits.isEmpty() ? ClientStatus.SAVED : ClientStatus.SAVING);
        }
    }

    private void setStatus(ClientStatus newStatus) {
        if (newStatus != status) {
            status = newStatus;
            listener.onStatusChange(newStatus);
        }
    }

    private boolean isStopped() {
        return status == ClientStatus.ERROR || status == ClientStatus.CLOSED;
    }

    private void fail(ClientException error) {
        if (!isStopped()) {
            stop(ClientStatus.ERROR);
            listener.onError(error);
        }
    }

    private void stop(ClientStatus finalStatus) {
        connector.close();
        sender.stop();
        presence.close();
        catchUpSeq = NOT_CATCHING_UP;
        setStatus(finalStatus);
    }

    private String generateClientId() {
        RandomGenerator random = environment.loop().getRandom();
        byte[] bytes = new byte[9];
        random.nextBytes(bytes);
        return Base64.getUrlEncoder().encodeToString(bytes);
    }

    private final class StreamHandler implements GatewayConnector.Handler {
        @Override
        public ClientMessage.Open createOpenMessage(String token, int routeKey, GatewayChoice choice) {
            // During a move the old connection still advances the copy, which a snapshot could then rewind.
            boolean acceptsSnapshot = pendingEdits.isEmpty() && connector.getActiveConnection() == null;
            return new ClientMessage.Open(
                    Schema.INITIAL_VERSION,
                    token,
                    clientId,
                    generation,
                    getSeq(),
                    resumeToken,
                    acceptsSnapshot,
                    FeatureLevel.HIGHEST,
                    Schema.VERSION,
                    parts.describeProgress(),
                    routeKey,
                    choice);
        }

        @Override
        public void onOpened(GatewayConnection connection, ServerMessage.Opened opened) {
            handleOpened(connection, opened);
        }

        @Override
        public void onMessage(GatewayConnection connection, ServerMessage message) {
            handleMessage(connection, message);
        }

        @Override
        public void onEntries(GatewayConnection connection, long firstSeq, int entryCount, ByteReader entries) {
            handleEntries(connection, firstSeq, entryCount, entries);
        }

        @Override
        public void onDisconnected() {
            sender.stop();
            catchUpSeq = NOT_CATCHING_UP;
            updateStatus();
        }

        @Override
        public void onConnectionFailure(String cause) {
            listener.onConnectionFailure(cause);
        }

        @Override
        public boolean hasPendingEdits() {
            return getPendingEditCount() > 0;
        }

        @Override
        public boolean isUploading() {
            return sender.isUploading();
        }

        @Override
        public boolean hasResumableUpload() {
            return sender.hasResumableUpload();
        }

        @Override
        public void onError(ClientException error) {
            fail(error);
        }
    }
}
