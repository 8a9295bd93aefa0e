package dev.lattice.sequencer.link;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.sequencer.conflict.MarkTable;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Delays one freeze until the document is known to have no open conflict through its last appended entry. */
final class FreezeWait {
    /** New edits wait for at most this long, so that the marks of a busy document reach the end of its log. */
    private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ServiceContext context;
    private final DocumentLog document;
    private final Responder respond;
    private final Runnable appendFreeze;
    private final long deadlineNanos;

    /** Later edits do not extend it, or typists could delay the freeze forever. */
    private final long reportDeadlineNanos;

    private @Nullable Runnable releaseEdits;

    FreezeWait(
            ServiceContext context,
            DocumentLog document,
            Responder respond,
            long deadlineNanos,
            Runnable appendFreeze) {
        this.context = context;
        this.document = document;
        this.respond = respond;
        this.deadlineNanos = deadlineNanos;
        this.appendFreeze = appendFreeze;
        reportDeadlineNanos = context.activeDocuments().getReportDeadlineNanos(document);
        // The freeze includes later edits but does not wait for their reports.
        context.activeDocuments().checkNearEdits(document, deadlineNanos + MAX_HOLD_NANOS);
    }

    /** Returns whether a client may be about to report an original or a mark for an edit that preceded the request. */
    boolean expectsReport() {
        return context.loop().getNanoTime() < reportDeadlineNanos;
    }

    /** Freezes the document or refuses to, unless that needs another round. Returns whether it did. */
    boolean tryFinish(MarkTable table) {
        if (table.countOpenMarks() > 0) {
            respond.accept(Failures.createPermanent(
                    ErrorCode.OPEN_CONFLICTS,
                    "The document has openConflictCount=%d; resolve them, or freeze with ignoreConflicts"
                            .formatted(table.countOpenMarks())));
        } else if (respond.job().isCancelled()) {
            respond.accept(Failures.createOverloaded("the request was cancelled while it waited for checks"));
        } else if (expectsReport()) {
            return false;
        } else if (context.conflictWorkers().getWorker(document).isCurrent()) {
            appendFreeze.run();
        } else if (context.loop().getNanoTime() < deadlineNanos) {
            if (releaseEdits == null) {
                releaseEdits = context.activeDocuments().holdEdits(document, MAX_HOLD_NANOS);
            }
            return false;
        } else {
            respond.accept(Failures.createOverloaded("edits are still being checked for conflicts"));
        }
        if (releaseEdits != null) {
            releaseEdits.run();
        }
        return true;
    }
}
