package dev.lattice.sequencer.shard;

import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.Job;
import dev.lattice.store.LogRecord;
import dev.lattice.store.UploadIndex;
import java.util.concurrent.TimeUnit;

/**
 * Expires the staged parts of a shard's abandoned creations. Each sweep appends a {@link LogRecord.UploadExpiry} for every
 * ID whose latest part had committed one timeout earlier, one ID at a time. An ID whose step fails is left to the next
 * sweep. See journal/large-creations.md.
 */
final class UploadSweeper {
    private final ServedShard shard;
    private final UploadIndex uploadIndex;
    private EventLoop.Timer timer;

    /** The commit index when the timer was set. */
    private long maxLogIndex;

    UploadSweeper(ServedShard shard) {
        this.shard = shard;
        this.uploadIndex = new UploadIndex(shard.shard);
        this.timer = scheduleSweep();
    }

    void close() {
        timer.cancel();
    }

    private EventLoop.Timer scheduleSweep() {
        ServedShards node = shard.node;
        maxLogIndex = node.log.getCommitIndex(shard.shard);
        return node.loop.schedule(
                TimeUnit.MILLISECONDS.toNanos(node.settings.uploadTimeoutMillis()), () -> sweepAfter(""));
    }

    private void sweepAfter(String previousDocumentId) {
        if (shard.isClosed()) {
            return;
        }
        // A shard has at most one such task, so the queue needs no capacity check.
        shard.node
                .getTaskQueue(TaskClass.IDLE_LOOKUP)
                .addTask(
                        Job.createUnmetered(Job.NO_USER),
                        () -> uploadIndex.findIdleUpload(shard.node.store, previousDocumentId, maxLogIndex),
                        documentId -> {
                            if (!shard.isClosed()) {
                                documentId.ifPresentOrElse(this::openDocument, () -> timer = scheduleSweep());
                            }
                        },
                        exception -> {
                            if (!shard.isClosed()) {
                                shard.store.reportException(previousDocumentId, exception);
                                timer = scheduleSweep();
                            }
                        });
    }

    private void openDocument(String documentId) {
        shard.getDocument(documentId)
                .open(TaskClass.IDLE_LOOKUP, this::expireIfIdle, failure -> sweepAfter(documentId));
    }

    /** Reads the index again while the document is open, so that no part can arrive unnoticed before the append. */
    private void expireIfIdle(DocumentLog document) {
        String documentId = document.getDocumentId();
        long recordPosition = document.getRecordPosition();
        if (!document.isApplied(recordPosition)) {
            sweepAfter(documentId);
            return;
        }
        document.getTasks()
                .readCommitted(
                        TaskClass.IDLE_LOOKUP,
                        reader -> reader.hasIdleUpload(maxLogIndex),
                        isIdle -> {
                            if (isIdle && document.getRecordPosition() == recordPosition && document.canAppend()) {
                                document.appendRecord(new LogRecord.UploadExpiry(documentId));
                                shard.node.metrics.recordUploadExpiry();
                            }
                            document.awaitCommit(() -> sweepAfter(documentId), failure -> sweepAfter(documentId));
                        },
                        failure -> sweepAfter(documentId));
    }
}
