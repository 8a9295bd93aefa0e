package dev.lattice.loadgen.cluster;

import dev.lattice.loadgen.cluster.ClusterControl.Node;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.report.DashboardSample;
import dev.lattice.loadgen.report.ServerUsage;
import dev.lattice.loadgen.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** Samples the CPU time, counters, memory and file descriptors of a local cluster during the measured period. */
public final class ServerSampler {
    private static final int MAX_METRICS_SAMPLES = 120;

    private final ClusterControl cluster;
    private final RunClock clock;
    private final Workload workload;
    private final NodeProbe probe = new NodeProbe();

    public ServerSampler(ClusterControl cluster, RunClock clock, Workload workload) {
        this.cluster = cluster;
        this.clock = clock;
        this.workload = workload;
    }

    /** Blocks until typing stops. */
    public ServerUsage sampleRun() throws InterruptedException, ExecutionException {
        // CPU time has a thread of its own, because the metrics of a paused node take until the timeout.
        var cpuSecondsByRole = new FutureTask<>(this::sampleCpuSeconds);
        var cpuThread = new Thread(cpuSecondsByRole, "cpu-sampler");
        cpuThread.setDaemon(true);
        cpuThread.start();

        var counters = new IncreaseTracker<String>();
        var buckets = new IncreaseTracker<DashboardSample.Bucket>();
        var dashboardSamples = new ArrayList<DashboardSample>();
        var samples = new ArrayList<ServerUsage.NodeSample>();
        SiteSampler siteSampler = cluster.findSites()
                .map(sites -> new SiteSampler(cluster, sites))
                .orElse(null);
        int stepSeconds = Math.max(2, workload.durationSeconds() / MAX_METRICS_SAMPLES);
        for (int second = workload.warmupSeconds();
                second < workload.computeStopSecond() + stepSeconds;
                second += stepSeconds) {
            int sampleSecond = Math.min(second, workload.computeStopSecond());
            clock.sleepUntilSecond(sampleSecond);
            boolean isFirst = sampleSecond == workload.warmupSeconds();
            for (Node node : cluster.listNodes()) {
                Map<String, Double> metrics = probe.readMetrics(node);
                metrics.forEach((series, value) -> {
                    String name = NodeProbe.getMetricName(series);
                    if (name.startsWith("lattice_") && name.endsWith("_total")) {
                        counters.addSample(name, node.pid() + series, value, isFirst);
                    } else if (name.equals(DashboardSample.KEYSTROKE_METRIC)
                            || name.equals(DashboardSample.STALL_METRIC)) {
                        buckets.addSample(
                                DashboardSample.Bucket.parseSeries(name, series), node.pid() + series, value, isFirst);
                    }
                });
                if (!metrics.isEmpty()) {
                    sampleNode(node, sampleSecond, metrics).ifPresent(samples::add);
                }
            }
            dashboardSamples.add(new DashboardSample(sampleSecond, Map.copyOf(buckets.increases)));
            if (siteSampler != null) {
                siteSampler.addSample(clock.getElapsedSeconds(), counters.increases);
            }
        }
        return new ServerUsage(
                new TreeMap<>(cpuSecondsByRole.get()),
                new TreeMap<>(counters.increases),
                dashboardSamples,
                samples,
                siteSampler == null ? null : siteSampler.buildUsage());
    }

    private Map<String, Double> sampleCpuSeconds() throws InterruptedException {
        var cpuSeconds = new IncreaseTracker<String>();
        for (int second = workload.warmupSeconds(); second <= workload.computeStopSecond(); second++) {
            clock.sleepUntilSecond(second);
            boolean isFirst = second == workload.warmupSeconds();
            for (Node node : cluster.listNodes()) {
                sampleCpuTime(node, cpuSeconds, isFirst);
            }
        }
        return cpuSeconds.increases;
    }

    static void sampleCpuTime(Node node, IncreaseTracker<String> cpuSecondsByRole, boolean isFirst) {
        ProcessHandle.of(node.pid())
                .flatMap(process -> process.info().totalCpuDuration())
                .ifPresent(cpuTime -> cpuSecondsByRole.addSample(
                        node.role(), Long.toString(node.pid()), cpuTime.toNanos() / 1e9, isFirst));
    }

    /** Returns nothing if the process has just ended, or the system has no {@code /proc}. */
    private static Optional<ServerUsage.NodeSample> sampleNode(Node node, int second, Map<String, Double> metrics) {
        Path processDirectory = Path.of("/proc", Long.toString(node.pid()));
        try (Stream<Path> fileDescriptors = Files.list(processDirectory.resolve("fd"))) {
            long residentKibibytes = Files.readAllLines(processDirectory.resolve("status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
            return Optional.of(new ServerUsage.NodeSample(
                    node.id(),
                    second,
                    (long) (NodeProbe.sumSeries(metrics, "jvm_memory_used_bytes", "area=\"heap\"")
                            - NodeProbe.sumSeries(metrics, "jvm_memory_used_bytes", "Eden")),
                    (long) (NodeProbe.sumSeries(metrics, "lattice_sequencer_active_bytes", "")
                            + NodeProbe.sumSeries(metrics, "lattice_gateway_cache_entry_bytes", "")),
                    (long) NodeProbe.sumSeries(metrics, "jvm_buffer_memory_used_bytes", "id=\"direct\""),
                    residentKibibytes << 10,
                    fileDescriptors.count()));
        } catch (IOException | UncheckedIOException unavailable) {
            return Optional.empty();
        }
    }
}
