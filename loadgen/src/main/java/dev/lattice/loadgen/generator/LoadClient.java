package dev.lattice.loadgen.generator;

import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.ClientHistory;
import dev.lattice.loadgen.check.StreamRecord;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.measure.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One user's connection to a document, by the Java client or the SDK. It records its streams and its lost connections. */
abstract class LoadClient {
    private static final long NEVER = Long.MIN_VALUE;

    final GeneratorLoop loop;
    final String user;
    final String documentId;

    private final List<StreamRecord> streams = new ArrayList<>(1);
    private @Nullable StreamRecord stream;
    private @Nullable Runnable onOpen;
    private long disconnectedNanos = NEVER;

    LoadClient(GeneratorLoop loop, String user, String documentId) {
        this.loop = loop;
        this.user = user;
        this.documentId = documentId;
    }

    abstract void connect();

    abstract boolean isStopped();

    abstract boolean isSaved();

    /** Disconnects, and returns the history unless there is nothing in it to check. */
    abstract Optional<ClientHistory> close(boolean stayedOpen);

    /** Connects, and runs {@code afterOpen} once the content has arrived. */
    final void open(Runnable afterOpen) {
        onOpen = afterOpen;
        loop.addClient(this);
        connect();
    }

    final boolean isOpening() {
        return stream == null && !isStopped();
    }

    /** Returns whether waiting longer could still change this client's outcome. */
    final boolean isSettling() {
        return !isStopped() && (!isSaved() || disconnectedNanos != NEVER);
    }

    final StreamRecord getStream() {
        return Objects.requireNonNull(stream);
    }

    final Optional<ClientHistory> createHistory(boolean stayedOpen, OptionalLong copyDigest) {
        return stream == null || (!stayedOpen && streams.get(0).getSnapshotSeq() == stream.getLastSeq())
                ? Optional.empty()
                : Optional.of(new ClientHistory(user, streams, stayedOpen, copyDigest));
    }

    final void recordSnapshot(long seq) {
        loop.measurements.addCount(Counter.RESUME_SNAPSHOTS, stream == null ? 0 : 1);
        stream = new StreamRecord(seq);
        streams.add(stream);
        Runnable afterOpen = onOpen;
        onOpen = null;
        if (afterOpen != null) {
            loop.execute(afterOpen);
        }
    }

    /** Returns false if the client has not resumed since its previous disconnect, which is the one that counts. */
    final boolean recordDisconnect(long elapsedNanos) {
        if (disconnectedNanos != NEVER) {
            return false;
        }
        disconnectedNanos = elapsedNanos;
        loop.measurements.addCount(Counter.DISCONNECTS, 1);
        return true;
    }

    /** Omits the gateway's URL and the document's ID from {@code cause}, so that equal causes are counted together. */
    final void recordDisconnectCause(long elapsedNanos, String cause) {
        String phase = elapsedNanos < 0 ? "before" : elapsedNanos < loop.getStopNanos() ? "during" : "after";
        loop.measurements.addDisconnectCause(
                phase + " typing: " + cause.replaceFirst("^\\w+://\\S+: ", "").replace(documentId, "ID"), 1);
    }

    final void recordResume(long elapsedNanos) {
        if (disconnectedNanos >= 0) {
            loop.measurements
                    .getTimeline(Measurements.RESUME)
                    .recordLatency(RunClock.convertToSecond(disconnectedNanos), elapsedNanos - disconnectedNanos);
        }
        disconnectedNanos = NEVER;
    }

    final void addError(String description) {
        loop.violations.add(Check.CLIENT_ERRORS, "document=" + documentId + ": user=" + user + " " + description);
    }
}
