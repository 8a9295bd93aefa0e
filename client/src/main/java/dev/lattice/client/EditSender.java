package dev.lattice.client;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when pending edits are sent and sent again, by the sending policy in docs/integrators/protocol.md.
 *
 * <p>It is <em>stopped</em> without a connection and after a rejection, <em>waiting</em> until it may resend, and
 * otherwise <em>sending</em>. Only the end of a wait and a timeout raise {@code attempt}.
 */
final class EditSender {
    private static final long MIN_AGE_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long SLOW_EDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_BACKOFF_EXPONENT = 2;
    private static final int MAX_TIMEOUT_COUNT = 3;

    private final EventLoop loop;
    private final int windowSize;
    private final PendingEdits pendingEdits;
    private final DeadlineTimer timer;

    /** Null while stopped. */
    private @Nullable GatewayConnection connection;

    private long seq;
    private long attempt;

    /** The number of pending edits, from the oldest, that this attempt has sent. */
    private int sentCount;

    private boolean waiting;
    private long awaitedSeq;
    private long earliestResendNanos;

    /** When the current timeout started. */
    private long lastProgressNanos;

    private int backoffExponent;
    private int timeoutCount;
    private long minRoundTripNanos;

    /** A pending edit that is known to be large, which spares encoding it again while it awaits its turn. */
    private PendingEdits.@Nullable Edit largeEdit;

    /** The transfer of the oldest pending edit, if that is large. */
    private @Nullable Upload upload;

    EditSender(EventLoop loop, int windowSize, PendingEdits pendingEdits) {
        this.loop = loop;
        this.windowSize = windowSize;
        this.pendingEdits = pendingEdits;
        this.timer = new DeadlineTimer(loop, this::sendDueEdits);
    }

    /** Starts on a new connection: resends once {@code headSeq} is applied. */
    void start(GatewayConnection newConnection, long headSeq) {
        connection = newConnection;
        waiting = false;
        minRoundTripNanos = 0;
        boolean isOldestEdit = !pendingEdits.isEmpty() && pendingEdits.get(0) == largeEdit;
        if (upload != null && isOldestEdit && upload.mayBeHeld(loop.getNanoTime())) {
            upload.restart(loop.getNanoTime());
        } else {
            upload = null;
        }
        handleReset(headSeq);
    }

    void stop() {
        connection = null;
        timer.cancel();
    }

    /** Returns whether bytes of a large edit have yet to reach the gateway. */
    boolean isUploading() {
        return upload != null && !upload.isComplete();
    }

    /** Returns whether the gateway holds the start of an unfinished upload. */
    boolean hasResumableUpload() {
        return upload != null && upload.isPartlyConfirmed();
    }

    /** Times the local change that has just joined the newest pending edit. */
    void recordKeystroke() {
        pendingEdits.get(pendingEdits.size() - 1).keystrokes.addKeystroke(loop.getNanoTime());
    }

    void handleResend(ServerMessage.Resend resend) {
        // Each edit of a refused attempt gets its own answer. Acting on all of them would multiply the resends.
        if (resend.attempt() == attempt) {
            if (upload != null && upload.getBaseSeq() < resend.minBaseSeq()) {
                upload = null;
            }
            waitForSeq(resend.minBaseSeq(), TimeUnit.MILLISECONDS.toNanos(resend.retryAfterMillis()));
        }
    }

    void handleReset(long headSeq) {
        backoffExponent = 0;
        waitForSeq(headSeq, 0);
    }

    void handleUploaded(ServerMessage.Uploaded uploaded) {
        timeoutCount = 0;
        if (upload != null && upload.confirmBytes(uploaded, loop.getNanoTime())) {
            recordProgress();
        }
    }

    /** Records the last applied entry, which is the base of all pending edits. */
    void setSeq(long newSeq) {
        seq = newSeq;
        if (waiting) {
            lastProgressNanos = loop.getNanoTime();
        }
    }

    void handleAcknowledgement(PendingEdits.Edit edit) {
        recordProgress();
        if (connection != null && edit != largeEdit) {
            connection.queueReport(edit.keystrokes.encodeReport(edit.clientSeq, edit.lastSentNanos, lastProgressNanos));
        }
        sentCount = Math.max(0, sentCount - 1);
        if (edit == largeEdit) {
            largeEdit = null;
        } else if (edit.sendCount == 1) {
            // The acknowledgement of a resent edit could answer any of its transmissions.
            long sampleNanos = lastProgressNanos - edit.lastSentNanos;
            minRoundTripNanos = minRoundTripNanos == 0 ? sampleNanos : Math.min(minRoundTripNanos, sampleNanos);
        }
        upload = null;
    }

