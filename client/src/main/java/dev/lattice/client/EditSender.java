package dev.lattice.client;

import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when pending edits are sent and sent again.
 *
 * <p>It is <em>stopped</em> without a connection and after a rejection, <em>waiting</em> until it may resend, and
 * otherwise <em>sending</em> within the window and the age rule. Only the end of a wait and an acknowledgement timeout
 * raise {@code attempt}.
 */
final class EditSender {
    private static final long MIN_AGE_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_BACKOFF_EXPONENT = 2;
    private static final int MAX_UNANSWERED_RESEND_COUNT = 2;
    private static final int SMOOTHING_DIVISOR = 8;

    /** A larger edit may still be crossing a slow link when its resends time out. */
    private static final int MAX_SMALL_EDIT_BYTES = 64 << 10;

    /** Any usable link carries an edit of this size before its resends time out. */
    private static final int MAX_QUICK_UPLOAD_BYTES = 4 << 10;

    private static final int MAX_UPLOAD_EXPONENT = 4;

    private final EventLoop loop;
    private final int windowSize;
    private final PendingEdits pendingEdits;
    private final DeadlineTimer timer;

    /** Null while stopped. */
    private @Nullable GatewayConnection connection;

    private long seq;
    private long attempt;
    private boolean waiting;
    private long awaitedSeq;
    private long earliestResendNanos;

    /** While waiting, the time of the last entry. While sending, the time of the last acknowledgement. */
    private long lastProgressNanos;

    private int backoffExponent;
    private int unansweredResendCount;

    /** Rises with each gateway left since the last acknowledgement, because every reconnect restarts a slow upload. */
    private int uploadExponent;

    private long minRoundTripNanos;
    private long smoothedRoundTripNanos;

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
        backoffExponent = 0;
        minRoundTripNanos = 0;
        waitForSeq(headSeq, 0);
    }

    void stop() {
        connection = null;
        timer.cancel();
    }

    void handleResend(ServerMessage.Resend resend) {
        // Each edit of a refused attempt gets its own answer. Acting on all of them would multiply the resends.
        if (resend.attempt() == attempt) {
            waitForSeq(resend.minBaseSeq(), TimeUnit.MILLISECONDS.toNanos(resend.retryAfterMillis()));
        }
    }

    void handleReset(long headSeq) {
        backoffExponent = 0;
        waitForSeq(headSeq, 0);
    }

    /** Records the last applied entry, which is the base of all pending edits. */
    void setSeq(long newSeq) {
        seq = newSeq;
        if (waiting) {
            lastProgressNanos = loop.getNanoTime();
        }
    }

    void handleAcknowledgement(PendingEdits.Edit edit) {
        lastProgressNanos = loop.getNanoTime();
        backoffExponent = 0;
        unansweredResendCount = 0;
        uploadExponent = 0;
        // The acknowledgement of a resent edit could answer any of its transmissions.
        if (edit.sendCount == 1) {
            long sampleNanos = lastProgressNanos - edit.lastSentNanos;
            minRoundTripNanos = minRoundTripNanos == 0 ? sampleNanos : Math.min(minRoundTripNanos, sampleNanos);
            smoothedRoundTripNanos += (sampleNanos - smoothedRoundTripNanos) / SMOOTHING_DIVISOR;
        }
    }

    /** Sends what the rules allow now. Call it after each input. */
    void sendDueEdits() {
        GatewayConnection target = connection;
        if (target == null || (!waiting && pendingEdits.isEmpty())) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        if (waiting) {
            long dueNanos =
                    Math.max(earliestResendNanos, seq >= awaitedSeq ? 0 : lastProgressNanos + getTimeoutNanos());
            if (nowNanos < dueNanos) {
                timer.scheduleBy(dueNanos);
                return;
            }
            waiting = false;
            resendEdits(target, nowNanos);
        } else if (pendingEdits.hasSentEdit() && nowNanos >= getAcknowledgementDeadlineNanos()) {
            backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
            lastProgressNanos = nowNanos;
            // Heartbeats show only that the gateway reaches the client, not that the client reaches it.
            if (isAnswerOverdue(target) && ++unansweredResendCount > MAX_UNANSWERED_RESEND_COUNT) {
                uploadExponent = Math.min(uploadExponent + 1, MAX_UPLOAD_EXPONENT);
                target.onClose("No answer to resendCount=" + MAX_UNANSWERED_RESEND_COUNT + " resends");
                return;
            }
            // A full send buffer still holds the previous transmission.
            if (target.isWritable()) {
                resendEdits(target, nowNanos);
            }
        }
        sendNewEdits(target, nowNanos);
        if (pendingEdits.hasSentEdit()) {
            timer.scheduleBy(getAcknowledgementDeadlineNanos());
        }
    }

    /** A full send buffer explains a missing answer, unless only resends have filled it and the oldest edit is small. */
    private boolean isAnswerOverdue(GatewayConnection target) {
        return !target.isReadingPaused()
                && (target.isWritable()
                        || (unansweredResendCount > 0 && pendingEdits.get(0).lastSentBytes <= MAX_SMALL_EDIT_BYTES));
    }

    private void waitForSeq(long minSeq, long delayNanos) {
        long nowNanos = loop.getNanoTime();
        awaitedSeq = waiting ? Math.max(awaitedSeq, minSeq) : minSeq;
        earliestResendNanos = Math.max(waiting ? earliestResendNanos : 0, nowNanos + delayNanos);
        lastProgressNanos = nowNanos;
        waiting = true;
        unansweredResendCount = 0;
    }

    private void resendEdits(GatewayConnection target, long nowNanos) {
        attempt++;
        for (int index = 0; index < pendingEdits.size() && pendingEdits.get(index).sendCount > 0; index++) {
            sendEdit(target, pendingEdits.get(index), nowNanos);
        }
    }

    private void sendNewEdits(GatewayConnection target, long nowNanos) {
        // The age rule: late acknowledgements mean an overloaded owner, which fewer, composed edits relieve.
        long ageLimitNanos = Math.max(MIN_AGE_LIMIT_NANOS, 2 * minRoundTripNanos);
        if (pendingEdits.hasSentEdit() && nowNanos - pendingEdits.get(0).lastSentNanos > ageLimitNanos) {
            return;
        }
        for (int index = 0; index < Math.min(pendingEdits.size(), windowSize); index++) {
            if (pendingEdits.get(index).sendCount == 0) {
                sendEdit(target, pendingEdits.get(index), nowNanos);
            }
        }
    }

    private void sendEdit(GatewayConnection target, PendingEdits.Edit edit, long nowNanos) {
        edit.sendCount++;
        edit.lastSentNanos = nowNanos;
        byte[] delta = DeltaCodec.encode(edit.delta);
        edit.lastSentBytes = delta.length;
        target.send(new ClientMessage.Submit(edit.clientSeq, seq, attempt, delta, edit.continuation));
    }

    private long getAcknowledgementDeadlineNanos() {
        PendingEdits.Edit oldest = pendingEdits.get(0);
        int exponent = backoffExponent + (oldest.lastSentBytes > MAX_QUICK_UPLOAD_BYTES ? uploadExponent : 0);
        return Math.max(oldest.lastSentNanos, lastProgressNanos) + (getTimeoutNanos() << exponent);
    }

    private long getTimeoutNanos() {
        return Math.max(MIN_TIMEOUT_NANOS, 4 * smoothedRoundTripNanos);
    }
}
