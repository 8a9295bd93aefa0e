package dev.lattice.log.transfer;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogSettings;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.CopyCursor;
import dev.lattice.log.storage.LogPrefix;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Replaces a replica's stored state with a peer's snapshot, one chunk at a time. A damaged replica first reads the
 * whole snapshot without storing it, because its own state may be needed if the peer is damaged too. For the same
 * reason, only an empty replica accepts a snapshot with gaps, which its store then reports as corruption. */
final class ShardCopy extends Transfer {
    private static final int MAX_BATCH_COUNT = 8;

    /** Within one site, larger chunks would only delay the other traffic of a link. */
    private static final long MIN_LONG_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final NodeContext context;
    private final NodeStorage storage;
    private final TransferClient client;
    private final CopyThrottle throttle;
    private final IntPredicate mayAcceptGaps;
    private final String defaultSourceId;
    private long checkedSnapshotId;
    private int batchCount = 1;

    ShardCopy(
            NodeContext context,
            NodeStorage storage,
            TransferClient client,
            CopyThrottle throttle,
            IntPredicate mayAcceptGaps,
            Replica replica,
            String defaultSourceId,
            Consumer<TransferOutcome> onFinished) {
        super(replica, onFinished);
        this.context = context;
        this.storage = storage;
        this.client = client;
        this.throttle = throttle;
        this.mayAcceptGaps = mayAcceptGaps;
        this.defaultSourceId = defaultSourceId;
    }

    @Override
    void start() {
        CopyCursor cursor = replica.getCopyCursor();
        // The source of an interrupted copy may no longer be the owner, but only it has the snapshot.
        boolean resumable = cursor != null && client.isReachable(cursor.sourceNodeId());
        requestChunk(resumable ? Objects.requireNonNull(cursor) : createInitialCursor());
    }

    private CopyCursor createInitialCursor() {
        return new CopyCursor(defaultSourceId, 0, new byte[0]);
    }

    private void requestChunk(CopyCursor cursor) {
        boolean acceptsGaps = replica.getTail().getLastIndex() == 0 && mayAcceptGaps.test(replica.getShard());
        var request = new TransferRequest.ReadChunk(
                replica.getShard(), cursor.snapshotId(), cursor.nextKey(), acceptsGaps, batchCount);
        throttle.runWhenAllowed(guardTask(() -> {
            long startNanos = context.getLoop().getNanoTime();
            client.sendRequest(cursor.sourceNodeId(), request, guardHandler(response -> {
                adjustChunkSize(context.getLoop().getNanoTime() - startNanos);
                handleResponse(cursor, response);
            }));
        }));
    }

    /** Enlarges the chunks while the round trip, and not the throttle, limits the copy, unless they begin to fill the link. */
    private void adjustChunkSize(long roundTripNanos) {
        LogSettings settings = context.settings();
        if (roundTripNanos > settings.leaseTimeoutNanos() / 4) {
            batchCount = Math.max(1, batchCount / 2);
        } else if (roundTripNanos > MIN_LONG_ROUND_TRIP_NANOS
                && roundTripNanos > 4 * throttle.computeDurationNanos((long) batchCount * settings.batchBytes())) {
            batchCount = Math.min(batchCount + 1, MAX_BATCH_COUNT);
        }
    }

    private void handleResponse(CopyCursor cursor, TransferResponse response) {
        if (response instanceof TransferResponse.Chunk chunk) {
            byte[] nextKey = getNextKey(chunk);
            handlePage(cursor, new TransferResponse.RangePage(nextKey, nextKey, chunk));
        } else if (response instanceof TransferResponse.RangePage page) {
            handleDamagedSource(cursor, page);
        } else if (cursor.sourceNodeId().equals(defaultSourceId)) {
            finish(TransferOutcome.FAILED);
        } else {
            requestChunk(createInitialCursor());
        }
    }

    /** A replica that has lost only its applied position has an empty log too, but may hold the keys in the source's gaps. */
    private void handleDamagedSource(CopyCursor cursor, TransferResponse.RangePage page) {
        if (replica.getCopyCursor() != null) {
            handlePage(cursor, page);
            return;
        }
        Runnable acceptPage = guardTask(() -> handlePage(cursor, page));
        Runnable refusePage = guardTask(() -> finish(TransferOutcome.FAILED));
        storage.getStoreWriter()
                .submitTask(
                        store -> store.findLast(
                                        EntryApplier.createKeyPrefix(replica.getShard()),
                                        StoreFormat.createStateEndKey(replica.getShard()))
                                == null,
                        isEmpty -> (isEmpty ? acceptPage : refusePage).run(),
                        failure -> refusePage.run());
    }

