package dev.lattice.log.storage;

import dev.lattice.log.NodeContext;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs every write to the key-value store in submission order, and tracks whether the store makes progress. */
public final class StoreWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreWriter.class);

    /** Applying is also CPU work, so it may take this many lease timeouts before it counts as a stall. */
    private static final int STALL_LEASE_TIMEOUTS = 10;

    private final NodeContext context;
    private int pendingTaskCount;
    private long lastProgressNanos;
    private boolean failing;
    private boolean closed;

    StoreWriter(NodeContext context) {
        this.context = context;
    }

    /** Writes {@code batch}. After {@code onFailure}, the batch may or may not have been applied. */
    public void writeBatch(WriteBatch batch, boolean sync, Runnable onSuccess, Runnable onFailure) {
        submitTask(
                store -> {
                    store.write(batch, sync);
                    return batch;
                },
                writtenBatch -> onSuccess.run(),
                failure -> onFailure.run());
    }

    public <T> void submitTask(
            Function<KeyValueStore, T> task, Consumer<T> onSuccess, Consumer<StorageException> onFailure) {
        if (closed) {
            return;
        }
        if (pendingTaskCount++ == 0) {
            lastProgressNanos = context.clock().getNanos();
        }
        KeyValueStore store = context.environment().store();
        context.environment()
                .applyExecutor()
                .submit(
                        () -> task.apply(store),
                        result -> {
                            completeTask(false);
                            onSuccess.accept(result);
                        },
                        failure -> {
                            StorageException cause = StorageFailures.requireStorageFailure(failure);
                            if (!failing) {
                                LOGGER.error("Cannot write to the store: corruption={}", cause.isCorruption(), cause);
                            }
                            completeTask(!cause.isCorruption());
                            onFailure.accept(cause);
                        });
    }

    /** After a failure, tests whether the store works again, even if nothing else needs to be written. */
    void probeFailedStore() {
        if (failing && !isBusy() && !context.isWithinLeaseTimeout(lastProgressNanos)) {
            writeBatch(new WriteBatch(), true, () -> {}, () -> {});
        }
    }

    boolean isBusy() {
        return pendingTaskCount > 0;
    }

    boolean isStalled() {
        long timeoutNanos = STALL_LEASE_TIMEOUTS * context.settings().leaseTimeoutNanos();
        return failing || (isBusy() && context.clock().getNanosSince(lastProgressNanos) > timeoutNanos);
    }

    void close() {
        closed = true;
    }

    private void completeTask(boolean failed) {
        pendingTaskCount--;
        failing = failed;
        lastProgressNanos = context.clock().getNanos();
    }
}
