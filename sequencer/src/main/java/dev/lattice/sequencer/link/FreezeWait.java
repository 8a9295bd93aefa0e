package dev.lattice.sequencer.link;

import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.EntryContexts;
import dev.lattice.sequencer.conflict.MarkTable;
import dev.lattice.sequencer.conflict.RecentCollisions;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays one freeze until the document is known to have no open conflict through its last appended entry, except those that
 * the request accepts: every logged check has run, and no client can still report an announced conflict or one of the
 * {@link RecentCollisions}.
 *
 * <p>It delays no edit. Background reads reach only a committed version, so the entries after that, the <em>tail</em>, are
 * examined on the event loop, in the task that appends the freeze.
 */
final class FreezeWait implements DocumentLog.Listener {
    /** Bounds the work on the event loop. About 1,000 keystrokes. */
    private static final int MAX_TAIL_BYTES = 64 << 10;

    private final ServiceContext context;
    private final DocumentLog document;
    private final Responder respond;
    private final long requestedSeq;
    private final Set<Long> acceptedConflictIds;
    private final Runnable finishFreeze;
    private final long deadlineNanos;
    private final EntryContexts entryContexts;

    /** The entries after {@link #scannedSeq}, up to {@link #MAX_TAIL_BYTES}. */
    private final List<Entry> tail = new ArrayList<>();

    private long tailBytes;
    private long scannedSeq;
    private @Nullable RecentCollisions collisions;
    private long awaitedAnnouncedSeq = RecentCollisions.FIRST_EDIT_SEQ;
    private long reportDeadlineNanos;

    /** A lower bound of the clock of the entries, less the monotonic clock. */
    private long clockOffsetMillis = Long.MIN_VALUE;

    /** @param finishFreeze appends the freeze, or refuses it if the document has passed the version of {@code request} */
    FreezeWait(
            ServiceContext context,
            DocumentLog document,
            Responder respond,
            DocumentRequest.Freeze request,
            Runnable finishFreeze) {
        this.context = context;
        this.document = document;
        this.respond = respond;
        requestedSeq = request.seq();
        acceptedConflictIds = new HashSet<>(request.acceptedConflictIds());
        this.finishFreeze = finishFreeze;
        reportDeadlineNanos = context.loop().getNanoTime();
        deadlineNanos = reportDeadlineNanos + ConflictRequest.CHECK_TIMEOUT_NANOS;
        entryContexts = new EntryContexts(document.getAssignedSeq() + 1, reportDeadlineNanos);
    }

    void startWaiting() {
        document.addListener(this);
        awaitMarks();
    }

    @Override
    public void onEditAppended(LogRecord.Edit edit) {
        Entry entry = Entry.readFrom(new ByteReader(edit.entry()));
        entryContexts.addEntry(entry, document.getLastBaseSeq(), context.loop().getNanoTime());
        tailBytes += edit.entry().length;
        if (tailBytes <= MAX_TAIL_BYTES) {
            tail.add(entry);
        }
    }

    /** The read or the query that is in progress reports {@code failure}. */
    @Override
    public void onClosed(Failure failure) {}

    private void awaitMarks() {
        if (!context.conflictWorkers().isFreeOfConflicts(document) || !tryAdvance(true)) {
            new ConflictRequest(context, document, respond)
                    .queryMarks(worker -> {}, this::handleMarks, this::failFreeze);
        }
    }

    private boolean handleMarks(MarkTable table) {
        long openConflictCount = table.listConflicts("").stream()
                .filter(conflict -> !acceptedConflictIds.contains(conflict.id()))
                .count();
        if (openConflictCount == 0) {
            return tryAdvance(!context.conflictWorkers().getWorker(document).expectsMarks() && !mayReopenMark(table));
        }
        failFreeze(Failures.createPermanent(
                ErrorCode.OPEN_CONFLICTS,
                "The document has openConflictCount=%d; resolve them, or freeze with ignoreConflicts"
                        .formatted(openConflictCount)));
        return true;
    }

