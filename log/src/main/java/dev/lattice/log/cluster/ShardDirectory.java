package dev.lattice.log.cluster;

import dev.lattice.log.LogCounter;
import dev.lattice.log.NodeContext;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The latest known record and plan of every shard. Records also arrive from peers. */
public final class ShardDirectory {
    /** Receives changes. */
    public interface Listener {
        /** The shard has a record with a higher epoch. */
        void onRecordChanged(int shard);

        /** The shard's plan changed. */
        void onInstructionChanged(int shard);
    }

    private final NodeContext context;
    private final List<Versioned<ShardRecord>> records;
    private final @Nullable ShardPlan[] plans;
    private final long[] changeNanos;
    private final BitSet changingShards = new BitSet();
    private @Nullable Listener listener;

    /** The result of {@link #findShardPeers}; null after a record or a plan has changed. */
    private @Nullable Set<String> shardPeerIds;

    public ShardDirectory(NodeContext context, List<Versioned<ShardRecord>> initialRecords) {
        this.context = context;
        this.records = new ArrayList<>(initialRecords);
        this.plans = new ShardPlan[records.size()];
        this.changeNanos = new long[records.size()];
        Arrays.fill(changeNanos, context.clock().getNanos());
    }

    public void start(Listener newListener) {
        listener = newListener;
        MetadataStore metadata = context.environment().metadata();
        metadata.watchTable(MetadataTable.SHARDS, (key, record) -> learnRecord(record));
        metadata.watchTable(MetadataTable.PLANS, (key, plan) -> {
            plans[plan.value().shard()] = plan.value();
            shardPeerIds = null;
            reportInstruction(plan.value().shard());
        });
    }

    public void stop() {
        listener = null;
    }

    public ShardRecord getRecord(int shard) {
        return records.get(shard).value();
    }

    public Versioned<ShardRecord> getVersionedRecord(int shard) {
        return records.get(shard);
    }

    /** Returns when this node learned the shard's current record. */
    public long getChangeNanos(int shard) {
        return changeNanos[shard];
    }

    public @Nullable ShardPlan getPlan(int shard) {
        return plans[shard];
    }

    /** Returns whether this node and {@code nodeId} are both current or planned replicas of some shard. */
    public boolean sharesShard(String nodeId) {
        if (shardPeerIds == null) {
            shardPeerIds = findShardPeers();
        }
        return shardPeerIds.contains(nodeId);
    }

    /** Returns the owner that placement prefers, or an empty string. */
    public String getPreferredOwner(int shard) {
        ShardPlan plan = plans[shard];
        return plan == null ? "" : plan.preferredOwner();
    }

    /** Adopts a record that the coordinators have stored, if it is newer than the known one. */
    public void learnRecord(Versioned<ShardRecord> record) {
        int shard = record.value().shard();
        if (record.value().epoch() > getRecord(shard).epoch()) {
            records.set(shard, record);
            shardPeerIds = null;
            changeNanos[shard] = context.clock().getNanos();
            if (listener != null) {
                listener.onRecordChanged(shard);
            }
        }
    }

    /** Returns whether a compare-and-set of this node is in progress for {@code shard}. */
    public boolean isChanging(int shard) {
        return changingShards.get(shard);
    }

    /** Tries to replace the known record. If the outcome is unknown, the watch reports it later. */
    public void changeRecord(ShardRecord newRecord) {
        int shard = newRecord.shard();
        Versioned<ShardRecord> known = records.get(shard);
        changingShards.set(shard);
        context.environment()
                .metadata()
                .compareAndSet(MetadataTable.SHARDS, Integer.toString(shard), known.value(), newRecord, outcome -> {
                    changingShards.clear(shard);
                    if (outcome == MetadataStore.Outcome.APPLIED) {
                        context.incrementCounter(LogCounter.HANDOVERS, context.isLocalNode(newRecord.owner()) ? 0 : 1);
                        learnRecord(new Versioned<>(newRecord, known.version() + 1));
                    }
                });
    }

    private Set<String> findShardPeers() {
        var nodeIds = new HashSet<String>();
        for (int shard = 0; shard < plans.length; shard++) {
            var members = new ArrayList<>(getRecord(shard).replicas());
            members.addAll(getRecord(shard).nextReplicas());
            ShardPlan plan = plans[shard];
            if (plan != null) {
                members.addAll(plan.targetReplicas());
            }
            if (members.contains(context.getNodeId())) {
                nodeIds.addAll(members);
            }
        }
        return nodeIds;
    }

    private void reportInstruction(int shard) {
        if (listener != null) {
            listener.onInstructionChanged(shard);
        }
    }
}
