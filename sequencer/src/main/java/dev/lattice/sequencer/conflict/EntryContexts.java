package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.Entry;
import dev.lattice.store.ClientKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** Records, for the entries that are appended while a freeze waits, what their clients had seen. The log does not have that. */
public final class EntryContexts {
    /** A client watches a word for 2 s. The rest allows for its latency. */
    static final long WATCH_MILLIS = 2500;

    /** An edit that follows its client's last one within this time may have been queued, and transformed before it was sent. */
    private static final long MAX_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * @param seenSeq the client had applied the entries through this one when it made the edit
     * @param burstStartMillis the time of the client's last entry that followed {@link #WATCH_MILLIS} without one
     */
    public record Context(long seenSeq, long burstStartMillis) {
        static final Context UNKNOWN = new Context(0, 0);
    }

    private record LastEdit(long baseSeq, long burstStartMillis, long appendedAtNanos) {}

    private final long firstSeq;
    private final List<Context> contexts = new ArrayList<>();
    private final Map<ClientKey, LastEdit> lastEdits = new HashMap<>();

    /** Any client may have edited directly before {@link #firstSeq}. */
    private final LastEdit unknownEdit;

    public EntryContexts(long firstSeq, long nowNanos) {
        this.firstSeq = firstSeq;
        unknownEdit = new LastEdit(0, 0, nowNanos);
    }

    /** Call it for each entry in order. {@code baseSeq} is the one that its client sent. */
    public void addEntry(Entry entry, long baseSeq, long nowNanos) {
        var client = new ClientKey(entry.user(), entry.clientId());
        LastEdit last = lastEdits.getOrDefault(client, unknownEdit);
        long intervalNanos = nowNanos - last.appendedAtNanos();
        long burstStartMillis = intervalNanos > TimeUnit.MILLISECONDS.toNanos(WATCH_MILLIS)
                ? entry.timeMillis()
                : last.burstStartMillis();
        contexts.add(new Context(intervalNanos < MAX_QUEUE_NANOS ? last.baseSeq() : baseSeq, burstStartMillis));
        lastEdits.put(client, new LastEdit(baseSeq, burstStartMillis, nowNanos));
    }

    /** Returns the context of each entry so far by its {@code seq}, for any thread. */
    public LongFunction<Context> createSnapshot() {
        List<Context> snapshot = List.copyOf(contexts);
        return seq -> seq < firstSeq ? Context.UNKNOWN : snapshot.get((int) (seq - firstSeq));
    }
}
