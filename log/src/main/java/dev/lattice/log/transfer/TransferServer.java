package dev.lattice.log.transfer;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogTail;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.StorageFailures;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.log.transport.Hello;
import dev.lattice.log.transport.ShardMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the transfer requests of peers. Any replica can be a source, whether or not it owns the shard. */
public final class TransferServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransferServer.class);

    /** An unused snapshot is kept for this many link timeouts, which covers a restart of its receiver. */
    private static final int SNAPSHOT_LINK_TIMEOUTS = 20;

    private record SnapshotKey(String receiverId, int shard) {}

    private final NodeContext context;
    private final NodeStorage storage;
    private final Hello localHello;

    /** Takes a shard and the ID of a receiver. */
    private final BiPredicate<Integer, String> mayCopyGaps;

    private final Map<SnapshotKey, CopySnapshot> snapshots = new LinkedHashMap<>();
    private final Map<String, Link> linksByNode = new LinkedHashMap<>();
    private final int[] snapshotCounts;
    private boolean closed;

    public TransferServer(
            NodeContext context, NodeStorage storage, Hello localHello, BiPredicate<Integer, String> mayCopyGaps) {
        this.mayCopyGaps = mayCopyGaps;
        this.context = context;
        this.storage = storage;
        this.localHello = localHello;
        this.snapshotCounts = new int[storage.getReplicas().size()];
    }

    public void start() {
        context.environment().network().listen(Network.Service.REPLICATION_BULK, link -> new RequestReader());
    }

    /** Returns whether a peer is copying {@code shard}, or did so recently. */
    public boolean isBeingCopied(int shard) {
        return snapshotCounts[shard] > 0;
    }

    /** Restarts the copies of a repaired {@code shard}, whose snapshots still hold the damage. */
    public void handleRepair(int shard) {
        releaseSnapshots(snapshot -> snapshot.getShard() == shard);
    }

    public void handleTick() {
        long timeoutNanos = SNAPSHOT_LINK_TIMEOUTS * context.settings().getLinkTimeoutNanos();
        releaseSnapshots(snapshot -> context.clock().getNanosSince(snapshot.getLastUsedNanos()) > timeoutNanos);
    }

    public void close() {
        closed = true;
        linksByNode.values().forEach(Link::close);
        releaseSnapshots(snapshot -> true);
    }

    private void readEntries(TransferRequest.ReadEntries request, Consumer<TransferResponse> respond) {
        Replica replica = storage.getReplica(request.shard());
        LogTail tail = replica.getTail();

        long commitIndex = replica.getCommitIndex();
        long appliedIndex = tail.getBase().index();
        int maxBytes = computePageBytes(request.batchCount());
        boolean hasTarget = !request.target().equals(LogPosition.START);
        long lastIndex = hasTarget ? request.target().index() : commitIndex;
        long afterIndex = tail.containsPrefix(request.last())
                ? Math.min(request.last().position().index(), lastIndex)
                : request.afterIndex();
        Consumer<TransferResponse> sendPage = response -> {
            // Two round trips pass between the last page of a catch-up and the reply to the owner's next probe.
            if (!hasTarget
                    && response instanceof TransferResponse.Entries page
                    && page.batch().getLastIndex() >= appliedIndex) {
                storage.holdTail(request.shard());
            }
            respond.accept(response);
        };
        // A log that no longer contains the target has changed since it was reported, and must not be adopted.
        if ((hasTarget && !tail.containsPosition(request.target())) || afterIndex > lastIndex) {
            respond.accept(new TransferResponse.Unavailable());
        } else if (afterIndex >= appliedIndex) {
            sendPage.accept(new TransferResponse.Entries(
                    tail.readBatch(afterIndex, lastIndex, maxBytes), commitIndex, appliedIndex));
        } else {
            KeyValueStore store = context.environment().store();
            readStore(replica, sendPage, () -> {
                EntryBatch batch = StoreFormat.readRetainedEntries(store, request.shard(), afterIndex, maxBytes);
                return batch == null
                        ? new TransferResponse.NotRetained()
                        : new TransferResponse.Entries(batch, commitIndex, appliedIndex);
            });
        }
    }

    private void readChunk(String receiverId, TransferRequest.ReadChunk request, Consumer<TransferResponse> respond) {
        int shard = request.shard();
        Replica replica = storage.getReplica(shard);
        boolean hasGaps = replica.isDamageTolerated();
        if (!replica.getState().isVerified()
                || replica.getState().needsCopy()
                || (hasGaps && !(request.acceptsGaps() && mayCopyGaps.test(shard, receiverId)))) {
            respond.accept(new TransferResponse.Unavailable());
            return;
        }
        CopySnapshot snapshot = getSnapshot(new SnapshotKey(receiverId, shard), request.snapshotId());
        byte[] startKey =
                snapshot.getId() == request.snapshotId() ? request.startKey() : EntryApplier.createKeyPrefix(shard);
        readSnapshot(
                replica,
                snapshot,
                respond,
                () -> hasGaps
                        ? snapshot.readRange(
                                storage.getEntryApplier(),
                                startKey,
                                StoreFormat.createStateEndKey(shard),
                                computePageBytes(request.batchCount()),
                                /* roundsGap= */ false)
                        : snapshot.readChunk(
                                storage.getEntryApplier(), startKey, computePageBytes(request.batchCount())));
    }

    private int computePageBytes(int batchCount) {
        return context.settings().batchBytes()
                * Math.min(batchCount, context.settings().getMaxPageBatchCount());
    }

    private void readRange(String receiverId, TransferRequest.ReadRange request, Consumer<TransferResponse> respond) {
        Replica replica = storage.getReplica(request.shard());
        if (replica.getState().needsCopy() || replica.getTail().getLastIndex() == 0) {
            respond.accept(new TransferResponse.Unavailable());
            return;
        }
        CopySnapshot snapshot = getSnapshot(new SnapshotKey(receiverId, request.shard()), request.snapshotId());
        readSnapshot(
                replica,
                snapshot,
                respond,
                () -> snapshot.readRange(
                        storage.getEntryApplier(),
                        request.startKey(),
                        request.endKey(),
                        context.settings().batchBytes(),
                        /* roundsGap= */ true));
    }

    private void readSnapshot(
            Replica replica,
            CopySnapshot snapshot,
            Consumer<TransferResponse> respond,
            Supplier<TransferResponse> read) {
        snapshot.beginRead(context.clock().getNanos());
        readStore(
                replica,
                response -> {
                    snapshot.endRead();
                    if (response instanceof TransferResponse.Unavailable) {
                        // A salvage fails every earlier snapshot, and the peer's retries would keep this one open.
                        releaseSnapshots(candidate -> candidate == snapshot);
                    }
                    respond.accept(response);
                },
                read);
    }

    /** Returns the snapshot with {@code snapshotId} if it is still open, and otherwise a new one. */
    private CopySnapshot getSnapshot(SnapshotKey key, long snapshotId) {
        CopySnapshot previous = snapshots.get(key);
        long resetCount = storage.getReplica(key.shard()).getResetCount();
        // A snapshot from before a repair still holds the damage, which would be blamed on the repaired replica.
        if (previous != null && previous.getId() == snapshotId && previous.getResetCount() == resetCount) {
            return previous;
        }
        releaseSnapshots(snapshot -> snapshot == previous);
        var snapshot = new CopySnapshot(
                context.getLoop().getRandom().nextLong(1, Long.MAX_VALUE),
                key.shard(),
                resetCount,
                context.environment().store().openSnapshot());
        snapshots.put(key, snapshot);
        snapshotCounts[key.shard()]++;
        return snapshot;
    }

    private void releaseSnapshots(Predicate<CopySnapshot> isObsolete) {
        for (var iterator = snapshots.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<SnapshotKey, CopySnapshot> item = iterator.next();
            if (isObsolete.test(item.getValue())) {
                snapshotCounts[item.getKey().shard()]--;
                item.getValue().release();
                iterator.remove();
            }
        }
    }

    private void readStore(Replica replica, Consumer<TransferResponse> respond, Supplier<TransferResponse> read) {

        long resetCount = replica.getResetCount();
        context.environment().readExecutor().submit(read, respond, failure -> {
            StorageException cause = StorageFailures.requireStorageFailure(failure);
            LOGGER.error("Cannot read shard={} for a peer", replica.getShard(), cause);
            if (cause.isCorruption() && !closed && replica.getResetCount() == resetCount) {
                // The peer is behind, so the shard may have no quorum without this replica. It is repaired in place.
                replica.setDamageTolerated(true);
            }
            respond.accept(new TransferResponse.Unavailable());
        });
    }

    private final class RequestReader implements LinkListener {
        private @Nullable Hello hello;

        @Override
        public void onFrame(Link link, ByteReader frame) {
            if (closed) {
                link.close();
            } else if (hello == null) {
                hello = Hello.readFrom(frame, localHello);
                Link previous = linksByNode.put(hello.nodeId(), link);
                if (previous != null) {
                    previous.close();
                }
            } else {
                handleRequest(hello.nodeId(), link, frame);
            }
        }

        @Override
        public void onClose(Link link) {
            linksByNode.values().remove(link);
        }

        private void handleRequest(String nodeId, Link link, ByteReader frame) {
            long requestId = frame.readVarint();
            Consumer<TransferResponse> respond =
                    response -> link.send(writer -> response.writeTo(writer.writeVarint(requestId)));
            TransferRequest request = TransferRequest.readFrom(frame);
            if (request == null) {
                respond.accept(new TransferResponse.Unavailable());
                return;
            }
            ShardMessage.checkShard(request, snapshotCounts.length);
            if (request instanceof TransferRequest.ReadEntries readEntries) {
                readEntries(readEntries, respond);
            } else if (request instanceof TransferRequest.ReadChunk readChunk) {
                readChunk(nodeId, readChunk, respond);
            } else if (request instanceof TransferRequest.ReadRange readRange) {
                readRange(nodeId, readRange, respond);
            }
        }
    }
}
