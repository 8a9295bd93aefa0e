package dev.lattice.log.cluster;

import dev.lattice.log.LogSettings;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.NodeStorage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Decides whether this node should own shards, from its disk, its shutdown and the reports of gateways. */
public final class NodeHealth {
    /** Gateways repeat a report every 500 ms. One report can stem from a pause of the gateway, so two are required. */
    private static final long MIN_REPORT_SPAN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Gateways may stop reporting a node that owns nothing, so it stays ineligible for this many stable periods. */
    private static final int UNREACHABLE_STABLE_PERIODS = 5;

    private record ReportSpan(long firstNanos, long lastNanos) {}

    private final NodeContext context;
    private final NodeStorage storage;
    private final Map<String, ReportSpan> reportsByGateway = new LinkedHashMap<>();
    private int connectedGatewayCount;
    private long eligibleFromNanos;
    private boolean diskHealthy = true;
    private boolean unreachable;
    private boolean stopping;

    public NodeHealth(NodeContext context, NodeStorage storage) {
        this.context = context;
        this.storage = storage;
    }

    public void recordUnreachableReport(String gatewayId) {
        long nowNanos = context.clock().getNanos();
        reportsByGateway.merge(
                gatewayId,
                new ReportSpan(nowNanos, nowNanos),
                (span, report) -> new ReportSpan(span.firstNanos(), nowNanos));
    }

    public void setConnectedGatewayCount(int gatewayCount) {
        connectedGatewayCount = gatewayCount;
    }

    public void beginShutdown() {
        stopping = true;
    }

    public boolean isStopping() {
        return stopping;
    }

    public boolean isDiskHealthy() {
        return diskHealthy;
    }

    /** Returns whether the node must hand over every shard that it owns. */
    public boolean mustHandOver() {
        return stopping || !diskHealthy || unreachable;
    }

    /** Returns whether other nodes may hand shards over to this one. */
    public boolean isEligibleOwner() {
        return !mustHandOver() && context.clock().getNanos() >= eligibleFromNanos;
    }

    /** Reassesses the node, and returns whether the disk's health or the reachability changed. */
    public boolean updateHealth(boolean ownsShards) {
        LogSettings settings = context.settings();
        boolean wasDiskHealthy = diskHealthy;
        boolean wasUnreachable = unreachable;
        diskHealthy = !storage.isStalled(settings.leaseTimeoutNanos());
        // Becoming ineligible earlier than unhealthy keeps shards in place when all disks stall together.
        if (storage.isStalled(settings.leaseTimeoutNanos() / 2)) {
            postponeEligibility(settings.stablePeriodNanos());
        }
        unreachable = 2 * countReportingGateways() > connectedGatewayCount;
        if (unreachable && ownsShards) {
            postponeEligibility(UNREACHABLE_STABLE_PERIODS * settings.stablePeriodNanos());
        }
        return diskHealthy != wasDiskHealthy || unreachable != wasUnreachable;
    }

    private long countReportingGateways() {
        reportsByGateway.values().removeIf(span -> !context.isWithinLeaseTimeout(span.lastNanos()));
        return reportsByGateway.values().stream()
                .filter(span -> span.lastNanos() - span.firstNanos() >= MIN_REPORT_SPAN_NANOS)
                .count();
    }

    private void postponeEligibility(long delayNanos) {
        eligibleFromNanos = Math.max(eligibleFromNanos, context.clock().getNanos() + delayNanos);
    }
}
