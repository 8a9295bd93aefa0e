package dev.lattice.client;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The transfer of one large edit. Its bytes and its base never change, so resends and reconnects continue it. */
final class Upload {
    /** The window holds this much of the transfer. A longer queue would starve the TCP acknowledgements of the downlink. */
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_WINDOW_BYTES = 256 << 10;

    private static final long GATEWAY_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final long NO_ATTEMPT = -1;

    private final long id;
    private final ClientMessage.Submit edit;
    private final int totalBytes;
    private int sentBytes;
    private int confirmedBytes;
    private int sendLimitBytes = Limits.PART_BYTES;
    private long startNanos;

    /** What the gateway held before this connection. */
    private int startBytes;

    private long submittedAttempt = NO_ATTEMPT;
    private long lastConfirmedNanos = NEVER;

    Upload(RandomGenerator random, ClientMessage.Submit edit, long nowNanos) {
        this.startNanos = nowNanos;
        this.id = random.nextLong(1L << 53);
        this.edit = edit;
        this.totalBytes = edit.delta().length;
    }

    long getBaseSeq() {
        return edit.baseSeq();
    }

    boolean isComplete() {
        return confirmedBytes == totalBytes;
    }

    boolean isPartlyConfirmed() {
        return confirmedBytes > 0 && !isComplete();
    }

    /** Returns whether a gateway may still hold bytes of this upload. */
    boolean mayBeHeld(long nowNanos) {
        return nowNanos - lastConfirmedNanos < GATEWAY_RETENTION_NANOS;
    }

    /** Starts over on a new connection with one part, whose answer says how much that gateway holds. */
    void restart(long nowNanos) {
        startNanos = nowNanos;
        sentBytes = 0;
        confirmedBytes = 0;
        sendLimitBytes = Limits.PART_BYTES;
    }

    /** Returns whether {@code uploaded} confirms new bytes. */
    boolean confirmBytes(ServerMessage.Uploaded uploaded, long nowNanos) {
        if (uploaded.uploadId() != id || uploaded.byteCount() <= confirmedBytes) {
            return false;
        }
        if (confirmedBytes == 0) {
            startBytes = Math.max(0, uploaded.byteCount() - Limits.PART_BYTES);
        }
        confirmedBytes = Math.min(uploaded.byteCount(), totalBytes);
        sentBytes = Math.max(sentBytes, confirmedBytes);
        long rateBytes = (confirmedBytes - startBytes) * WINDOW_NANOS / Math.max(WINDOW_NANOS, nowNanos - startNanos);
        sendLimitBytes = confirmedBytes + (int) Math.min(MAX_WINDOW_BYTES, Limits.PART_BYTES + rateBytes);
        lastConfirmedNanos = nowNanos;
        return true;
    }

    /** Sends what the window allows. Each attempt ends with a part that reaches the end, which may be empty. */
    void sendParts(GatewayConnection connection, long attempt) {
        while (submittedAttempt != attempt && (sentBytes < sendLimitBytes || sentBytes == totalBytes)) {

            int offset = sentBytes;
            sentBytes = Math.min(totalBytes, offset + Limits.PART_BYTES);
            byte[] part = Arrays.copyOfRange(edit.delta(), offset, sentBytes);
            connection.send(new ClientMessage.SubmitPart(id, totalBytes, offset, createSubmit(attempt, part)));
            submittedAttempt = sentBytes == totalBytes ? attempt : NO_ATTEMPT;
        }
    }

    private ClientMessage.Submit createSubmit(long attempt, byte[] delta) {
        return new ClientMessage.Submit(
                edit.clientSeq(),
                edit.baseSeq(),
                attempt,
                delta,
                edit.continuation(),
                edit.originalsBytes(),
                edit.declarationBytes());
    }
}
