package dev.lattice.simulation.workload;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientException;
import dev.lattice.client.DocumentClient;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.FullCopy;
import dev.lattice.client.ReceivedEntry;
import dev.lattice.client.Rejection;
import dev.lattice.client.TokenProvider;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.check.EditId;
import dev.lattice.store.ClientKey;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One {@link DocumentClient}, whose every event is checked against the document's history. */
final class EditorSession implements DocumentListener {
    private record PendingEdit(long clientSeq, long startNanos) {}

    /** The moves away from one gateway that was still connected, counting one in {@link #DEPARTURE_INTERVAL}. */
    private record Departures(int count, long lastNanos) {}

    private static final Duration DEPARTURE_INTERVAL = Duration.ofSeconds(30);

    final DocumentClient client;
    final FullCopy copy = new FullCopy();

    private final ScheduleContext context;
    private final DocumentHistory history;
    private final String user;
    private final List<URI> gatewayUrls;
    private final long openNanos;
    private final ArrayDeque<PendingEdit> pendingEdits = new ArrayDeque<>();
    private final Map<URI, Departures> departuresByGateway = new HashMap<>();
    private @Nullable URI currentUrl;
    private long appliedSeq;
    private int caret;
    private boolean sentInvalidEdit;
    private boolean hasGenerationMismatch;

    @SuppressWarnings("NullAway") // The client only stores its listener.
    EditorSession(ScheduleContext context, ClientEnvironment environment, DocumentHistory history, String user) {
        this.context = context;
        this.history = history;
        this.user = user;
        this.gatewayUrls = environment.settings().gatewayUrls();
        this.openNanos = context.getNanoTime();
        client = new DocumentClient(
                environment, history.getDocumentId(), TokenProvider.fromConstant(user), new LenientCopy(copy), this);
    }

    void submitEdit(EditGenerator.GeneratedEdit edit) {
        sentInvalidEdit |= edit.delta().getInsertedText().equals(EditGenerator.INVALID_TEXT);
        long clientSeq = client.submit(edit.delta());
        caret = edit.delta().getBaseLength() + edit.delta().getLengthChange();
        history.recordSubmission(
                new EditId(new ClientKey(user, client.getClientId()), clientSeq), edit.intent(), context.getNanoTime());
        if (!pendingEdits.isEmpty() && pendingEdits.getLast().clientSeq() == clientSeq) {
            context.countPath("client.edit.composed");
            return;
        }
        context.countPath(pendingEdits.isEmpty() ? "client.edit.first-in-flight" : "client.edit.pipelined");
        pendingEdits.add(new PendingEdit(clientSeq, context.getNanoTime()));
    }

    boolean hasGenerationMismatch() {
        return hasGenerationMismatch;
    }

    boolean knowsGateway(URI url) {
        return gatewayUrls.contains(url);
    }

    /** Returns how often the protocol may have doubled this client's return delay, since each move may be a lost comparison. */
    int countReturnDelayDoublings() {
        return departuresByGateway.values().stream()
                .mapToInt(departures -> departures.count() - 1)
                .max()
                .orElse(0);
    }

    /** Returns the index after the last edit. */
    int getCaret() {
        return caret;
    }

    /** Returns since when this copy has lacked something: the content, an acknowledgement or a committed edit. */
    long getOutstandingSinceNanos() {
        if (appliedSeq == 0) {
            return openNanos;
        }
        long pendingNanos =
                pendingEdits.isEmpty() ? Long.MAX_VALUE : pendingEdits.element().startNanos();
        return Math.min(pendingNanos, history.getNextStartNanos(appliedSeq));
    }

    @Override
    public void onSnapshot(long seq, Delta content) {
        history.checkContent(seq, content);
        appliedSeq = seq;
    }

    @Override
    public void onEntry(ReceivedEntry entry) {
        if (entry.getSeq() != ++appliedSeq) {
            throw new AssertionError(
                    "user=%s received seq=%d, expected seq=%d".formatted(user, entry.getSeq(), appliedSeq));
        }
        history.checkEntry(appliedSeq, entry.toEntry().toBytes());
        caret = entry.getChange().transformPosition(caret, true);
        if (entry.isOwn()) {
            var editId = new EditId(
                    new ClientKey(user, client.getClientId()),
                    pendingEdits.remove().clientSeq());
            history.checkAcknowledgement(editId, appliedSeq);
        }
    }

    @Override
    public void onRejection(Rejection rejection) {
        if (!sentInvalidEdit) {
            throw new AssertionError("user=" + user + " sent only valid edits, but got " + rejection);
        }
        history.checkRejection(new ClientKey(user, rejection.clientId()), rejection.lastClientSeq());
        history.checkContent(appliedSeq, copy.getDocument().toDelta());
        context.countPath("client.rejection");
        pendingEdits.clear();
        sentInvalidEdit = false;
    }

    @Override
    public void onDownloadProgress(int receivedBytes, int totalBytes) {
        if (receivedBytes < totalBytes) {
            context.countPath("client.download.part");
        }
    }

    @Override
    public void onCurrent() {
        context.traceEvent(user + " is current on " + client.getGatewayUrl());
        if (currentUrl != null && !currentUrl.equals(client.getGatewayUrl())) {
            long nowNanos = context.getNanoTime();
            departuresByGateway.merge(
                    currentUrl,
                    new Departures(1, nowNanos),
                    (known, unused) -> nowNanos - known.lastNanos() < DEPARTURE_INTERVAL.toNanos()
                            ? known
                            : new Departures(known.count() + 1, nowNanos));
        }
        currentUrl = client.getGatewayUrl();
    }

    @Override
    public void onConnectionFailure(String cause) {
        context.countPath("client.connection-failure");
        currentUrl = client.getGatewayUrl();
        context.traceEvent(user + " lost a connection: " + cause);
    }

    @Override
    public void onError(ClientException error) {
        if (error.getCode().equals(ErrorCode.GENERATION_MISMATCH.getWireName())) {
            hasGenerationMismatch = true;
            return;
        }
        throw new AssertionError("user=" + user + " stopped with " + error.getMessage(), error);
    }
}
