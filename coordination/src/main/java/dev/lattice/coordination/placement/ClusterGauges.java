package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.ShardView;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Cluster-wide metrics. They are NaN except on the coordinator that is running placement. */
final class ClusterGauges {
    private volatile @Nullable ClusterView cluster;

    ClusterGauges(MeterRegistry metrics) {
        registerGauge(
                metrics,
                "shards.unserved",
                "Shards whose documents refuse edits and reads",
                view -> view.findShards(view::isUnserved).size());
        registerGauge(
                metrics,
                "shards.under.replicated",
                "Shards with fewer than three running and verified replicas",
                view -> view.findShards(ShardView::isUnderReplicated).size());
        registerGauge(
                metrics,
                "shards.moving",
                "Shards whose replicas differ from the plan",
                view -> view.findShards(ShardView::isMoving).size());
        registerGauge(
                metrics,
                "sequencers.missing",
                "Sequencers that have not reported for 6 s",
                view -> view.findMissingNodes().size());
        registerGauge(
                metrics,
                "sequencers.degraded",
                "Sequencers that are so slow that their peers take their shards",
                view -> view.findDegradedSequencers().size());
        registerGauge(
                metrics,
                "gateways.degraded",
                "Gateways that are so slow that they send clients away",
                view -> view.findDegradedGateways().size());
        registerGauge(
                metrics,
                "gateways.vanished",
                "Gateways that disappeared without a clean stop in the last 15 minutes",
                view -> view.findVanishedGateways().size());
    }

    void setView(@Nullable ClusterView view) {
        cluster = view;
    }

    private void registerGauge(
            MeterRegistry metrics, String name, String description, ToIntFunction<ClusterView> getValue) {
        Gauge.builder("lattice.coordination." + name, () -> {
                    ClusterView view = cluster;
                    return view == null ? Double.NaN : getValue.applyAsInt(view);
                })
                .description(description)
                .register(metrics);
    }
}
