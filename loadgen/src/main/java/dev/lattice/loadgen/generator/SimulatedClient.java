package dev.lattice.loadgen.generator;

import dev.lattice.client.ClientException;
import dev.lattice.client.ClientStatus;
import dev.lattice.client.DocumentClient;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.FullCopy;
import dev.lattice.client.LengthOnlyCopy;
import dev.lattice.client.ReceivedEntry;
import dev.lattice.client.Rejection;
import dev.lattice.loadgen.check.ClientHistory;
import dev.lattice.loadgen.check.Digests;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.ot.Delta;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A Java client that reads a document, and times what it receives. */
class SimulatedClient extends LoadClient implements DocumentListener {
    final DocumentClient client;

    private final @Nullable FullCopy fullCopy;
    private final List<Integer> gatewayIndexes;
    private @Nullable Timing timing;
    private String lastFailure = "none";

    private record Timing(DeliveryTimer timer, LatencyTimeline deliveries, LatencyTimeline saves) {}

    /** @param gatewayIndexes see {@link DocumentGroup#gateways} */
    SimulatedClient(
            GeneratorLoop loop, String user, String documentId, List<Integer> gatewayIndexes, boolean keepsCopy) {
        super(loop, user, documentId);
        this.gatewayIndexes = gatewayIndexes;
        fullCopy = keepsCopy ? new FullCopy() : null;
        client = new DocumentClient(
                loop.getEnvironment(gatewayIndexes),
                documentId,
                callback -> callback.accept(issueToken(user, documentId)),
                fullCopy != null ? fullCopy : new LengthOnlyCopy(),
                this);
    }

    String issueToken(String tokenUser, String tokenDocumentId) {
        return loop.issueToken(tokenUser, tokenDocumentId);
    }

    /** Records the latency of the keystrokes of {@code document}'s typists in the timeline {@code timelineName}. */
    final SimulatedClient timeDeliveries(ActiveDocument document, String timelineName) {
        timing = new Timing(
                loop.getDeliveryTimer(document),
                loop.measurements.getTimeline(timelineName),
                loop.measurements.getTimeline(
                        Measurements.buildSaveName(document.getShare().group().name())));
        return this;
    }

    @Override
    final void connect() {
        client.open(
                Long.toString(loop.random.nextLong() >>> 2, Character.MAX_RADIX),
                gatewayIndexes.isEmpty()
                        ? loop.random.nextInt(
                                loop.listGatewayUrls(gatewayIndexes).size())
                        : 0);
    }

    @Override
    final boolean isSaved() {
        return client.getStatus() == ClientStatus.SAVED;
    }

    @Override
    final boolean isStopped() {
        return client.getStatus() == ClientStatus.ERROR || client.getStatus() == ClientStatus.CLOSED;
    }

    @Override
    final Optional<ClientHistory> close(boolean stayedOpen) {
        if (stayedOpen && isSettling()) {
            addError("ended with status=%s and %d unsaved edits; last connection failure: %s"
                    .formatted(client.getStatus(), client.getPendingEditCount(), lastFailure));
        }
        boolean hasComparableCopy = stayedOpen && client.getPendingEditCount() == 0;
        client.close();
        return createHistory(
                stayedOpen,
                fullCopy != null && hasComparableCopy
                        ? OptionalLong.of(
                                Digests.digestContent(fullCopy.getDocument().toDelta()))
                        : OptionalLong.empty());
    }

    @Override
    public void onSnapshot(long seq, Delta content) {
        loop.execute(this::publishCaret);
        recordSnapshot(seq);
    }

    int getCaret() {
        return 0;
    }

    final void publishCaret() {
        if (loop.plan.workload().presence()) {
            client.getPresence().setSelection(getCaret(), getCaret());
        }
    }

    @Override
    public void onEntry(ReceivedEntry entry) {
        getStream().addEntry(entry.createReader());
        long elapsedNanos = loop.getElapsedNanos();
        if (timing != null) {
            timing.timer().recordEntry(entry, elapsedNanos, entry.isOwn() ? timing.saves() : timing.deliveries());
        }
        loop.countEntry(elapsedNanos, entry.isOwn(), entry::getUser);
    }

    @Override
    public final void onStatusChange(ClientStatus status) {
        long elapsedNanos = loop.getElapsedNanos();
        if (status == ClientStatus.OFFLINE && recordDisconnect(elapsedNanos)) {
            lastFailure = "The client reconnected by itself";
            // The client reports a failure after the status, in the same task.
            loop.execute(() -> recordDisconnectCause(elapsedNanos, lastFailure));
        }
    }

    @Override
    public final void onCurrent() {
        recordResume(loop.getElapsedNanos());
    }

    @Override
    public final void onConnectionFailure(String cause) {
        lastFailure = cause;
    }

    /** The typing model makes only valid edits, so a rejection is a defect. The records do not span client IDs. */
    @Override
    public final void onRejection(Rejection rejection) {
        addError("had an edit rejected: " + rejection.code() + ": " + rejection.message());
        client.close();
    }

    @Override
    public final void onError(ClientException error) {
        addError("stopped: " + error.getMessage());
    }
}
