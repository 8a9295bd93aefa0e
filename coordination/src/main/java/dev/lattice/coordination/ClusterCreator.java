package dev.lattice.coordination;

import dev.lattice.coordination.placement.InitialLayout;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Outcome;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Writes a new cluster's records: shards, then plans, and last the {@link ClusterConfig}. Each attempt reads what exists
 * and only adds what is missing, so creation can be repeated after an interruption at any point.
 */
public final class ClusterCreator {
    /** How creation ended. */
    public enum Status {
        CREATED,
        ALREADY_EXISTS,
        FAILED
    }

    /** The status, and the reason for a failure. */
    public record Result(Status status, String detail) {}

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final MetadataStore store;
    private final int sequencerCount;
    private final ClusterConfig config;
    private Consumer<Result> callback = result -> {};
    private long deadlineNanos;

    /** Prepares a cluster that starts on all registered sequencers, of which there must be {@code sequencerCount}. */
    public ClusterCreator(EventLoop loop, MetadataStore store, int sequencerCount, int shardCount) {
        this(loop, store, sequencerCount, shardCount, FeatureLevel.HIGHEST);
    }

    /** Prepares a cluster at {@code featureLevel}, such as an earlier release would have left. */
    public ClusterCreator(EventLoop loop, MetadataStore store, int sequencerCount, int shardCount, int featureLevel) {
        if (sequencerCount < 1) {
            throw new IllegalArgumentException("sequencerCount=" + sequencerCount + " must be at least 1");
        }
        if (shardCount < 1 || shardCount > ClusterConfig.MAX_SHARD_COUNT) {
            throw new IllegalArgumentException(
                    "shardCount=" + shardCount + " must be from 1 to " + ClusterConfig.MAX_SHARD_COUNT);
        }
        this.loop = loop;
        this.store = store;
        this.sequencerCount = sequencerCount;
        // 53 bits, so that JSON readers with floating-point numbers keep the value.
        config = new ClusterConfig(loop.getRandom().nextLong(1, 1L << 53), shardCount, featureLevel);
    }

    /** Retries until the cluster exists or {@code timeout} has passed, then calls {@code resultCallback} once. */
    public void createCluster(Duration timeout, Consumer<Result> resultCallback) {
        callback = resultCallback;
        deadlineNanos = loop.getNanoTime() + timeout.toNanos();
        startAttempt();
    }

    private void startAttempt() {
        readTable(MetadataTable.CLUSTER, records -> {
            Versioned<ClusterConfig> existing = records.get(ClusterConfig.KEY);
            if (existing == null) {
                readTable(MetadataTable.NODES, this::createShards);
            } else {
                // An equal value is this creator's own write, whose outcome was unknown.
                callback.accept(
                        new Result(existing.value().equals(config) ? Status.CREATED : Status.ALREADY_EXISTS, ""));
            }
        });
    }

    private void createShards(Map<String, Versioned<NodeRecord>> nodes) {
        if (nodes.size() < sequencerCount) {
            retryOrFail(
                    "%d of %d sequencers have registered: %s".formatted(nodes.size(), sequencerCount, nodes.keySet()));
            return;
        }
        List<ShardPlan> layout = InitialLayout.planShards(
                nodes.values().stream().map(Versioned::value).toList(), config.shardCount());
        readTable(MetadataTable.SHARDS, existingShards -> {
            if (existingShards.values().stream().anyMatch(shard -> shard.value().shard() >= config.shardCount())) {
                callback.accept(new Result(
                        Status.FAILED,
                        "an interrupted creation used more than shardCount=%d shards; repeat it with its count"
                                .formatted(config.shardCount())));
                return;
            }
            var shards = new LinkedHashMap<String, ShardRecord>();
            for (ShardPlan plan : layout) {
                String key = Integer.toString(plan.shard());
                Versioned<ShardRecord> existing = existingShards.get(key);
                shards.put(
                        key,
                        existing == null
                                ? new ShardRecord(plan.shard(), 0, "", plan.targetReplicas(), List.of(), 0)
                                : existing.value());
            }
            createMissingRecords(MetadataTable.SHARDS, shards, existingShards.keySet(), () -> createPlans(shards));
        });
    }

    private void createPlans(Map<String, ShardRecord> shards) {
        var plans = new LinkedHashMap<String, ShardPlan>();
        shards.forEach((key, shard) ->
                plans.put(key, new ShardPlan(shard.shard(), shard.replicas().get(0), shard.replicas())));
        readTable(
                MetadataTable.PLANS,
                existingPlans ->
                        createMissingRecords(MetadataTable.PLANS, plans, existingPlans.keySet(), this::createConfig));
    }

    private void createConfig() {
        createMissingRecords(
                MetadataTable.CLUSTER,
                Map.of(ClusterConfig.KEY, config),
                Set.of(),
                () -> callback.accept(new Result(Status.CREATED, "")));
    }

    private <T> void createMissingRecords(
            MetadataTable<T> table, Map<String, T> records, Set<String> existingKeys, Runnable nextStep) {
        var missingRecords = new LinkedHashMap<>(records);
        missingRecords.keySet().removeAll(existingKeys);
        if (missingRecords.isEmpty()) {
            nextStep.run();
            return;
        }
        var outcomes = new ArrayList<Outcome>();
        missingRecords.forEach((key, value) -> store.compareAndSet(table, key, null, value, outcome -> {
            outcomes.add(outcome);
            if (outcomes.size() < missingRecords.size()) {
                return;
            }
            if (outcomes.stream().allMatch(Outcome.APPLIED::equals)) {
                nextStep.run();
            } else {
                retryOrFail("the coordinators did not confirm the writes to table=" + table.name());
            }
        }));
    }

    private <T> void readTable(MetadataTable<T> table, Consumer<Map<String, Versioned<T>>> nextStep) {
        store.readTable(
                table,
                records -> records.ifPresentOrElse(
                        nextStep, () -> retryOrFail("the coordinators have no quorum; see 'lattice admin status'")));
    }

    private void retryOrFail(String reason) {
        if (loop.getNanoTime() >= deadlineNanos) {
            callback.accept(new Result(Status.FAILED, reason));
        } else {
            loop.schedule(RETRY_DELAY_NANOS, this::startAttempt);
        }
    }
}
