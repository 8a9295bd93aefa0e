package dev.lattice.loadgen.generator;

import dev.lattice.client.ClientException;
import dev.lattice.client.ClientStatus;
import dev.lattice.client.DocumentClient;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.FullCopy;
import dev.lattice.client.LengthOnlyCopy;
import dev.lattice.client.ReceivedEntry;
import dev.lattice.client.Rejection;
import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.ClientHistory;
import dev.lattice.loadgen.check.Digests;
import dev.lattice.loadgen.check.StreamRecord;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.ot.Delta;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One connection that reads a document: it records its stream for the checker, and times what it receives. */
class SimulatedClient implements DocumentListener {
    private static final long NEVER = Long.MIN_VALUE;

    final GeneratorLoop loop;
    final DocumentClient client;

    private final String user;
    private final String documentId;
    private final List<Integer> gatewayIndexes;
    private final @Nullable FullCopy fullCopy;
    private final List<StreamRecord> streams = new ArrayList<>(1);
    private @Nullable StreamRecord stream;
    private @Nullable Timing timing;
    private @Nullable Runnable onOpen;
    private long disconnectedNanos = NEVER;
    private String lastFailure = "none";

    private record Timing(DeliveryTimer timer, LatencyTimeline deliveries, LatencyTimeline saves) {}

    /** @param gatewayIndexes see {@link DocumentGroup#gateways} */
    SimulatedClient(
            GeneratorLoop loop, String user, String documentId, List<Integer> gatewayIndexes, boolean keepsCopy) {
        this.loop = loop;
        this.user = user;
        this.documentId = documentId;
        this.gatewayIndexes = gatewayIndexes;
        fullCopy = keepsCopy ? new FullCopy() : null;
        client = new DocumentClient(
                loop.getEnvironment(gatewayIndexes),
                documentId,
                loop.createTokenProvider(user, documentId),
                fullCopy != null ? fullCopy : new LengthOnlyCopy(),
                this);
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

    /** Connects, and runs {@code afterOpen} once the content has arrived. */
    final void open(Runnable afterOpen) {
        onOpen = afterOpen;
        loop.addClient(this);
        int gatewayCount =
                loop.getEnvironment(gatewayIndexes).settings().gatewayUrls().size();
        client.open(
                Long.toString(loop.random.nextLong() >>> 2, Character.MAX_RADIX),
                gatewayIndexes.isEmpty() ? loop.random.nextInt(gatewayCount) : 0);
    }

    final String getDocumentId() {
        return documentId;
    }

    final boolean isOpening() {
        return stream == null && !isStopped();
    }

    /** Returns whether waiting longer could still change this client's outcome. */
    final boolean isSettling() {
        return !isStopped() && (client.getStatus() != ClientStatus.SAVED || disconnectedNanos != NEVER);
    }

    final boolean isStopped() {
        return client.getStatus() == ClientStatus.ERROR || client.getStatus() == ClientStatus.CLOSED;
    }

    /** Disconnects, and returns the history unless there is nothing in it to check. */
    final Optional<ClientHistory> close(boolean stayedOpen) {
        if (stayedOpen && isSettling()) {
            addError("ended with status=%s and %d unsaved edits; last connection failure: %s"
                    .formatted(client.getStatus(), client.getPendingEditCount(), lastFailure));
        }
        boolean hasComparableCopy = stayedOpen && client.getPendingEditCount() == 0;
        client.close();
        if (stream == null || (!stayedOpen && streams.get(0).getSnapshotSeq() == stream.getLastSeq())) {
            return Optional.empty();
        }
        OptionalLong copyDigest = fullCopy != null && hasComparableCopy
                ? OptionalLong.of(Digests.digestContent(fullCopy.getDocument().toDelta()))
                : OptionalLong.empty();
        return Optional.of(new ClientHistory(user, streams, stayedOpen, copyDigest));
    }

    @Override
    public void onSnapshot(long seq, Delta content) {
        loop.measurements.addCount(Counter.RESUME_SNAPSHOTS, stream == null ? 0 : 1);
        stream = new StreamRecord(seq);
        streams.add(stream);
        Runnable afterOpen = onOpen;
        onOpen = null;
        if (afterOpen != null) {
            loop.execute(afterOpen);
        }
    }

    @Override
    public void onEntry(ReceivedEntry entry) {
        Objects.requireNonNull(stream).addEntry(entry.createReader());
        long elapsedNanos = loop.getElapsedNanos();
        if (timing != null) {
            timing.timer().recordEntry(entry, elapsedNanos, entry.isOwn() ? timing.saves() : timing.deliveries());
        }
        if (loop.isMeasured(elapsedNanos)) {
            loop.measurements.addCount(entry.isOwn() ? Counter.SAVED_EDITS : Counter.DELIVERIES, 1);
        } else if (elapsedNanos >= loop.getStopNanos() && entry.getUser().startsWith(loop.plan.buildUserPrefix())) {
            loop.recordLateApply(elapsedNanos);
        }
    }

    @Override
    public final void onStatusChange(ClientStatus status) {
        if (status == ClientStatus.OFFLINE && disconnectedNanos == NEVER) {
            disconnectedNanos = loop.getElapsedNanos();
            loop.measurements.addCount(Counter.DISCONNECTS, 1);
        }
    }

    @Override
    public final void onCurrent() {
        if (disconnectedNanos >= 0) {
            loop.measurements
                    .getTimeline(Measurements.RESUME)
                    .recordLatency(
                            RunClock.convertToSecond(disconnectedNanos), loop.getElapsedNanos() - disconnectedNanos);
        }
        disconnectedNanos = NEVER;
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

    final void addError(String description) {
        loop.violations.add(Check.CLIENT_ERRORS, "document=" + documentId + ": user=" + user + " " + description);
    }
}
