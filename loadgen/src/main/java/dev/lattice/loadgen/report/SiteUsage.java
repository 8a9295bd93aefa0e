package dev.lattice.loadgen.report;

import dev.lattice.loadgen.site.SiteRelay;
import dev.lattice.loadgen.workload.NetworkSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The samples of a local cluster with sites, of which there are at least two. */
public record SiteUsage(NetworkSpec network, List<Sample> samples) {
    public static final String COORDINATOR_WRITES = "coordinator_writes";

    /** The increases since the first sample. Relays are one of the roles. */
    public record Sample(double second, Map<String, Double> cpuSecondsByRole, Map<String, Double> counters) {}

    /**
     * The rates between two samples.
     *
     * @param evictionCount counts an eviction once for each sequencer that observes it
     * @param ownerChangeCount of shards
     */
    public record Phase(
            String name,
            double startSecond,
            double endSecond,
            Map<String, Double> coresByRole,
            Traffic siteTraffic,
            Traffic clientTraffic,
            double coordinatorWritesPerSecond,
            long evictionCount,
            long ownerChangeCount) {}

    /**
     * Both directions of one kind of link. The last two figures are NaN without packets.
     *
     * @param packetsPerKeystroke data packets: each read of a relay, divided into segments
     * @param meanLagMillis how long after its due time a relay wrote a packet
     * @param lateShare the packets whose lag exceeded {@link SiteRelay#MAX_LAG_MILLIS}
     */
    public record Traffic(
            double megabitsPerSecond, double packetsPerKeystroke, double meanLagMillis, double lateShare) {}

    public static String buildRelayKey(String metric, String link) {
        return metric + ":" + link;
    }

    /** Divides the run at the last samples before each fault's start and end. {@code faults} are in order. */
    List<Phase> listPhases(List<FaultEvent> faults, double keystrokesPerSecond) {
        var phases = new ArrayList<Phase>();
        Sample start = samples.get(0);
        String name = "healthy";
        for (FaultEvent fault : faults) {
            Sample faultStart = findSampleBefore(fault.startSecond());
            Sample faultEnd = findSampleBefore(fault.endSecond());
            phases.add(buildPhase(name, start, faultStart, keystrokesPerSecond));
            phases.add(buildPhase(fault.label(), faultStart, faultEnd, keystrokesPerSecond));
            start = faultEnd;
            name = "after the fault";
        }
        phases.add(buildPhase(name, start, samples.get(samples.size() - 1), keystrokesPerSecond));
        phases.removeIf(phase -> phase.endSecond() <= phase.startSecond());
        return phases;
    }

    private Sample findSampleBefore(double second) {
        return samples.stream()
                .filter(sample -> sample.second() <= second)
                .max(Comparator.comparingDouble(Sample::second))
                .orElse(samples.get(0));
    }

    private static Phase buildPhase(String name, Sample start, Sample end, double keystrokesPerSecond) {
        double seconds = end.second() - start.second();
        var coresByRole = new TreeMap<String, Double>();
        end.cpuSecondsByRole()
                .forEach((role, cpuSeconds) -> coresByRole.put(
                        role, (cpuSeconds - start.cpuSecondsByRole().getOrDefault(role, 0.0)) / seconds));
        return new Phase(
                name,
                start.second(),
                end.second(),
                coresByRole,
                buildTraffic(SiteRelay.SITE_LINK, start, end, keystrokesPerSecond),
                buildTraffic(SiteRelay.CLIENT_LINK, start, end, keystrokesPerSecond),
                computeIncrease(COORDINATOR_WRITES, start, end) / seconds,
                Math.round(computeIncrease("lattice_sequencer_node_evictions_total", start, end)),
                Math.round(computeIncrease("lattice_log_takeovers_total", start, end)));
    }

    private static Traffic buildTraffic(String link, Sample start, Sample end, double keystrokesPerSecond) {
        double seconds = end.second() - start.second();
        double packetCount = computeIncrease(buildRelayKey(SiteRelay.PACKETS_METRIC, link), start, end);
        return new Traffic(
                computeIncrease(buildRelayKey(SiteRelay.BYTES_METRIC, link), start, end) * 8 / 1e6 / seconds,
                packetCount / (keystrokesPerSecond * seconds),
                computeIncrease(buildRelayKey(SiteRelay.LAG_METRIC, link), start, end) * 1000 / packetCount,
                computeIncrease(buildRelayKey(SiteRelay.LATE_PACKETS_METRIC, link), start, end) / packetCount);
    }

    private static double computeIncrease(String counter, Sample start, Sample end) {
        return end.counters().getOrDefault(counter, 0.0) - start.counters().getOrDefault(counter, 0.0);
    }
}
