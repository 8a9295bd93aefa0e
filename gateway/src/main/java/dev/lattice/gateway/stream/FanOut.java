package dev.lattice.gateway.stream;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Sends one document's entries to its readers, as one message that they all share. */
final class FanOut {
    private static final long NEVER = Long.MIN_VALUE / 2;

    private final StreamContext context;
    private final DocumentStream stream;
    private final EntryCache cache;
    private final FlushScheduler scheduler;
    /** Sending to one reader can close any other, so every loop needs a snapshot. A closed reader ignores its calls. */
    private final List<StreamReader> readers = new CopyOnWriteArrayList<>();
    /** Readers get entries through this one only, so that all readers that keep up have the same cursor. */
    private long flushedSeq;

    private boolean flushScheduled;
    private long firstUnflushedNanos;
    private long lastFlushNanos = NEVER;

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

    List<StreamReader> getReaders() {
        return readers;
    }

    void addReader(StreamReader reader) {
        if (readers.isEmpty()) {
            flushedSeq = stream.getHeadSeq();
        }
        readers.add(reader);
    }

    void removeReader(StreamReader reader) {
        readers.remove(reader);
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
        stream.getHeartbeats().handleFlush(nowNanos);
        stream.getPresence().handleFlush();
        long endNanos = context.loop().getNanoTime();
        context.metrics().fanOutLatency.record(endNanos - firstUnflushedNanos, TimeUnit.NANOSECONDS);
        stream.getLatency().handleFlush(endNanos);
    }

    private void sendPage(EntryCache.Page page) {
        byte[] message = stream.getPresence().appendChanges(page);
        long afterSeq = flushedSeq;
        flushedSeq = page.lastSeq();
        int sentCount = 0;
        for (StreamReader reader : readers) {
            if (reader.offerEntries(message, afterSeq, flushedSeq)) {
                sentCount++;
            } else {
                if (message.length > page.message().length) {
                    stream.getPresence().handleMissedChanges(reader);
                }
                reader.catchUp();
            }
        }
        context.metrics().deliveries.increment((double) sentCount * (flushedSeq - afterSeq));
    }
}