    /** Answers the request or starts a scan. Returns false if it needs another round of marks instead. */
    private boolean tryAdvance(boolean areMarksCurrent) {
        long nowNanos = context.loop().getNanoTime();
        awaitAnnouncedReport(nowNanos);
        boolean expectsReport = nowNanos < reportDeadlineNanos;
        boolean isOutdated = requestedSeq != 0 && requestedSeq != document.getAssignedSeq();
        if (respond.job().isCancelled()) {
            failFreeze(Failures.createOverloaded("the request was cancelled while it waited for checks"));
        } else if (isOutdated || (areMarksCurrent && !expectsReport && isFreeOfCollisions(nowNanos))) {
            finishFreeze.run();
            document.removeListener(this);
        } else if (nowNanos >= deadlineNanos) {
            failFreeze(ConflictRequest.createCheckTimeout());
        } else if (scannedSeq == document.getAssignedSeq() || (expectsReport && collisions != null)) {
            return false;
        } else {
            scannedSeq = document.getAssignedSeq();
            tail.clear();
            tailBytes = 0;
            Document content = context.activeDocuments().copyContent(document);
            document.awaitCommit(() -> scanLog(content), this::failFreeze);
        }
        return true;
    }

    /** A client sends its report after the acknowledgement, so the timeout restarts until the entry has committed. */
    private void awaitAnnouncedReport(long nowNanos) {
        long announcedSeq = document.findAnnouncedSeq();
        if (announcedSeq > awaitedAnnouncedSeq) {
            awaitedAnnouncedSeq = Math.min(announcedSeq, document.getCommittedSeq());
            extendReportDeadline(nowNanos, RecentCollisions.REPORT_TIMEOUT_MILLIS);
        }
    }

    private void extendReportDeadline(long startNanos, long delayMillis) {
        reportDeadlineNanos = Math.max(reportDeadlineNanos, startNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }

    private boolean mayReopenMark(MarkTable table) {
        List<Entry> entries = findEntriesAfter(table.getSeq());
        return entries == null || !table.isUnaffectedBy(entries);
    }

    private boolean isFreeOfCollisions(long nowNanos) {
        List<Entry> entries = findEntriesAfter(scannedSeq);
        if (collisions == null || entries == null) {
            return false;
        }
        Document content = context.activeDocuments().copyContent(document);
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos) + clockOffsetMillis;
        return entries.isEmpty()
                || (content != null
                        && !collisions.mayExpectReport(
                                entries,
                                document.getAssignedSeq(),
                                content,
                                entryContexts.createSnapshot(),
                                nowMillis));
    }

    /** Returns every appended entry after {@code seq}, or null if the tail lacks one. */
    private @Nullable List<Entry> findEntriesAfter(long seq) {
        return collisions == null || seq < scannedSeq || scannedSeq + tail.size() != document.getAssignedSeq()
                ? null
                : tail.subList((int) (seq - scannedSeq), tail.size());
    }

    private void scanLog(@Nullable Document content) {
        long startNanos = context.loop().getNanoTime();
        long seq = scannedSeq;
        var contexts = entryContexts.createSnapshot();
        document.getTasks()
                .readCommitted(
                        respond.job(),
                        TaskClass.CONTENT,
                        reader -> {
                            var meter = new CostMeter(respond.job());
                            RecentCollisions result = RecentCollisions.scanLog(reader, seq, content, contexts, meter);
                            meter.releaseBytes(meter.getByteCount());
                            return result;
                        },
                        result -> finishScan(startNanos, result),
                        this::failFreeze);
    }

    private void finishScan(long startNanos, RecentCollisions result) {
        collisions = result;
        long startMillis = TimeUnit.NANOSECONDS.toMillis(startNanos);
        clockOffsetMillis = Math.max(clockOffsetMillis, result.getHeadTimeMillis() - startMillis);
        extendReportDeadline(
                startNanos, Math.max(0, result.getReportDeadlineMillis() - startMillis - clockOffsetMillis));
        awaitMarks();
    }

    private void failFreeze(Failure failure) {
        respond.accept(failure);
        document.removeListener(this);
    }
}
