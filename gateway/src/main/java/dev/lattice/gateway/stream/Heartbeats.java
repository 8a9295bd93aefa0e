package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.client.ServerMessage;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one group of readers from timing out while no entry is sent. A <em>busy</em> document promises the short
 * interval, which costs no write until it pauses. Any other gets a heartbeat only after the long one.
 */
final class Heartbeats extends TimerWheel.Task {
    private static final int SHORT_INTERVAL_MILLIS = 500;

    /** With a client's margin of 1.5 s and a reconnection, an idle reader leaves a vanished gateway within 7 s. */
    private static final int LONG_INTERVAL_MILLIS = 4_000;

    /**
     * The long interval for a connection that does not retransmit promptly.
     * After a partition, TCP can wait as long again before it retransmits. A reader is then stale for up to half of
     * this time plus its margin of 1.5 s and a reconnection, which must stay below the 2 s of promise 3.
     */
    private static final int BACKOFF_INTERVAL_MILLIS = 1_800;

    /** Spreads the writes of documents that were opened together. */
    private static final int JITTER_MILLIS = 250;

    /** A document is busy after this many flushes without a pause, so its two heartbeats add at most 4% of writes. */
    private static final int BUSY_FLUSH_COUNT = 50;

    private static final long NEVER = Long.MAX_VALUE;

    private final StreamContext context;
    private final DocumentStream stream;
    private final FanOut fanOut;
    /** The shortest long interval that a reader has been promised. */
    private int longIntervalMillis = LONG_INTERVAL_MILLIS;

    private long flushCountSincePause;
    private long shortDeadlineNanos = NEVER;
    private long longDeadlineNanos = NEVER;

    Heartbeats(StreamContext context, DocumentStream stream, FanOut fanOut) {
        this.fanOut = fanOut;
        this.context = context;
        this.stream = stream;
    }

    void handleReader(StreamReader reader) {
        boolean isShortened = !reader.retransmitsPromptly() && longIntervalMillis != BACKOFF_INTERVAL_MILLIS;
        if (isShortened) {
            longIntervalMillis = BACKOFF_INTERVAL_MILLIS;
        }
        if (longDeadlineNanos == NEVER || isShortened) {
            long previousDeadlineNanos = longDeadlineNanos;
            restartLongInterval(context.loop().getNanoTime());
            longDeadlineNanos = Math.min(longDeadlineNanos, previousDeadlineNanos);
            context.wheel().schedule(this, longDeadlineNanos);
        }
    }

    void handleFlush(long nowNanos) {
        if (++flushCountSincePause == BUSY_FLUSH_COUNT) {
            sendHeartbeats(true);
        }
        shortDeadlineNanos = computeDeadlineNanos(nowNanos, SHORT_INTERVAL_MILLIS);
        restartLongInterval(nowNanos);
        context.wheel().schedule(this, shortDeadlineNanos);
    }

    /** Returns {@code message}, which goes to every reader, with a heartbeat that replaces the next one if all can take it. */
    byte[] appendHeartbeat(byte[] message) {
        for (StreamReader reader : fanOut.getReaders()) {
            if (!reader.isCurrent() || reader.getCursor() != fanOut.getFlushedSeq()) {
                return message;
            }
        }
        restartLongInterval(context.loop().getNanoTime());
        return FanOut.joinMessages(message, encodeHeartbeat(fanOut.getFlushedSeq()));
    }

    byte[] encodeHeartbeat(long seq) {
        OptionalInt checksum = stream.findChecksum(seq);
        int intervalMillis = isBusy() ? SHORT_INTERVAL_MILLIS : longIntervalMillis;
        return new ServerMessage.Heartbeat(seq, intervalMillis, checksum.isPresent(), checksum.orElse(0)).toBytes();
    }

    @Override
    protected void handleTimer(long nowNanos) {
        if (nowNanos >= Math.min(shortDeadlineNanos, longDeadlineNanos)) {
            boolean isDueForAll = isBusy() || nowNanos >= longDeadlineNanos;
            flushCountSincePause = 0;
            shortDeadlineNanos = NEVER;
            // Silence makes the clients of a gateway that is cut off leave, even if MOVE does not reach them.
            if (!stream.isCutOff()) {
                sendHeartbeats(isDueForAll);
            }
            if (isDueForAll) {
                restartLongInterval(nowNanos);
            }
        }
        if (fanOut.getReaders().isEmpty()) {
            // A timer that renewed itself would retain a closed document forever.
            flushCountSincePause = 0;
            longDeadlineNanos = NEVER;
            longIntervalMillis = LONG_INTERVAL_MILLIS;
        } else {
            context.wheel().schedule(this, Math.min(shortDeadlineNanos, longDeadlineNanos));
        }
    }

    private boolean isBusy() {
        return flushCountSincePause >= BUSY_FLUSH_COUNT;
    }

    /** Without {@code isDueForAll}, serves only the readers for which EDITS implies the short interval. */
    private void sendHeartbeats(boolean isDueForAll) {
        if (isDueForAll
                && longIntervalMillis == BACKOFF_INTERVAL_MILLIS
                && fanOut.getReaders().stream().allMatch(StreamReader::retransmitsPromptly)) {
            longIntervalMillis = LONG_INTERVAL_MILLIS;
        }
        long flushedSeq = fanOut.getFlushedSeq();
        byte[] shared = encodeHeartbeat(flushedSeq);
        for (StreamReader reader : fanOut.getReaders()) {
            if (isDueForAll || !reader.getSession().isEnabled(Feature.STABLE_HEARTBEAT_INTERVAL)) {
                long cursor = reader.getCursor();
                reader.offerMessage(cursor == flushedSeq ? shared : encodeHeartbeat(cursor));
            }
        }
    }

    private void restartLongInterval(long nowNanos) {
        longDeadlineNanos = computeDeadlineNanos(
                nowNanos, longIntervalMillis - context.loop().getRandom().nextInt(JITTER_MILLIS));
    }

    private static long computeDeadlineNanos(long nowNanos, int delayMillis) {
        return nowNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis) - TimerWheel.SLOT_NANOS;
    }
}
