package dev.lattice.loadgen.cluster;

import dev.lattice.loadgen.report.SiteUsage;
import dev.lattice.loadgen.site.SiteRelay;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Samples what the report divides into phases on a cluster with sites. */
final class SiteSampler {
    private final ClusterControl cluster;
    private final SiteControl sites;
    private final NodeProbe probe = new NodeProbe();
    private final IncreaseTracker<String> cpuSeconds = new IncreaseTracker<>();
    private final IncreaseTracker<String> counters = new IncreaseTracker<>();
    private final List<SiteUsage.Sample> samples = new ArrayList<>();
    private long lastTransactionId;

    SiteSampler(ClusterControl cluster, SiteControl sites) {
        this.cluster = cluster;
        this.sites = sites;
    }

    /** @param nodeCounters the increases of the nodes' counters since the first sample */
    void addSample(double second, Map<String, Double> nodeCounters) throws InterruptedException {
        boolean isFirst = samples.isEmpty();
        Stream.concat(cluster.listNodes().stream(), sites.listRelays().stream())
                .forEach(node -> ServerSampler.sampleCpuTime(node, cpuSeconds, isFirst));
        for (URI metricsUrl : sites.listMetricsUrls()) {
            probe.readMetrics(metricsUrl).forEach((series, value) -> {
                String link =
                        series.contains("link=\"" + SiteRelay.SITE_LINK) ? SiteRelay.SITE_LINK : SiteRelay.CLIENT_LINK;
                counters.addSample(
                        SiteUsage.buildRelayKey(NodeProbe.getMetricName(series), link),
                        metricsUrl + series,
                        value,
                        isFirst);
            });
        }
        lastTransactionId = Math.max(lastTransactionId, sites.readLastTransactionId());
        counters.addSample(
                SiteUsage.COORDINATOR_WRITES,
                "epoch-" + (lastTransactionId >>> 32),
                (double) (lastTransactionId & 0xFFFF_FFFFL),
                isFirst);
        var totals = new HashMap<>(nodeCounters);
        totals.putAll(counters.increases);
        samples.add(new SiteUsage.Sample(second, Map.copyOf(cpuSeconds.increases), totals));
    }

    SiteUsage buildUsage() {
        return new SiteUsage(sites.getNetwork(), samples);
    }
}
