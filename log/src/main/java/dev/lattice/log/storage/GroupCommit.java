package dev.lattice.log.storage;

import dev.lattice.log.NodeContext;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.health.BatchDelay;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.StorageException;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the writes of all shards into one journal record per flush. A quiet node flushes at once; a busy one at most
 * once per flush interval or {@link BatchDelay}, with one record in flight. A peer's entries are synced at once.
 */
public final class GroupCommit {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupCommit.class);
    private static final int INITIAL_BUFFER_BYTES = 16 << 10;
    private static final int MAX_REUSED_BUFFER_BYTES = 1 << 20;

    private final NodeContext context;
    private final EventLoop loop;
    private final Timer syncTimer;
    private final BatchDelay batchDelay = BatchDelay.createForCommits();
    private final Runnable flushTask = this::flushGroup;
    private final Runnable syncTask = this::writeOpenRecord;
    private Runnable flushListener = () -> {};
    private ByteWriter openRecord = ByteWriter.createGathering(INITIAL_BUFFER_BYTES);

    /** The next open record. It may be the one in flight, which the journal's thread copies. */
    private ByteWriter idleRecord = ByteWriter.createGathering(INITIAL_BUFFER_BYTES);

    private List<Runnable> openCallbacks = new ArrayList<>();
    private long groupNumber;
    private long lastRecordNumber;
    private long writeCounter;
    private long incarnation;
    private long writtenBytes;
    private long nextFlushNanos;
    private long writeStartNanos;
    private int appendCount;
    private boolean flushRequested;
    private boolean syncRequested;
    private boolean writing;
    private boolean failing;
    private boolean closed;

    GroupCommit(NodeContext context, long writeCounter) {
        this.context = context;
        this.loop = context.getLoop();
        this.syncTimer = Timer.builder("lattice.log.journal.sync")
                .description("Time to write and fsync one group commit")
                .register(context.environment().metrics());
        this.lastRecordNumber = writeCounter;
        this.writeCounter = writeCounter;
    }

    public BatchDelay getBatchDelay() {
        return batchDelay;
    }

    /** Sets the task that runs at the start of each flush. What it writes joins that flush. */
    public void setFlushListener(Runnable listener) {
        flushListener = listener;
    }

    /** Runs {@code callback} once every earlier write is fsynced, and never before this method returns. */
    public void runAfterSync(Runnable callback) {
        openCallbacks.add(callback);
        requestFlush();
    }

    /** Counts a record that this node has appended as an owner. Many of them lengthen the next interval. */
    public void countAppend() {
        appendCount++;
    }

    public void requestFlush() {
        if (flushRequested) {
            return;
        }
        flushRequested = true;
        long delayNanos = nextFlushNanos - loop.getNanoTime();
        if (delayNanos > 0) {
            loop.schedule(delayNanos, flushTask);
        } else {
            loop.execute(flushTask);
        }
    }

    /** Writes the open record without waiting for the flush interval. A peer's entries have waited at their owner. */
    public void requestSync() {
        if (!syncRequested) {
            syncRequested = true;
            loop.execute(syncTask);
        }
    }

    /** Returns a number that changes whenever later callbacks start to wait for another sync. */
    public long getGroupNumber() {
        return groupNumber;
    }

    /** Returns the number of the last fsynced record. */
    public long getWriteCounter() {
        return writeCounter;
    }

    /** Returns whether the record in flight has failed, or has taken longer than {@code timeoutNanos}. */
    public boolean isStalled(long timeoutNanos) {
        return failing || (writing && context.clock().getNanosSince(writeStartNanos) > timeoutNanos);
    }

    /** Writes an empty record now and then, because an idle node would otherwise not notice that its disk has stalled. */
    void probeIdleJournal() {
        if (!writing
                && context.clock().getNanosSince(writeStartNanos)
                        > context.settings().leaseTimeoutNanos() / 2) {
            beginOperation();
        }
    }

    /** Returns the writer for the next operation, and requests its flush. */
    ByteWriter beginOperation() {
        requestFlush();
        return openRecord.size() == 0
                ? openRecord.writeByte(context.environment().getClusterLevel().getLevel())
                : openRecord;
    }

    /** Writes the crash marker, now and after each sync. The disk must already hold {@code confirmedIncarnation}. */
    public void enableCrashMarker(long confirmedIncarnation) {
        incarnation = confirmedIncarnation;
        context.environment().crashMarker().writePosition(incarnation, writeCounter);
    }

    /** Returns a lower bound on the number of the record that will hold the next operation. */
    long getNextRecordNumber() {
        return lastRecordNumber + 1;
    }

    int getPendingBytes() {
        return openRecord.size();
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    void close() {
        closed = true;
    }

    private void flushGroup() {
        if (closed) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        batchDelay.recordItems(appendCount, nowNanos);
        nextFlushNanos = nowNanos + Math.max(context.settings().flushIntervalNanos(), batchDelay.getNanos(nowNanos));
        appendCount = 0;
        flushListener.run();
        flushRequested = false;
        syncRequested = true;
        writeOpenRecord();
    }

    private void writeOpenRecord() {
        if (closed || writing || !syncRequested) {
            return;
        }
        syncRequested = false;
        List<Runnable> callbacks = openCallbacks;
        openCallbacks = new ArrayList<>();
        groupNumber++;
        if (openRecord.size() == 0) {
            callbacks.forEach(Runnable::run);
            return;
        }
        ByteWriter record = openRecord;
        openRecord = idleRecord;
        openRecord.clear();
        idleRecord =
                record.size() > MAX_REUSED_BUFFER_BYTES ? ByteWriter.createGathering(INITIAL_BUFFER_BYTES) : record;
        writing = true;
        writeStartNanos = context.clock().getNanos();
        writtenBytes += record.size();
        writeRecord(record, callbacks);
    }

    private void writeRecord(ByteWriter record, List<Runnable> callbacks) {
        if (closed) {
            return;
        }
        // A failed record may exist, so a retry takes a new number.
        long recordNumber = ++lastRecordNumber;
        Journal journal = context.environment().journal();
        context.environment()
                .journalExecutor()
                .submit(
                        () -> {
                            journal.appendRecord(recordNumber, record.toByteArray());
                            return recordNumber;
                        },
                        syncedNumber -> completeWrite(syncedNumber, callbacks),
                        failure -> {
                            StorageException cause = StorageFailures.requireStorageFailure(failure);
                            if (!failing) {
                                LOGGER.error("Cannot write journal recordNumber={}; retrying", recordNumber, cause);
                            }
                            failing = true;
                            context.scheduleRetry(() -> writeRecord(record, callbacks));
                        });
    }

    private void completeWrite(long recordNumber, List<Runnable> callbacks) {
        if (closed) {
            return;
        }
        writing = false;
        failing = false;
        writeCounter = recordNumber;
        syncTimer.record(context.clock().getNanosSince(writeStartNanos), TimeUnit.NANOSECONDS);
        // The marker must cover a record before anything in that record is acknowledged.
        if (incarnation > 0) {
            context.environment().crashMarker().writePosition(incarnation, recordNumber);
        }
        callbacks.forEach(Runnable::run);
        writeOpenRecord();
    }
}
