package dev.lattice.log.transfer;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.log.storage.PartitionReader.KeyRange;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.StorageFailures;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs in place the damaged replicas that get no copy, because their peers are damaged too. Such a replica returns to
 * service, and repeats a pass until it is whole: locate the unreadable ranges, then request each from every member.
 * Later passes also ask the other nodes, which keep a replaced replica while a successor is damaged. A node runs one pass
 * at a time. See journal/bugs/all-replicas-corrupt.md.
 */
public final class ReplicaRepairs {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRepairs.class);

    /** The delay before a pass grows by one lease timeout per pass, up to this many. */
    private static final int MAX_DELAY_LEASE_TIMEOUTS = 200;

    /** Damage that outlasts this many passes in which every peer could read it is left to a copy of the shard. */
    private static final int MAX_READABLE_PASSES = 2;

    /** Most nodes that are no members have no replica, so their answers say nothing about a pass. */
    private record Source(String nodeId, boolean isMember) {}

    private final NodeContext context;
    private final NodeStorage storage;
    private final Transfers transfers;
    private final IntFunction<List<String>> listMembers;
    private final IntConsumer onResumed;
    private final IntConsumer onRepaired;
    private final long[] delayStartNanos;
    private final int[] passCounts;
    private final int[] readablePassCounts;
    private final BitSet unrepairableShards = new BitSet();

    /** By shard, the sources that had a gap in the ranges of the last finished pass. */
    private final Map<Integer, Set<String>> damagedSourceIds = new HashMap<>();

    private Set<String> passDamagedIds = new HashSet<>();
    private boolean isRunning;
    private boolean isPassComplete;
    private boolean isClosed;

    public ReplicaRepairs(
            NodeContext context,
            NodeStorage storage,
            Transfers transfers,
            IntFunction<List<String>> listMembers,
            IntConsumer onResumed,
            IntConsumer onRepaired) {
        this.context = context;
        this.storage = storage;
        this.transfers = transfers;
        this.listMembers = listMembers;
        this.onResumed = onResumed;
        this.onRepaired = onRepaired;
        this.delayStartNanos = new long[storage.getReplicas().size()];
        this.passCounts = new int[delayStartNanos.length];
        this.readablePassCounts = new int[delayStartNanos.length];
        Arrays.fill(delayStartNanos, context.clock().getNanos());
    }

    public void handleTick() {
        long nowNanos = context.clock().getNanos();
        damagedSourceIds.keySet().removeIf(shard -> !storage.getReplica(shard).isDamageTolerated());
        Replica dueReplica = null;
        long maxOverdueNanos = 0;
        for (Replica replica : storage.getReplicas()) {
            int shard = replica.getShard();
            if (!replica.isDamageTolerated()) {
                unrepairableShards.clear(shard);
            }
            if (!isDamaged(replica)) {
                delayStartNanos[shard] = nowNanos;
                passCounts[shard] = 0;
                readablePassCounts[shard] = 0;
                continue;
            }
            // The first delay leaves time for a failover and the start of a copy.
            long delayNanos = Math.min(2 + passCounts[shard], MAX_DELAY_LEASE_TIMEOUTS)
                    * context.settings().leaseTimeoutNanos();
            long overdueNanos = nowNanos - delayStartNanos[shard] - delayNanos;
            if (overdueNanos > maxOverdueNanos
                    && !transfers.hasTransfer(shard)
                    && listMembers.apply(shard).contains(context.getNodeId())) {
                maxOverdueNanos = overdueNanos;
                dueReplica = replica;
            }
        }
        if (dueReplica != null && !isRunning && !isClosed) {
            startPass(dueReplica);
        }
    }

    /** Shortens the delay before the next pass, because a reader has met the damage. */
    public void expediteRepair(int shard) {
        passCounts[shard] = Math.min(passCounts[shard], 2);
    }

    /** Returns the shards whose replicas count toward a quorum, and whose last pass has stored all that any peer can read. */
    public List<Integer> listUnrepairableShards() {
        return unrepairableShards.stream()
                .filter(shard -> storage.getReplica(shard).isIntact())
                .boxed()
                .toList();
    }

    /** Returns whether {@code nodeId} could not read a part of what this node's last pass over {@code shard} requested. */
    public boolean isSourceDamaged(int shard, String nodeId) {
        return damagedSourceIds.getOrDefault(shard, Set.of()).contains(nodeId);
    }

    public void close() {
        isClosed = true;
    }

    private static boolean isDamaged(Replica replica) {
        return replica.isDamageTolerated()
                || (replica.getState().needsCopy() && replica.getTail().getLastIndex() > 0);
    }

    private void startPass(Replica replica) {
        int shard = replica.getShard();
        long resetCount = replica.getResetCount();
        BooleanSupplier isActive = () -> !isClosed && replica.getResetCount() == resetCount;
        isRunning = true;
        passDamagedIds = new HashSet<>();
        context.environment()
                .readExecutor()
                .submit(
                        () -> listDamagedRanges(shard),
                        ranges -> {
                            if (!isActive.getAsBoolean()) {
                                finishPass(shard);
                            } else if (ranges.isEmpty()) {
                                if (replica.isDamageTolerated()) {
                                    LOGGER.info("Repaired shard={} in place", shard);
                                    replica.setDamageTolerated(false);
                                    onRepaired.accept(shard);
                                }
                                finishPass(shard);
                            } else if (readablePassCounts[shard] >= MAX_READABLE_PASSES) {
                                readablePassCounts[shard] = 0;
                                passCounts[shard] = 0;
                                replica.requireCopy();
                                finishPass(shard);
                            } else {
                                LOGGER.error(
                                        "The replica of shard={} has unreadable keys in rangeCount={}; requesting them from its peers",
                                        shard,
                                        ranges.size());
                                resumeReplica(replica);
                                List<String> memberIds = listMembers.apply(shard).stream()
                                        .filter(nodeId -> !context.isLocalNode(nodeId))
                                        .toList();
                                // With fewer than two peers, the shard has no quorum without this replica.
                                readablePassCounts[shard] += memberIds.size() > 1 ? 1 : 0;
                                isPassComplete = memberIds.size() > 1;
                                repairRanges(replica, ranges, listSources(shard, memberIds), 0, isActive);
                            }
                        },
                        failure -> {
                            StorageException cause = StorageFailures.requireStorageFailure(failure);
                            LOGGER.error("Cannot locate the damage of shard={}", shard, cause);
                            if (cause.isCorruption() && isActive.getAsBoolean()) {
                                replica.requireCopy();
                            }
                            finishPass(shard);
                        });
    }

    private List<Source> listSources(int shard, List<String> memberIds) {
        var sources = new ArrayList<Source>();
        memberIds.forEach(nodeId -> sources.add(new Source(nodeId, true)));
        if (passCounts[shard] > 0) {
            transfers.listReachableNodes().stream()
                    .filter(nodeId -> !memberIds.contains(nodeId))
                    .forEach(nodeId -> sources.add(new Source(nodeId, false)));
        }
        return sources;
    }

    private void resumeReplica(Replica replica) {
        if (replica.getState().needsCopy()) {
            transfers.cancelTransfer(replica.getShard());
            replica.acceptDamagedState();
            onResumed.accept(replica.getShard());
        }
    }

    /** Runs one {@link RangeRepair} for each pair of a range and a source, from {@code pairIndex} on. */
    private void repairRanges(
            Replica replica, List<KeyRange> ranges, List<Source> sources, int pairIndex, BooleanSupplier isActive) {
        if (pairIndex == ranges.size() * sources.size() || !isActive.getAsBoolean()) {
            boolean isUnrepairable = isPassComplete && isActive.getAsBoolean();
            if (!isUnrepairable && unrepairableShards.get(replica.getShard())) {
                // A peer may only be restarting, and this node is not ready until the next complete pass.
                expediteRepair(replica.getShard());
            }
            unrepairableShards.set(replica.getShard(), isUnrepairable);
            finishPass(replica.getShard());
            return;
        }
        Source source = sources.get(pairIndex / ranges.size());
        new RangeRepair(
                        context,
                        storage,
                        transfers,
                        replica,
                        source.nodeId(),
                        ranges.get(pairIndex % ranges.size()),
                        isActive,
                        hasGap -> {
                            if (hasGap) {
                                passDamagedIds.add(source.nodeId());
                            }
                            if (source.isMember()) {
                                readablePassCounts[replica.getShard()] = 0;
                            }
                        },
                        isComplete -> {
                            isPassComplete &= isComplete || !source.isMember();
                            repairRanges(replica, ranges, sources, pairIndex + 1, isActive);
                        })
                .start();
    }

    private void finishPass(int shard) {
        isRunning = false;
        damagedSourceIds.put(shard, passDamagedIds);
        delayStartNanos[shard] = context.clock().getNanos();
        passCounts[shard]++;
    }

    /** Blocks. Fails if the applied position is unreadable, which only a copy repairs. */
    private List<KeyRange> listDamagedRanges(int shard) {
        try (KeyValueStore.Snapshot snapshot = context.environment().store().openSnapshot()) {
            StoreFormat.readAppliedPosition(snapshot, shard);
            EntryApplier applier = storage.getEntryApplier();
            List<KeyRange> ranges = new ArrayList<>();
            byte[] endKey = StoreFormat.createStateEndKey(shard);
            byte[][] lastKey = {EntryApplier.createKeyPrefix(shard)};
            while (Arrays.compareUnsigned(lastKey[0], endKey) < 0) {
                Optional<KeyRange> damage = new PartitionReader(snapshot, applier)
                        .scanUntilDamage(lastKey[0], endKey, value -> {
                            lastKey[0] = value.key();
                            return true;
                        });
                if (damage.isEmpty()) {
                    break;
                }
                // RocksDB's iterator skips a deleted bad block only if the deletion also covers the key before it.
                ranges.add(new KeyRange(
                        PartitionReader.getPartitionStart(applier, lastKey[0]),
                        damage.get().endKey()));
                lastKey[0] = damage.get().endKey();
            }
            return ranges;
        }
    }
}
