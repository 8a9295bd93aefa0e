package dev.lattice.gateway.latency;

import dev.lattice.gateway.latency.EditTiming.State;
import dev.lattice.protocol.client.LatencyReport;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Times the edits of one connection, and joins each timing with its client's report. */
public final class ConnectionLatency {
    /** The sending window. A client reports an edit before it submits the one that takes its slot. */
    private static final int SLOT_COUNT = 8;

    final DocumentLatency document;
    final String user;
    final long authorKey;

    private final LatencyMonitor monitor;
    private final boolean expectsReports;
    private final @Nullable EditTiming[] timings = new EditTiming[SLOT_COUNT];

    ConnectionLatency(DocumentLatency document, String user, long authorKey, boolean expectsReports) {
        this.document = document;
        this.monitor = document.monitor;
        this.user = user;
        this.authorKey = authorKey;
        this.expectsReports = expectsReports;
    }

    public void recordSubmit(long clientSeq, long nowNanos) {
        EditTiming timing = getSlot(clientSeq);
        if (timing.state == State.UNUSED || timing.clientSeq != clientSeq) {
            releaseSlot(timing);
            timing.start(clientSeq, nowNanos);
            timing.state = State.SUBMITTED;
        }
        if (timing.state == State.SUBMITTED) {
            timing.lastReceivedNanos = nowNanos;
            timing.precedingStallNanos = monitor.stalls.getPrecedingStallNanos(nowNanos);
        }
    }

    public void handleReport(LatencyReport report, long nowNanos) {
        for (int index = 0; index < report.getKeystrokeCount(); index++) {
            document.selectTimers(nowNanos).keystroke().record(report.getKeystrokeMicros(index), TimeUnit.MICROSECONDS);
        }
        EditTiming timing = getSlot(report.getClientSeq());
        long roundTripNanos = TimeUnit.MICROSECONDS.toNanos(report.getRoundTripMicros());
        if (timing.state != State.ACKNOWLEDGED || timing.clientSeq != report.getClientSeq()) {
            // Another gateway took the edit, and the client learned its outcome by resuming here.
            timing = new EditTiming(this);
            timing.start(report.getClientSeq(), nowNanos);
            roundTripNanos = 0;
        }
        long totalNanos =
                report.getKeystrokeCount() == 0 ? 0 : TimeUnit.MICROSECONDS.toNanos(report.getKeystrokeMicros(0));
        timing.recordReport(roundTripNanos, totalNanos);
        monitor.finishEdit(timing, true);
    }

    public void close() {
        for (EditTiming timing : timings) {
            if (timing != null) {
                releaseSlot(timing);
            }
        }
        document.removeConnection(this);
    }

    /** Returns the timing of {@code clientSeq} if that edit awaits its entry. */
    @Nullable
    EditTiming findSubmittedEdit(long clientSeq) {
        EditTiming timing = timings[Math.floorMod(clientSeq, SLOT_COUNT)];
        return timing != null && timing.state == State.SUBMITTED && timing.clientSeq == clientSeq ? timing : null;
    }

    void handleAcknowledgement(EditTiming timing, long nowNanos) {
        timing.recordAcknowledgement(nowNanos);
        monitor.metrics.owner.record(timing.ownerNanos, TimeUnit.NANOSECONDS);
        monitor.metrics.replicas.record(timing.replicasNanos, TimeUnit.NANOSECONDS);
        if (!expectsReports) {
            monitor.finishEdit(timing, false);
        }
    }

    private void releaseSlot(EditTiming timing) {
        if (timing.state == State.ACKNOWLEDGED) {
            monitor.finishEdit(timing, false);
        }
        timing.state = State.UNUSED;
    }

    private EditTiming getSlot(long clientSeq) {
        int index = Math.floorMod(clientSeq, SLOT_COUNT);
        EditTiming timing = timings[index];
        if (timing == null) {
            timing = new EditTiming(this);
            timings[index] = timing;
        }
        return timing;
    }
}
