package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Sends one document's entries, presence and heartbeats to its readers, each as one message that they all share. */
final class FanOut extends TimerWheel.Task {
    private static final int ACTIVE_HEARTBEAT_MILLIS = 500;

    /**
     * A gateway that stops hearing its clients still delivers one heartbeat, so a reader can stay for twice this time
     * plus its margin of 1.5 s. That must leave time to resume within 10 s (journal/promise-check.md).
     */
    private static final int IDLE_HEARTBEAT_MILLIS = 4_000;

    /** Spreads the writes of documents that were opened together. */
    private static final int HEARTBEAT_JITTER_MILLIS = 250;

    private static final long PRESENCE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long NEVER = Long.MIN_VALUE / 2;

    private final StreamContext context;
    private final DocumentStream stream;
    private final EntryCache cache;
    private final FlushScheduler scheduler;
    private final List<StreamReader> readers = new ArrayList<>(2);
    private final PresenceBuffer presence = new PresenceBuffer();
    /** Readers get entries through this one only, so that all readers that keep up have the same cursor. */
    private long flushedSeq;

    private boolean flushScheduled;
    private long firstUnflushedNanos;
    private long lastFlushNanos = NEVER;
    private long nextHeartbeatNanos = Long.MAX_VALUE;
    private long presenceDueNanos = Long.MAX_VALUE;
    private long checksumSeq = -1;
    private int checksum;

    FanOut(StreamContext context, DocumentStream stream, EntryCache cache, FlushScheduler scheduler) {
        this.context = context;
        this.stream = stream;
        this.cache = cache;
        this.scheduler = scheduler;
    }

    long getFlushedSeq() {
        return flushedSeq;
    }

    long getLastFlushNanos() {
        return lastFlushNanos;
    }

    int getReaderCount() {
        return readers.size();
    }

    List<StreamReader> copyReaders() {
        return List.copyOf(readers);
    }

    void addReader(StreamReader reader) {
        if (readers.isEmpty()) {
            flushedSeq = stream.getHeadSeq();
            scheduleIdleHeartbeat(context.loop().getNanoTime());
        }
        reader.index = readers.size();
        readers.add(reader);
    }

    void removeReader(StreamReader reader) {
        StreamReader last = readers.remove(readers.size() - 1);
        if (last != reader) {
            last.index = reader.index;
            readers.set(last.index, last);
        }
    }

    /** Schedules a flush of the entries through the stream's head. */
    void scheduleFlush() {
        if (!flushScheduled && flushedSeq < stream.getHeadSeq() && !readers.isEmpty()) {
            flushScheduled = true;
            firstUnflushedNanos = context.loop().getNanoTime();
            scheduler.scheduleFlush(this, firstUnflushedNanos);
        }
    }

    void flush(long nowNanos) {
        flushScheduled = false;
        lastFlushNanos = nowNanos;
        long headSeq = stream.getHeadSeq();
        while (flushedSeq < headSeq && !readers.isEmpty()) {
            EntryCache.Page page = cache.readPage(flushedSeq, headSeq);
            if (page == null) {
                flushedSeq = headSeq;
                readers.forEach(StreamReader::catchUp);
            } else {
                sendPage(page);
            }
        }
        // EDITS promises the next message within this time.
        scheduleHeartbeat(nowNanos, ACTIVE_HEARTBEAT_MILLIS);
        long endNanos = context.loop().getNanoTime();
        context.metrics().fanOutLatency.record(endNanos - firstUnflushedNanos, TimeUnit.NANOSECONDS);
        stream.getLatency().handleFlush(endNanos);
    }

    void setChecksum(long seq, int value) {
        checksumSeq = seq;
        checksum = value;
    }

    /** Returns the buffer for a presence update, which travels with the next entries or else after a short delay. */
    PresenceBuffer preparePresence() {
        if (presence.isEmpty()) {
            presenceDueNanos = context.loop().getNanoTime() + PRESENCE_DELAY_NANOS;
            context.wheel().schedule(this, presenceDueNanos);
        }
        return presence;
    }

    byte[] encodeHeartbeat(long seq) {
        boolean hasChecksum = seq == checksumSeq;
        return new ServerMessage.Heartbeat(seq, IDLE_HEARTBEAT_MILLIS, hasChecksum, hasChecksum ? checksum : 0)
                .toBytes();
    }

    @Override
    protected void handleTimer(long nowNanos) {
        if (nowNanos >= presenceDueNanos) {
            byte[] message = drainPresence();
            readers.forEach(reader -> reader.offerMessage(message));
        }
        if (readers.isEmpty()) {
            // A timer that renewed itself would retain a closed document forever.
            nextHeartbeatNanos = Long.MAX_VALUE;
        } else if (nowNanos >= nextHeartbeatNanos) {
            // Silence makes the clients of a gateway that is cut off leave, even if MOVE does not reach them.
            if (!stream.isCutOff()) {
                sendHeartbeats();
            }
            scheduleIdleHeartbeat(nowNanos);
        }
        if (!readers.isEmpty() || !presence.isEmpty()) {
            context.wheel().schedule(this, Math.min(nextHeartbeatNanos, presenceDueNanos));
        }
    }

    private void sendPage(EntryCache.Page page) {
        byte[] message = page.message();
        if (!presence.isEmpty() && message.length <= 2 * EntrySegment.MAX_BYTES) {
            byte[] presenceMessage = drainPresence();
            message = new ByteWriter(message.length + presenceMessage.length)
                    .writeRaw(message)
                    .writeRaw(presenceMessage)
                    .getBuffer();
        }
        long afterSeq = flushedSeq;
        flushedSeq = page.lastSeq();
        int sentCount = 0;
        for (StreamReader reader : readers) {
            if (reader.offerEntries(message, afterSeq, flushedSeq)) {
                sentCount++;
            } else {
                reader.catchUp();
            }
        }
        context.metrics().deliveries.increment((double) sentCount * (flushedSeq - afterSeq));
    }

    private void sendHeartbeats() {
        byte[] shared = encodeHeartbeat(flushedSeq);
        for (StreamReader reader : readers) {
            long cursor = reader.getCursor();
            reader.offerMessage(cursor == flushedSeq ? shared : encodeHeartbeat(cursor));
        }
    }

    private byte[] drainPresence() {
        presenceDueNanos = Long.MAX_VALUE;
        return presence.drain(stream.getSubscription());
    }

    private void scheduleIdleHeartbeat(long nowNanos) {
        scheduleHeartbeat(
                nowNanos, IDLE_HEARTBEAT_MILLIS - context.loop().getRandom().nextInt(HEARTBEAT_JITTER_MILLIS));
    }

    private void scheduleHeartbeat(long nowNanos, int delayMillis) {
        nextHeartbeatNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis) - TimerWheel.SLOT_NANOS;
        context.wheel().schedule(this, nextHeartbeatNanos);
    }
}
