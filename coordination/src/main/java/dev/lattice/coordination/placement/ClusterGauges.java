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
                view -> view.findShards(shard -> !shard.served()).size());
        registerGauge(
                metrics,
                "shards.under.replicated",
                view -> view.findShards(ShardView::isUnderReplicated).size());
        registerGauge(
                metrics,
                "shards.moving",
                view -> view.findShards(ShardView::isMoving).size());
        registerGauge(
                metrics, "sequencers.missing", view -> view.findMissingNodes().size());
        registerGauge(
                metrics,
                "sequencers.degraded",
                view -> view.findDegradedSequencers().size());
        registerGauge(
                metrics,
                "gateways.degraded",
                view -> view.findDegradedGateways().size());
    }

    void setView(@Nullable ClusterView view) {
        cluster = view;
    }

    private void registerGauge(MeterRegistry metrics, String name, ToIntFunction<ClusterView> getValue) {
        Gauge.builder("lattice.coordination." + name, () -> {
                    ClusterView view = cluster;
                    return view == null ? Double.NaN : getValue.applyAsInt(view);
                })
                .register(metrics);
    }
}
