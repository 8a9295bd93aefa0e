package dev.lattice.log.storage;

import dev.lattice.log.LogCounter;
import dev.lattice.log.NodeContext;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.LostRanges;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the stored state of every replica, pass after pass and at a bounded rate, and reports damage as any other reader
 * does. Cold data is otherwise never read, so damage could accumulate on all replicas. See journal/scrub.md.
 */
public final class StoreScrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreScrubber.class);

    /** Counted after decompression. */
    public static final long BYTES_PER_SECOND = 4 << 20;

    /** The least time between the starts of two passes, which keeps a small store idle. */
    public static final long PASS_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(1);

    /** Leaves the disk to the catch-up after a start. Also the delay after a failure. */
    private static final long START_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final long STEP_BYTES = 1 << 20;

    /** The CPU time of visiting a value, in bytes. */
    private static final int VALUE_OVERHEAD_BYTES = 256;

    /** A restart repeats about this much of a pass. */
    private static final long SAVE_INTERVAL_BYTES = 64 << 20;

    /** {@code nextKey} is null if the step has reached the end of its shard, or damage. */
    private record Step(byte @Nullable [] nextKey, long readBytes, boolean isDamaged) {}

    private final NodeContext context;
    private final NodeStorage storage;
    private final IntConsumer reportCorruption;
    private @Nullable ScrubCursor cursor;
    private long dueNanos;
    private long unsavedBytes;
    private boolean isRunning;

    public StoreScrubber(NodeContext context, NodeStorage storage, IntConsumer reportCorruption) {
        this.context = context;
        this.storage = storage;
        this.reportCorruption = reportCorruption;
        dueNanos = context.clock().getNanos() + START_DELAY_NANOS;
    }

    /** Returns an upper bound of the time since any stored value was last read or written; 0 until the first step. */
    public long getAgeSeconds() {
        ScrubCursor current = cursor;
        return current == null ? 0 : Math.max(0, getNowMillis() - current.verifiedMillis()) / 1000;
    }

    public void handleTick() {
        if (isRunning || context.clock().getNanos() < dueNanos) {
            return;
        }
        ScrubCursor current = cursor;
        long nowMillis = getNowMillis();
        if (current == null) {
            submitTask(() -> readCursor(nowMillis), this::saveCursor);
        } else if (current.shard() < getShardCount()) {
            scrubNextShard(current);
        } else if (Math.abs(nowMillis - current.passStartMillis()) >= PASS_INTERVAL_MILLIS) {
            cursor = ScrubCursor.startPass(nowMillis, current.verifiedMillis());
        }
    }

    private void scrubNextShard(ScrubCursor start) {
        ScrubCursor current = start;
        while (current.shard() < getShardCount() && !needsScrub(storage.getReplica(current.shard()))) {
            current = current.finishShard(getShardCount());
        }
        if (current.shard() == getShardCount()) {
            saveCursor(current);
        } else {
            startStep(current);
        }
    }

    /** A replica that is being replaced or repaired is read by that repair. */
    private static boolean needsScrub(Replica replica) {
        return replica.getTail().getLastIndex() > 0 && !replica.getState().needsCopy() && !replica.isDamageTolerated();
    }

    private void startStep(ScrubCursor start) {
        Replica replica = storage.getReplica(start.shard());
        long resetCount = replica.getResetCount();
        long startNanos = context.clock().getNanos();
        submitTask(() -> readStep(start), step -> {
            context.incrementCounter(LogCounter.SCRUB_BYTES, (double) step.readBytes());
            if (step.isDamaged() && replica.getResetCount() == resetCount) {
                LOGGER.error("The scrub found unreadable keys in shard={}; repairing that replica", start.shard());
                context.incrementCounter(LogCounter.SCRUB_FAILURES, 1);
                reportCorruption.accept(start.shard());
            }
            dueNanos = startNanos + TimeUnit.SECONDS.toNanos(step.readBytes()) / BYTES_PER_SECOND;
            unsavedBytes += step.readBytes();
            ScrubCursor next =
                    step.nextKey() == null ? start.finishShard(getShardCount()) : start.withNextKey(step.nextKey());
            cursor = next;
            if (unsavedBytes >= SAVE_INTERVAL_BYTES || next.shard() == getShardCount()) {
                saveCursor(next);
            }
        });
    }

    /** Blocks. Reading a value verifies the checksum of its block. */
    private Step readStep(ScrubCursor start) {
        long[] readBytes = {0};
        byte[][] lastKey = {start.nextKey()};
        boolean isDamaged = new PartitionReader(context.environment().store(), storage.getEntryApplier())
                .scanUntilGap(start.nextKey(), StoreFormat.createStateEndKey(start.shard()), value -> {
                    lastKey[0] = value.key();
                    readBytes[0] += VALUE_OVERHEAD_BYTES + value.key().length + (long) value.value().length;
                    return readBytes[0] < STEP_BYTES;
                })
                .isPresent();
        boolean hasMore = !isDamaged && readBytes[0] >= STEP_BYTES;
        return new Step(hasMore ? LostRanges.Range.fromKey(lastKey[0]).endKey() : null, readBytes[0], isDamaged);
    }

    /** Blocks. A missing or unreadable cursor starts a first pass. */
    private ScrubCursor readCursor(long nowMillis) {
        KeyValueStore store = context.environment().store();
        ScrubCursor[] result = {ScrubCursor.startPass(nowMillis, nowMillis)};
        DamageLocator.tryRead(() -> StoreFormat.readScrubCursor(store).ifPresent(stored -> result[0] = stored));
        return result[0];
    }

    /** A lost write only repeats a part of the pass. */
    private void saveCursor(ScrubCursor newCursor) {
        cursor = newCursor;
        unsavedBytes = 0;
        var batch = new WriteBatch();
        StoreFormat.putScrubCursor(batch, newCursor);
        storage.getStoreWriter().writeBatch(batch, false, () -> {}, () -> {});
    }

    private <T> void submitTask(Supplier<T> task, Consumer<T> onSuccess) {
        isRunning = true;
        context.environment()
                .readExecutor()
                .submit(
                        task,
                        result -> {
                            isRunning = false;
                            onSuccess.accept(result);
                        },
                        failure -> {
                            LOGGER.warn("Cannot scrub the store", StorageFailures.requireStorageFailure(failure));
                            isRunning = false;
                            dueNanos = context.clock().getNanos() + START_DELAY_NANOS;
                        });
    }

    private int getShardCount() {
        return storage.getReplicas().size();
    }

    private long getNowMillis() {
        return context.getLoop().getWallClockMillis();
    }
}
