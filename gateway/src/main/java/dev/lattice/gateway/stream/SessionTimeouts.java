package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ServerMessage;
import java.util.concurrent.TimeUnit;

/** Ends a session that makes no progress or whose token expires, and keeps the client of a queued open informed. */
final class SessionTimeouts extends TimerWheel.Task {
    private static final long OPEN_MESSAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long OPENING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long QUEUED_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Well below the opening timeout, or an overloaded gateway would load snapshots only for sessions about to end. */
    private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final int QUEUE_RETRY_MILLIS = 2_000;
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);
    /** A stalled transfer retains a whole snapshot, which counts against its user's share. */
    private static final long SNAPSHOT_STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final StreamContext context;
    private final ClientSession session;
    private final ClientConnection connection;
    private long lastProgressNanos;
    private long lastReceiveNanos;

    SessionTimeouts(StreamContext context, ClientSession session, ClientConnection connection) {
        this.context = context;
        this.session = session;
        this.connection = connection;
        lastProgressNanos = context.loop().getNanoTime();
        context.wheel().schedule(this, lastProgressNanos + OPEN_MESSAGE_TIMEOUT_NANOS);
    }

    long getLastReceiveNanos() {
        return lastReceiveNanos;
    }

    void recordReceive() {
        lastReceiveNanos = context.loop().getNanoTime();
    }

    void recordProgress() {
        lastProgressNanos = context.loop().getNanoTime();
    }

    void startOpening() {
        recordProgress();
        context.wheel().schedule(this, lastProgressNanos + QUEUED_INTERVAL_NANOS);
    }

    /** The wheel runs a task within one revolution, which is precise enough for the other timeouts of an open session. */
    void scheduleExpiry() {
        context.wheel().schedule(this, session.getAccess().getExpiryNanos());
    }

    @Override
    protected void handleTimer(long nowNanos) {
        if (nowNanos >= session.getAccess().getExpiryNanos()) {
            failSession(ErrorCode.TOKEN_EXPIRED, "The token has expired");
        }
        long stalledNanos = nowNanos - lastProgressNanos;
        switch (session.getState()) {
            case CONNECTED -> checkConnected(stalledNanos);
            case OPENING -> checkOpening(stalledNanos, nowNanos);
            case OPEN -> checkOpen(stalledNanos, nowNanos);
            case CLOSED -> {}
        }
    }

    private void checkConnected(long stalledNanos) {
        if (stalledNanos >= OPEN_MESSAGE_TIMEOUT_NANOS) {
            failSession(ErrorCode.REQUEST_TIMEOUT, "No OPEN message arrived within 10 s");
        } else {
            context.wheel().schedule(this, lastProgressNanos + OPEN_MESSAGE_TIMEOUT_NANOS);
        }
    }

    private void checkOpening(long stalledNanos, long nowNanos) {
        if (stalledNanos >= OPENING_TIMEOUT_NANOS) {
            failSession(ErrorCode.OVERLOADED, "The document could not be opened within 30 s");
            return;
        }
        context.wheel().schedule(this, nowNanos + QUEUED_INTERVAL_NANOS);
        if (!session.isQueued()) {
            return;
        }
        if (session.getStream().getSnapshots().isLoading() || stalledNanos < QUEUE_TIMEOUT_NANOS) {
            // Without this the client would time out, and lose its position in the queue.
            connection.send(new ServerMessage.Queued().toBytes());
        } else {
            session.fail(new RefusalException(
                    ErrorCode.OVERLOADED, "The open waited 20 s behind other opens", QUEUE_RETRY_MILLIS));
        }
    }

    private void checkOpen(long stalledNanos, long nowNanos) {
        if (nowNanos - lastReceiveNanos >= SILENCE_TIMEOUT_NANOS) {
            failSession(ErrorCode.REQUEST_TIMEOUT, "The client sent nothing for 90 s");
        } else if (!session.isPastSnapshot() && stalledNanos >= SNAPSHOT_STALL_TIMEOUT_NANOS) {
            failSession(ErrorCode.REQUEST_TIMEOUT, "The client read nothing of the snapshot for 30 s");
        } else {
            scheduleExpiry();
        }
    }

    private void failSession(ErrorCode code, String message) {
        session.fail(new RefusalException(code, message));
    }
}
