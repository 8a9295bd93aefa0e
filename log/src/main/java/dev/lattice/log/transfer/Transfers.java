package dev.lattice.log.transfer;

import dev.lattice.log.LogCounter;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.CopyCursor;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerNetwork;
import dev.lattice.runtime.health.Medians;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transfers that a node receives, at most one per shard. Long copies never delay catch-up or a takeover. */
public final class Transfers {
    private static final Logger LOGGER = LoggerFactory.getLogger(Transfers.class);
    private static final int MAX_RUNNING_CATCH_UPS = 16;
    private static final int MAX_RUNNING_COPIES = 4;

    private final NodeContext context;
    private final NodeStorage storage;
    private final TransferClient client;
    private final CopyThrottle throttle;
    private final TransferQueue catchUps = new TransferQueue(MAX_RUNNING_CATCH_UPS);
    private final TransferQueue copies = new TransferQueue(MAX_RUNNING_COPIES);
    private final @Nullable Transfer[] transfers;
    private final IntToLongFunction getRecoveryEpoch;
    private final IntPredicate mayAcceptGaps;

    /** The commit index at which each diverged replica is kept. It advances only if a forced recovery continues that log. */
    private final Map<Integer, Long> divergedCommitIndexes = new HashMap<>();

    public Transfers(
            NodeContext context,
            NodeStorage storage,
            PeerNetwork network,
            IntToLongFunction getRecoveryEpoch,
            IntPredicate mayAcceptGaps) {
        this.mayAcceptGaps = mayAcceptGaps;
        this.getRecoveryEpoch = getRecoveryEpoch;
        this.context = context;
        this.storage = storage;
        this.client = new TransferClient(context, network);
        this.throttle = new CopyThrottle(
                context,
                () -> Medians.findLowerMedian(network.listPeers().stream()
                        .filter(peer -> peer.isReachable() && peer.isNeighbor())
                        .mapToLong(Peer::getQueueingNanos)));
        this.transfers = new Transfer[storage.getReplicas().size()];
    }

    /**
     * Brings {@code replica} up to the entries that {@code sourceId} has in memory, through a copy if necessary. Does
     * nothing while the shard has a transfer. A failure is silent: whoever needs the replica asks again.
     */
    public void startCatchUp(Replica replica, String sourceId, Runnable onCompleted) {
        int shard = replica.getShard();
        if (transfers[shard] != null || (isDiverged(replica) && !isReplaceable(replica))) {
            return;
        }
        if (replica.getState().needsCopy()) {
            startCopy(replica, sourceId, onCompleted);
            return;
        }
        var fetch = new EntryFetch(
                storage,
                client,
                context.settings().getMaxPageBatchCount(),
                replica,
                sourceId,
                LogPosition.START,
                outcome -> {
                    cancelTransfer(shard);
                    if (outcome == TransferOutcome.COMPLETED) {
                        onCompleted.run();
                    } else if (outcome == TransferOutcome.COPY_REQUIRED) {
                        startCopy(replica, sourceId, onCompleted);
                    } else if (outcome == TransferOutcome.DIVERGED) {
                        handleDivergence(replica);
                    }
                });
        transfers[shard] = fetch;
        catchUps.addTransfer(fetch);
    }

    /** Fetches the log that ends at {@code target}, ahead of all other transfers. */
    public void startLogFetch(
            Replica replica, String sourceId, LogPosition target, Consumer<TransferOutcome> onFinished) {
        int shard = replica.getShard();
        cancelTransfer(shard);
        var fetch = new EntryFetch(
                storage, client, context.settings().getMaxPageBatchCount(), replica, sourceId, target, outcome -> {
                    cancelTransfer(shard);
                    if (outcome == TransferOutcome.DIVERGED) {
                        handleDivergence(replica);
                    }
                    onFinished.accept(outcome);
                });
        transfers[shard] = fetch;
        fetch.start();
    }

    /**
     * Handles a peer's log that contradicts committed entries of {@code replica}. Unless a forced recovery has dropped
     * them, this may be their last copy, so no transfer replaces it.
     */
    public void handleDivergence(Replica replica) {
        if (isReplaceable(replica)) {
            replica.requireCopy();
        } else if (!isDiverged(replica)) {
            divergedCommitIndexes.put(replica.getShard(), replica.getCommitIndex());
            LOGGER.error(
                    "Keeping the diverged replica of shard={}: a peer lacks committed entries through commitIndex={}",
                    replica.getShard(),
                    replica.getCommitIndex());
        }
    }

    public void cancelTransfer(int shard) {
        Transfer transfer = transfers[shard];
        if (transfer != null) {
            transfers[shard] = null;
            transfer.cancel();
            catchUps.removeTransfer(transfer);
            copies.removeTransfer(transfer);
        }
    }

    List<String> listReachableNodes() {
        return client.listReachableNodes();
    }

    boolean hasTransfer(int shard) {
        return transfers[shard] != null;
    }

    /** Sends a request of a repair in place, which shares the rate limit of copies and runs beside a catch-up. */
    void requestRange(String sourceId, TransferRequest.ReadRange request, Consumer<TransferResponse> callback) {
        throttle.runWhenAllowed(() -> client.sendRequest(sourceId, request, response -> {
            if (response instanceof TransferResponse.RangePage page) {
                throttle.recordBytes(ShardCopy.countBytes(page.chunk()));
            }
            callback.accept(response);
        }));
    }

    public long getReceivedPageCount() {
        return client.getReceivedPageCount();
    }

    public void handleLinkReset(Peer peer) {
        client.resetLink(peer);
    }

    public void handleTick() {
        client.handleTick();
    }

    private boolean isDiverged(Replica replica) {
        return divergedCommitIndexes.getOrDefault(replica.getShard(), -1L) == replica.getCommitIndex();
    }

    private boolean isReplaceable(Replica replica) {
        return replica.getState().needsCopy()
                || replica.createSummary().committed().epoch() < getRecoveryEpoch.applyAsLong(replica.getShard());
    }

    private void startCopy(Replica replica, String sourceId, Runnable onCompleted) {
        int shard = replica.getShard();
        divergedCommitIndexes.remove(shard);
        CopyCursor cursor = replica.getCopyCursor();
        String copySourceId =
                cursor != null && client.isReachable(cursor.sourceNodeId()) ? cursor.sourceNodeId() : sourceId;
        var copy = new ShardCopy(context, storage, client, throttle, mayAcceptGaps, replica, sourceId, outcome -> {
            cancelTransfer(shard);
            if (outcome == TransferOutcome.COMPLETED) {
                LOGGER.info("Copied shard={} through index={}", shard, replica.getCommitIndex());
                context.incrementCounter(LogCounter.COPIES, 1);
                if (!copySourceId.equals(replica.getState().promisedOwner())) {
                    // Only the source of the copy has retained the entries that follow it.
                    startCatchUp(replica, copySourceId, onCompleted);
                } else {
                    onCompleted.run();
                }
            }
        });
        transfers[shard] = copy;
        copies.addTransfer(copy);
    }
}
