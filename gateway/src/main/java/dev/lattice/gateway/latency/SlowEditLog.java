package dev.lattice.gateway.latency;

import dev.lattice.protocol.link.DocumentActivity;
import dev.lattice.protocol.link.SlowEdit;
import dev.lattice.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a sample of one event loop's slow edits, and keeps the latest for {@code admin document}. */
public final class SlowEditLog {
    /** A document's next slow edit is logged after this, or sooner if it took twice as long. */
    private static final long DOCUMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** Four lines a second, so that the list covers an hour of continuous overload. */
    private static final long NANOS_PER_LINE = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int BURST_LINE_COUNT = 240;
    private static final int MAX_EDIT_COUNT = 16_384;

    private static final Logger LOGGER = LoggerFactory.getLogger(SlowEditLog.class);

    private record LoggedEdit(String documentId, SlowEdit edit) {}

    private final EventLoop loop;
    private final ArrayDeque<LoggedEdit> edits = new ArrayDeque<>();
    private long paidUntilNanos;

    SlowEditLog(EventLoop loop) {
        this.loop = loop;
        paidUntilNanos = loop.getNanoTime();
    }

    /** Returns the latest slow edits of a document within {@code maxAgeMillis}, oldest first. */
    public List<SlowEdit> listEdits(String documentId, long maxAgeMillis) {
        long minTimeMillis = loop.getWallClockMillis() - maxAgeMillis;
        List<SlowEdit> matches = edits.stream()
                .filter(logged ->
                        logged.documentId().equals(documentId) && logged.edit().timeMillis() >= minTimeMillis)
                .map(LoggedEdit::edit)
                .toList();
        return matches.subList(Math.max(0, matches.size() - DocumentActivity.MAX_ROW_COUNT), matches.size());
    }

    void offerEdit(EditTiming timing, boolean isReported) {
        DocumentLatency document = timing.connection.document;
        long nowNanos = loop.getNanoTime();
        boolean isRepetition = nowNanos - document.lastLoggedAtNanos < DOCUMENT_INTERVAL_NANOS
                && timing.getTotalNanos() < 2 * document.lastLoggedTotalNanos;
        if (isRepetition || paidUntilNanos - nowNanos >= BURST_LINE_COUNT * NANOS_PER_LINE) {
            return;
        }
        paidUntilNanos = Math.max(paidUntilNanos, nowNanos) + NANOS_PER_LINE;
        document.lastLoggedAtNanos = nowNanos;
        document.lastLoggedTotalNanos = timing.getTotalNanos();
        var edit = new SlowEdit(
                loop.getWallClockMillis() - toMillis(nowNanos - timing.acknowledgedNanos),
                timing.connection.user,
                isReported,
                toMillis(timing.clientWaitNanos),
                toMillis(timing.clientLinkNanos),
                toMillis(timing.gatewayNanos),
                toMillis(timing.ownerNanos),
                toMillis(timing.replicasNanos));
        if (edits.size() == MAX_EDIT_COUNT) {
            edits.remove();
        }
        edits.add(new LoggedEdit(document.documentId, edit));
        LOGGER.warn(
                "Slow edit: document={} totalMillis={} clientWaitMillis={} clientLinkMillis={} gatewayMillis={} ownerMillis={} replicasMillis={} reported={} user={}",
                document.documentId,
                edit.getTotalMillis(),
                edit.clientWaitMillis(),
                edit.clientLinkMillis(),
                edit.gatewayMillis(),
                edit.ownerMillis(),
                edit.replicasMillis(),
                isReported,
                edit.user());
    }

    private static int toMillis(long nanos) {
        return (int) Math.min(TimeUnit.NANOSECONDS.toMillis(nanos), Integer.MAX_VALUE / 8);
    }
}
