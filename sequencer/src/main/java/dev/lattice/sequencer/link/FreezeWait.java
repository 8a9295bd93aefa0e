package dev.lattice.sequencer.link;

import dev.lattice.ot.Document;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.MarkTable;
import dev.lattice.sequencer.conflict.RecentCollisions;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.sequencer.store.ClientKey;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays one freeze until the document is known to have no open conflict through its last appended entry: every logged
 * check has run, and no client can still report one of the {@link RecentCollisions}.
 */
final class FreezeWait {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** New edits wait for at most this long, so that the checks of a busy document reach the end of its log. */
    private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ServiceContext context;
    private final DocumentLog document;
    private final Responder respond;
    private final long requestedSeq;
    private final Runnable finishFreeze;
    private final long deadlineNanos;
    private Runnable releaseEdits = () -> {};
    private long holdDeadlineNanos = Long.MAX_VALUE;
    private @Nullable Set<ClientKey> admittedClients;
    private long scannedSeq;
    private long reportDeadlineNanos;

    /** A lower bound of the clock of the entries, less the monotonic clock. */
    private long clockOffsetMillis = Long.MIN_VALUE;

    /**
     * @param requestedSeq 0 for the latest version
     * @param finishFreeze appends the freeze, or refuses it if the document has passed {@code requestedSeq}
     */
    FreezeWait(
            ServiceContext context, DocumentLog document, Responder respond, long requestedSeq, Runnable finishFreeze) {
        this.context = context;
        this.document = document;
        this.respond = respond;
        this.requestedSeq = requestedSeq;
        this.finishFreeze = finishFreeze;
        reportDeadlineNanos = context.loop().getNanoTime();
        deadlineNanos = reportDeadlineNanos + TIMEOUT_NANOS;
    }

    void awaitMarks() {
        if (!context.conflictWorkers().isFreeOfConflicts(document) || !tryAdvance(true)) {
            new ConflictRequest(context, document, respond)
                    .queryMarks(worker -> {}, this::handleMarks, this::failFreeze);
        }
    }

    private boolean handleMarks(MarkTable table) {
        if (table.countOpenMarks() == 0) {
            return tryAdvance(context.conflictWorkers().getWorker(document).isCurrent());
        }
        failFreeze(Failures.createPermanent(
                ErrorCode.OPEN_CONFLICTS,
                "The document has openConflictCount=%d; resolve them, or freeze with ignoreConflicts"
                        .formatted(table.countOpenMarks())));
        return true;
    }

    /** Answers the request or starts a scan. Returns false if it needs another round of marks instead. */
    private boolean tryAdvance(boolean areMarksCurrent) {
        long nowNanos = context.loop().getNanoTime();
        boolean expectsReport = nowNanos < reportDeadlineNanos;
        boolean isScanned = scannedSeq == document.getAssignedSeq();
        boolean isOutdated = requestedSeq != 0 && requestedSeq != document.getAssignedSeq();
        if (respond.job().isCancelled()) {
            failFreeze(Failures.createOverloaded("the request was cancelled while it waited for checks"));
        } else if (isOutdated || (isScanned && areMarksCurrent && !expectsReport)) {
            finishFreeze.run();
            releaseEdits.run();
        } else if (nowNanos >= Math.min(deadlineNanos, holdDeadlineNanos)) {
            failFreeze(Failures.createOverloaded("edits are still being checked for conflicts"));
        } else if (isScanned || expectsReport) {
            return false;
        } else {
            holdEdits(nowNanos);
            long seq = document.getAssignedSeq();
            Document content = context.activeDocuments().copyContent(document);
            long announcedSeq = context.activeDocuments().getAnnouncedSeq(document);
            document.awaitCommit(() -> scanLog(seq, announcedSeq, content), this::failFreeze);
        }
        return true;
    }

    /** Replaces the earlier hold, which had no effect if the document was inactive. */
    private void holdEdits(long nowNanos) {
        holdDeadlineNanos = Math.min(holdDeadlineNanos, nowNanos + MAX_HOLD_NANOS);
        Runnable releaseEarlier = releaseEdits;
        releaseEdits = context.activeDocuments().holdEdits(document, holdDeadlineNanos - nowNanos);
        releaseEarlier.run();
    }

    private void scanLog(long seq, long announcedSeq, @Nullable Document content) {
        long startNanos = context.loop().getNanoTime();
        document.getTasks()
                .readCommitted(
                        respond.job(),
                        TaskClass.SEQUENCING,
                        reader -> {
                            var meter = new CostMeter(respond.job());
                            RecentCollisions collisions =
                                    RecentCollisions.scanLog(reader, seq, announcedSeq, content, meter);
                            meter.releaseBytes(meter.getByteCount());
                            return collisions;
                        },
                        collisions -> finishScan(seq, startNanos, collisions),
                        this::failFreeze);
    }

    private void finishScan(long seq, long startNanos, RecentCollisions collisions) {
        scannedSeq = seq;
        long startMillis = TimeUnit.NANOSECONDS.toMillis(startNanos);
        clockOffsetMillis = Math.max(clockOffsetMillis, collisions.headTimeMillis() - startMillis);
        long nowMillis = startMillis + clockOffsetMillis;
        Map<ClientKey, Long> deadlines = new HashMap<>(collisions.reportDeadlineMillis());
        deadlines.values().removeIf(millis -> millis <= nowMillis);
        if (!deadlines.isEmpty()) {
            reportDeadlineNanos =
                    startNanos + TimeUnit.MILLISECONDS.toNanos(Collections.max(deadlines.values()) - nowMillis);
            admitClients(deadlines.keySet());
        }
        awaitMarks();
    }

    /**
     * A client reports only words whose edits are acknowledged, and an original travels with an edit, so {@code reporters} may
     * continue. No client is admitted again once it was excluded, or the new collisions of a busy document would never end.
     */
    private void admitClients(Set<ClientKey> reporters) {
        if (admittedClients != null) {
            reporters.retainAll(admittedClients);
        }
        admittedClients = reporters;
        holdDeadlineNanos = Long.MAX_VALUE;
        Runnable releaseHold = releaseEdits;
        releaseEdits = context.activeDocuments().restrictEdits(document, reporters, TIMEOUT_NANOS);
        releaseHold.run();
    }

    private void failFreeze(Failure failure) {
        respond.accept(failure);
        releaseEdits.run();
    }
}
