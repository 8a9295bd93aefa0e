package dev.lattice.log.storage;

import dev.lattice.log.NodeContext;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the journal, and with it the restart time. A checkpoint rewrites the replica states, and those entries from
 * before the previous checkpoint that are still unapplied. Once it and the store are fsynced, the records before the
 * previous checkpoint are discarded.
 */
final class JournalCompactor {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalCompactor.class);

    private final NodeContext context;
    private final GroupCommit groupCommit;
    private final StoreWriter storeWriter;
    private final Runnable writeCheckpoint;
    private long checkpointRecordNumber;
    private long checkpointNanos;
    private long writtenBytesAfterCheckpoint;

    private boolean compacting;

    JournalCompactor(NodeContext context, GroupCommit groupCommit, StoreWriter storeWriter, Runnable writeCheckpoint) {
        this.context = context;
        this.groupCommit = groupCommit;
        this.storeWriter = storeWriter;
        this.writeCheckpoint = writeCheckpoint;
    }

    void compactIfDue() {
        long newBytes = getTotalBytes() - writtenBytesAfterCheckpoint;
        boolean due = context.clock().getNanosSince(checkpointNanos)
                        >= context.settings().checkpointIntervalNanos()
                || newBytes >= context.settings().maxNodeBacklogBytes();
        if (due && !compacting) {
            compactJournal();
        }
    }

    void compactJournal() {
        compacting = true;
        long firstNeededRecordNumber = checkpointRecordNumber;
        checkpointRecordNumber = groupCommit.getNextRecordNumber();
        checkpointNanos = context.clock().getNanos();
        writeCheckpoint.run();
        writtenBytesAfterCheckpoint = getTotalBytes();
        groupCommit.runAfterSync(() -> syncStore(firstNeededRecordNumber));
    }

    /** Only the sync is repeated. On a full disk, each further checkpoint would add a copy of the unapplied entries. */
    private void syncStore(long firstNeededRecordNumber) {
        storeWriter.writeBatch(new WriteBatch(), true, () -> discardRecords(firstNeededRecordNumber), () -> {
            // The next checkpoint then leaves the recovered store an interval to apply its backlog.
            checkpointNanos = context.clock().getNanos();
            context.scheduleRetry(() -> syncStore(firstNeededRecordNumber));
        });
    }

    private void discardRecords(long firstNeededRecordNumber) {
        Journal journal = context.environment().journal();
        context.environment()
                .journalExecutor()
                .submit(
                        () -> {
                            journal.discardRecordsBefore(firstNeededRecordNumber);
                            return firstNeededRecordNumber;
                        },
                        recordNumber -> compacting = false,
                        failure -> {
                            compacting = false;
                            LOGGER.warn(
                                    "Cannot discard the journal before recordNumber={}",
                                    firstNeededRecordNumber,
                                    StorageFailures.requireStorageFailure(failure));
                        });
    }

    private long getTotalBytes() {
        return groupCommit.getWrittenBytes() + groupCommit.getPendingBytes();
    }
}