    private void handlePage(CopyCursor cursor, TransferResponse.RangePage page) {
        String sourceId = cursor.sourceNodeId();
        TransferResponse.Chunk chunk = page.chunk();
        var batch = new WriteBatch();
        boolean isFirst = chunk.snapshotId() != cursor.snapshotId();
        boolean hasDamagedState =
                replica.getState().needsCopy() && replica.getTail().getLastIndex() > 0;
        if (hasDamagedState && chunk.snapshotId() != checkedSnapshotId && !(isFirst && chunk.last())) {
            skipChunk(sourceId, chunk);
            return;
        }
        if (!isFirst && !hasDamagedState) {
            writeChunk(sourceId, page, batch);
            return;
        }
        if (isAlreadyReplicated(chunk.getPrefix())) {
            // This replica may be the only other one with these entries. The next probe continues from the position.
            replica.advanceCommitIndex(chunk.position().index());
            finish(TransferOutcome.FAILED);
            return;
        }
        // The old state is given up only now that a replacement is arriving, and only after the journal says so.
        replica.discardLog();
        StoreFormat.deleteShard(batch, replica.getShard());
        storage.getGroupCommit().runAfterSync(guardTask(() -> writeChunk(sourceId, page, batch)));
    }

    /** Returns whether the replica has every entry of {@code prefix}, perhaps without knowing that they are committed. */
    private boolean isAlreadyReplicated(LogPrefix prefix) {
        return !replica.getState().needsCopy()
                && (prefix.position().index() <= replica.getCommitIndex()
                        || replica.getTail().containsPrefix(prefix));
    }

    private void skipChunk(String sourceId, TransferResponse.Chunk chunk) {
        throttle.recordBytes(countBytes(chunk));
        if (chunk.last()) {
            checkedSnapshotId = chunk.snapshotId();
            requestChunk(new CopyCursor(sourceId, checkedSnapshotId, EntryApplier.createKeyPrefix(replica.getShard())));
        } else {
            requestChunk(new CopyCursor(sourceId, chunk.snapshotId(), getNextKey(chunk)));
        }
    }

    static long countBytes(TransferResponse.Chunk chunk) {
        return chunk.items().stream()
                .mapToLong(item -> item.key().length + (long) item.value().length)
                .sum();
    }

    private byte[] getNextKey(TransferResponse.Chunk chunk) {
        if (chunk.last()) {
            return StoreFormat.createStateEndKey(replica.getShard());
        }
        byte[] lastKey = chunk.items().get(chunk.items().size() - 1).key();
        return Arrays.copyOf(lastKey, lastKey.length + 1);
    }

    private void writeChunk(String sourceId, TransferResponse.RangePage page, WriteBatch batch) {
        TransferResponse.Chunk chunk = page.chunk();
        if (!Arrays.equals(page.readEndKey(), page.nextKey())) {
            batch.markLost(page.readEndKey(), page.nextKey());
        }
        chunk.items().forEach(item -> batch.put(item.key(), item.value()));
        throttle.recordBytes(countBytes(chunk));
        Runnable onWritten;
        if (chunk.last()) {
            StoreFormat.deleteCopyCursor(batch, replica.getShard());
            StoreFormat.putAppliedPrefix(batch, replica.getShard(), chunk.getPrefix());
            onWritten = () -> {
                replica.restoreLog(chunk.getPrefix());
                replica.setDamageTolerated(context.environment()
                        .store()
                        .hasLostKeys(
                                EntryApplier.createKeyPrefix(replica.getShard()),
                                StoreFormat.createStateEndKey(replica.getShard())));
                finish(TransferOutcome.COMPLETED);
            };
        } else {
            CopyCursor cursor = new CopyCursor(sourceId, chunk.snapshotId(), page.nextKey());
            StoreFormat.putCopyCursor(batch, replica.getShard(), cursor);
            onWritten = () -> {
                replica.setCopyCursor(cursor);
                requestChunk(cursor);
            };
        }
        storage.getStoreWriter()
                .writeBatch(batch, chunk.last(), guardTask(onWritten), guardTask(() -> finish(TransferOutcome.FAILED)));
    }
}
