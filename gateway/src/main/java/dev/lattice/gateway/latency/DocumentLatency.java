package dev.lattice.gateway.latency;

import dev.lattice.gateway.latency.EditTiming.State;
import dev.lattice.protocol.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/** Finds the edits of this event loop's connections among one document's entries. */
public final class DocumentLatency {
    /** A document is busy if it gets {@link #BUSY_ENTRY_COUNT} entries within this time, and stays so for as long again. */
    private static final long BUSY_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int BUSY_ENTRY_COUNT = 200;

    final LatencyMonitor monitor;
    final String documentId;
    /** The document's latest entry in the {@link SlowEditLog}. */
    long lastLoggedAtNanos;

    long lastLoggedTotalNanos;

    private final Long2ObjectHashMap<ConnectionLatency> connectionsByAuthor = new Long2ObjectHashMap<>();
    private final List<EditTiming> committedEdits = new ArrayList<>(0);
    private long windowStartNanos;
    private int windowEntryCount;
    private long busyUntilNanos;

    public DocumentLatency(LatencyMonitor monitor, String documentId) {
        this.monitor = monitor;
        this.documentId = documentId;
        windowStartNanos = monitor.loop.getNanoTime();
        busyUntilNanos = windowStartNanos;
    }

    /** @param expectsReports whether the connection's feature level has LATENCY_REPORT */
    public ConnectionLatency addConnection(String user, String clientId, boolean expectsReports) {
        long authorKey = Entry.hashAuthor(new Entry(user, clientId, 0, 0, new byte[0]).toBytes());
        var connection = new ConnectionLatency(this, user, authorKey, expectsReports);
        connectionsByAuthor.put(authorKey, connection);
        return connection;
    }

    /** @param replicationMicros how long the owner waited for a quorum to store {@code entries} */
    public void handleEntries(List<byte[]> entries, int replicationMicros, int readerCount) {
        long nowNanos = monitor.loop.getNanoTime();
        countEntries(entries.size(), nowNanos);
        monitor.recordDeliveries(selectTimers(nowNanos).deliveryStall(), (long) entries.size() * readerCount, nowNanos);
        if (connectionsByAuthor.isEmpty()) {
            return;
        }
        for (int index = 0; index < entries.size(); index++) {
            byte[] entry = entries.get(index);
            ConnectionLatency connection = connectionsByAuthor.get(Entry.hashAuthor(entry));
            EditTiming timing = connection == null ? null : connection.findSubmittedEdit(Entry.readClientSeq(entry));
            if (timing != null) {
                timing.recordCommit(
                        nowNanos,
                        monitor.stalls.getStallNanosSince(timing.firstReceivedNanos, nowNanos),
                        TimeUnit.MICROSECONDS.toNanos(replicationMicros));
                committedEdits.add(timing);
            }
        }
    }

    /** Call once the entries so far have been written to the readers. */
    public void handleFlush(long nowNanos) {
        for (int index = 0; index < committedEdits.size(); index++) {
            EditTiming timing = committedEdits.get(index);
            if (timing.state == State.COMMITTED) {
                timing.connection.handleAcknowledgement(timing, nowNanos);
            }
        }
        committedEdits.clear();
    }

    /** Busy documents have their own histogram: they are few, and one's owner may be slow while most keystrokes are not. */
    LatencyMetrics.DocumentTimers selectTimers(long nowNanos) {
        return nowNanos - busyUntilNanos < 0 ? monitor.metrics.busy : monitor.metrics.quiet;
    }

    private void countEntries(int entryCount, long nowNanos) {
        if (nowNanos - windowStartNanos >= BUSY_WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            windowEntryCount = 0;
        }
        windowEntryCount += entryCount;
        if (windowEntryCount >= BUSY_ENTRY_COUNT) {
            busyUntilNanos = windowStartNanos + 2 * BUSY_WINDOW_NANOS;
        }
    }

    void removeConnection(ConnectionLatency connection) {
        // A client's next connection may have replaced this one.
        if (connectionsByAuthor.get(connection.authorKey) == connection) {
            connectionsByAuthor.remove(connection.authorKey);
        }
    }
}