    /** Sends what the rules allow now. Call it after each input. */
    void sendDueEdits() {
        GatewayConnection target = connection;
        if (target == null || (!waiting && pendingEdits.isEmpty())) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        if (waiting) {
            continueWait(target, nowNanos);
        } else if (sentCount > 0 && nowNanos >= getDeadlineNanos()) {
            handleTimeout(target);
        }
        if (waiting || target.isClosed()) {
            return;
        }
        sendWindow(target, nowNanos);
        if (sentCount > 0) {
            long slowNanos = pendingEdits.get(0).lastSentNanos + SLOW_EDIT_NANOS;
            timer.scheduleBy(nowNanos < slowNanos ? Math.min(slowNanos, getDeadlineNanos()) : getDeadlineNanos());
            if (nowNanos >= slowNanos) {
                target.reportSlowEdit();
            }
        }
    }

    private void waitForSeq(long minSeq, long delayNanos) {
        long nowNanos = loop.getNanoTime();
        awaitedSeq = waiting ? Math.max(awaitedSeq, minSeq) : minSeq;
        earliestResendNanos = Math.max(waiting ? earliestResendNanos : 0, nowNanos + delayNanos);
        lastProgressNanos = nowNanos;
        waiting = true;
        timeoutCount = 0;
    }

    private void continueWait(GatewayConnection target, long nowNanos) {
        if (target.isReceivingParts()) {
            lastProgressNanos = nowNanos;
        }
        long dueNanos = Math.max(earliestResendNanos, seq >= awaitedSeq ? 0 : lastProgressNanos + MIN_TIMEOUT_NANOS);
        if (nowNanos < dueNanos) {
            timer.scheduleBy(dueNanos);
        } else {
            waiting = false;
            beginAttempt();
        }
    }

    private void handleTimeout(GatewayConnection target) {
        // The answer may be behind a download.
        if (target.isReceivingParts() || target.isReadingPaused()) {
            recordProgress();
            return;
        }
        lastProgressNanos = loop.getNanoTime();
        backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
        long roundTripNanos =
                Math.min(target.getRoundTripNanos(), minRoundTripNanos == 0 ? Long.MAX_VALUE : minRoundTripNanos);
        if (++timeoutCount >= MAX_TIMEOUT_COUNT + roundTripNanos / (MIN_TIMEOUT_NANOS << MAX_BACKOFF_EXPONENT)) {
            // Heartbeats show only that the gateway reaches the client, not that the client reaches it.
            target.abandon("No answer within timeoutCount=" + timeoutCount + " timeouts");
        } else if (!isUploading()) {
            beginAttempt();
        }
    }

    private void beginAttempt() {
        attempt++;
        sentCount = 0;
    }

    private void sendWindow(GatewayConnection target, long nowNanos) {
        while (upload == null && sentCount < Math.min(pendingEdits.size(), windowSize)) {
            PendingEdits.Edit edit = pendingEdits.get(sentCount);
            if (sentCount > 0 && !canPipelineEdit(edit, nowNanos)) {
                return;
            }
            ClientMessage.Submit submit = pendingEdits.createSubmit(edit, seq, attempt);
            if (submit.delta().length <= Limits.PART_BYTES) {
                recordTransmission(edit, nowNanos);
                target.send(submit);
            } else {
                largeEdit = edit;
                upload = sentCount == 0 ? new Upload(loop.getRandom(), submit, nowNanos) : null;
            }
        }
        if (upload != null) {
            if (sentCount == 0) {
                recordTransmission(pendingEdits.get(0), nowNanos);
            }
            upload.sendParts(target, attempt);
        }
    }

    private boolean canPipelineEdit(PendingEdits.Edit edit, long nowNanos) {
        // The age rule: late acknowledgements mean an overloaded owner or link, which fewer, composed edits relieve.
        long ageLimitNanos = Math.max(MIN_AGE_LIMIT_NANOS, 2 * minRoundTripNanos);
        return edit != largeEdit
                && (edit.sendCount > 0 || nowNanos - pendingEdits.get(0).firstSentNanos <= ageLimitNanos);
    }

    private void recordTransmission(PendingEdits.Edit edit, long nowNanos) {
        if (edit.sendCount++ == 0) {
            edit.firstSentNanos = nowNanos;
        }
        if (sentCount++ == 0) {
            lastProgressNanos = nowNanos;
        }
        edit.lastSentNanos = nowNanos;
    }

    private void recordProgress() {
        lastProgressNanos = loop.getNanoTime();
        backoffExponent = 0;
        timeoutCount = 0;
    }

    private long getDeadlineNanos() {
        return lastProgressNanos + (MIN_TIMEOUT_NANOS << backoffExponent);
    }
}
