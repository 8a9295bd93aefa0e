package dev.lattice.sequencer.shard;

import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The owner's reads of one shard's stored documents, and the handling of their failures. */
record ShardStore(ServedShards node, int shard) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardStore.class);

    /** Runs {@code query} on a snapshot of the store and on {@code overlay}. Blocks. */
    <T> T runQuery(
            Job job,
            TaskClass taskClass,
            String documentId,
            List<LogRecord> overlay,
            Function<DocumentReader, T> query) {
        try (KeyValueStore.Snapshot snapshot = node.store.openSnapshot()) {
            var reader = new DocumentReader(snapshot, shard, documentId, overlay, job);
            T result = query.apply(reader);
            node.metrics.recordReads(reader, taskClass);
            return result;
        }
    }

    /** Returns the answer for a background task that threw {@code exception}. */
    Failure reportException(String documentId, RuntimeException exception) {
        if (exception instanceof BudgetException refusal) {
            return refusal.toFailure();
        }
        LOGGER.error("A background task of document={} in shard={} failed", documentId, shard, exception);
        node.metrics.recordReadFailure();
        // Only damage that the store's checksums detect is local to this replica. A value that does not decode may be
        // the same on every replica, and discarding them all would take the shard's other documents with it.
        if (exception instanceof StorageException storageException && storageException.isCorruption()) {
            node.log.reportCorruption(shard);
        }
        return Failures.createInternalError(documentId);
    }
}
