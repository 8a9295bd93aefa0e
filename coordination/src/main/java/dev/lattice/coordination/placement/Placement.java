package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.ShardView;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides once a second where shards should be, and writes that as {@link ShardPlan}s for their owners to execute. Plans
 * are advisory and written by compare-and-set, so two instances that both believe they are elected do no harm.
 */
public final class Placement {
    private static final Logger LOGGER = LoggerFactory.getLogger(Placement.class);
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NO_CONTACT = -1;

    private final EventLoop loop;
    private final MetadataStore store;
    private final PlacementSettings settings;
    private final BooleanSupplier isElected;
    private final NodeTracker nodeTracker;
    private final ClusterGauges gauges;
    private final Counter planChanges;
    private final MoveTracker moveTracker = new MoveTracker();
    private final ShardLoads loads = new ShardLoads();
    private final Map<String, Versioned<ShardRecord>> shards = new TreeMap<>();
    private final Map<String, Versioned<ShardPlan>> plans = new TreeMap<>();
    private final ReplicaPlanCache replicaPlans;
    private @Nullable ClusterConfig config;
    private long contactStartNanos = NO_CONTACT;

    public Placement(
            EventLoop loop,
            MetadataStore store,
            PlacementSettings settings,
            MeterRegistry metrics,
            BooleanSupplier isElected) {
        this.loop = loop;
        this.store = store;
        this.settings = settings;
        this.isElected = isElected;
        nodeTracker = new NodeTracker(loop, settings);
        replicaPlans = new ReplicaPlanCache(settings);
        gauges = new ClusterGauges(metrics);
        planChanges = Counter.builder("lattice.coordination.plan.changes")
                .description("Changes of a shard's planned owner or replicas")
                .register(metrics);
    }

    /** Call on the event loop. Placement runs for the life of the loop. */
    public void start() {
        nodeTracker.watchNodes(store);
        store.watchTable(MetadataTable.CLUSTER, (key, record) -> config = record.value());
        store.watchTable(MetadataTable.SHARDS, shards::put);
        store.watchTable(MetadataTable.PLANS, plans::put);
        scheduleRound();
    }

    private void scheduleRound() {
        loop.schedule(ROUND_INTERVAL_NANOS, this::startRound);
    }

    private void startRound() {
        if (config == null || !isElected.getAsBoolean()) {
            suspendPlanning();
            scheduleRound();
            return;
        }
        int shardCount = config.shardCount();
        long startNanos = loop.getNanoTime();
        // The read needs a quorum, so it proves contact. The watches supply the records.
        store.readRecord(MetadataTable.PLANS, "0", result -> {
            // After a slow read this process may have been paused, and its watches may be behind.
            if (result.isPresent() && loop.getNanoTime() - startNanos < 2 * ROUND_INTERVAL_NANOS) {
                runRound(shardCount);
            } else {
                suspendPlanning();
            }
            scheduleRound();
        });
    }

    private void suspendPlanning() {
        contactStartNanos = NO_CONTACT;
        gauges.setView(null);
    }

    private void runRound(int shardCount) {
        if (contactStartNanos == NO_CONTACT) {
            contactStartNanos = loop.getNanoTime();
        }
        ClusterView cluster = ClusterView.fromRecords(nodeTracker.getViews(contactStartNanos), shards, plans);
        // Until every live node has had time to report, an outage of the coordinators looks like one of the sequencers.
        if (loop.getNanoTime() - contactStartNanos < NodeView.SILENCE_TIMEOUT.toNanos()
                || cluster.shards().size() < shardCount) {
            return;
        }
        gauges.setView(cluster);
        loads.recordRound(cluster);
        Map<Integer, List<String>> targets = replicaPlans.getTargets(cluster, moveTracker.recordRound(cluster));
        Map<Integer, String> owners = OwnerPlanner.planOwners(
                cluster, targets, loads, nodeTracker::isInSlowStart, settings.maxHandoversPerSecond());
        for (ShardView shard : cluster.shards()) {
            var plan = new ShardPlan(
                    shard.getShard(),
                    Objects.requireNonNull(owners.get(shard.getShard())),
                    Objects.requireNonNull(targets.get(shard.getShard())));
            if (!plan.equals(shard.plan())) {
                writePlan(plan);
            }
        }
    }

    /** A write that fails needs no retry: the next round plans again. */
    private void writePlan(ShardPlan plan) {
        String key = Integer.toString(plan.shard());
        Versioned<ShardPlan> current = Objects.requireNonNull(plans.get(key));
        store.compareAndSet(MetadataTable.PLANS, key, current.value(), plan, outcome -> {
            if (outcome == MetadataStore.Outcome.APPLIED) {
                planChanges.increment();
                LOGGER.info("Changed {} to {}", current.value(), plan);
            }
        });
    }
}
