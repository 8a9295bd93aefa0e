package dev.lattice.gateway.stream;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteWriter;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Sends one document's entries to a group of its readers, as one message that they all share. A large room has several
 * groups. The event loop reads its sockets between their flushes, and each gets the entries that are newest by then.
 */
final class FanOut {
    /** The writes of one flush then take about 3 ms. */
    static final int MAX_READER_COUNT = 256;

    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final byte[] EMPTY = {};

    private final StreamContext context;
    private final DocumentStream stream;
    private final EntryCache cache;
    private final Heartbeats heartbeats;
    private final PresenceOutput presence;
    /** Sending to one reader can close any other, so every loop needs a snapshot. A closed reader ignores its calls. */
    private final List<StreamReader> readers = new CopyOnWriteArrayList<>();
    /** Readers get entries through this one only, so that all readers that keep up have the same cursor. */
    private long flushedSeq;

    /** Messages that no reader may miss, and that travel with the scheduled flush. */
    private byte[] queuedControl = EMPTY;

    private boolean flushScheduled;
    private long firstUnflushedNanos;
    private long lastFlushNanos = NEVER;

    @SuppressWarnings("NullAway") // The collaborators only store their reference to this group.
    FanOut(StreamContext context, DocumentStream stream, EntryCache cache) {
        this.context = context;
        this.stream = stream;
        this.cache = cache;
        flushedSeq = stream.getHeadSeq();
        heartbeats = new Heartbeats(context, stream, this);
        presence = new PresenceOutput(context, stream, this);
    }

    static byte[] joinMessages(byte[] first, byte[] second) {
        return second.length == 0
                ? first
                : new ByteWriter(first.length + second.length)
                        .writeRaw(first)
                        .writeRaw(second)
                        .getBuffer();
    }

    long getFlushedSeq() {
        return flushedSeq;
    }

    long getLastFlushNanos() {
        return lastFlushNanos;
    }

    boolean isFlushScheduled() {
        return flushScheduled;
    }

    int getReaderCount() {
        return readers.size();
    }

    List<StreamReader> getReaders() {
        return readers;
    }

    Heartbeats getHeartbeats() {
        return heartbeats;
    }

    PresenceOutput getPresence() {
        return presence;
    }

    void addReader(StreamReader reader) {
        // They precede this reader, which learns the current state when it opens.
        sendQueuedControl();
        readers.add(reader);
        heartbeats.handleReader(reader);
    }

    void removeReader(StreamReader reader) {
        readers.remove(reader);
    }

    /** Sends {@code message} to every reader, after any earlier one. It saves a write if a flush is scheduled. */
    void sendControl(byte[] message) {
        queuedControl = joinMessages(queuedControl, message);
        if (!flushScheduled || queuedControl.length > Limits.PART_BYTES) {
            sendQueuedControl();
        }
    }

    /** Sends each reader its own message at once, after any earlier one. */
    void sendControl(Function<ClientSession, byte[]> selectMessage) {
        sendQueuedControl();
        readers.forEach(reader -> reader.getSession().sendControl(selectMessage.apply(reader.getSession())));
    }

    /** Returns whether the caller must schedule a {@link #flush} of the entries through the stream's head. */
    boolean tryRequestFlush(long nowNanos) {
        if (flushScheduled || flushedSeq >= stream.getHeadSeq()) {
            return false;
        }
        flushScheduled = true;
        firstUnflushedNanos = nowNanos;
        return true;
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
                sendPage(page, page.lastSeq() == headSeq);
            }
        }
        sendQueuedControl();
        heartbeats.handleFlush(nowNanos);
        presence.handleFlush();
        long endNanos = context.loop().getNanoTime();
        context.metrics().fanOutLatency.record(endNanos - firstUnflushedNanos, TimeUnit.NANOSECONDS);
        stream.getLatency().handleFlush(endNanos);
    }

    private void sendPage(EntryCache.Page page, boolean isLast) {
        byte[] control = EMPTY;
        if (isLast && page.message().length + queuedControl.length <= Limits.PART_BYTES) {
            control = queuedControl;
            queuedControl = EMPTY;
        }
        byte[] changes = isLast ? presence.takeChanges(page.message().length + control.length) : EMPTY;
        byte[] message = joinMessages(joinMessages(page.message(), control), changes);
        long afterSeq = flushedSeq;
        flushedSeq = page.lastSeq();
        int sentCount = 0;
        for (StreamReader reader : readers) {
            if (reader.offerEntries(message, afterSeq, flushedSeq)) {
                sentCount++;
                continue;
            }
            if (changes.length > 0) {
                stream.getPresence().handleMissedChanges(reader);
            }
            reader.catchUp();
            if (control.length > 0) {
                reader.getSession().sendControl(control);
            }
        }
        context.metrics().deliveries.increment((double) sentCount * (flushedSeq - afterSeq));
    }

    private void sendQueuedControl() {
        byte[] message = queuedControl;
        if (message.length > 0) {
            queuedControl = EMPTY;
            readers.forEach(reader -> reader.getSession().sendControl(message));
        }
    }
}
