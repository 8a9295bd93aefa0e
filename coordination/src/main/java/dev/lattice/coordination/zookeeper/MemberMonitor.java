package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.health.LatencyMeter;
import dev.lattice.runtime.health.OutlierDetector;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Times the reports of all members, to find one that is slow. ZooKeeper keeps any member that answers within 1.4 s, but a
 * commit that one replica lacks waits for the leader, and for the member that holds the owner's session.
 */
final class MemberMonitor {
    /** Shorter than the 1.4 s after which a leader that receives nothing ends its term. */
    private static final long MAX_REPORT_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class Probe {
        final LatencyMeter meter = new LatencyMeter();
        boolean pending;
        long finishNanos;

        /** Null if the latest request has failed. */
        @Nullable
        MemberReport report;
    }

    private final MemberAddress self;
    private final Function<MemberAddress, CompletableFuture<Optional<MemberReport>>> requestReport;
    private final LongSupplier getNanoTime;
    private final OutlierDetector detector = new OutlierDetector();
    private final Map<MemberAddress, Probe> probes = new HashMap<>();
    private List<MemberAddress> slowMembers = List.of();

    MemberMonitor(
            MemberAddress self,
            Function<MemberAddress, CompletableFuture<Optional<MemberReport>>> requestReport,
            LongSupplier getNanoTime) {
        this.self = self;
        this.requestReport = requestReport;
        this.getNanoTime = getNanoTime;
    }

    /** Call every {@link OutlierDetector#SAMPLE_INTERVAL_NANOS}. This member is probed too, so its own stalls blame no other. */
    synchronized void sampleMembers(List<MemberAddress> members) {
        long nowNanos = getNanoTime.getAsLong();
        probes.keySet().retainAll(members);
        var latencyNanosByMember = new HashMap<String, Long>();
        for (MemberAddress member : members) {
            Probe probe = probes.computeIfAbsent(member, unused -> new Probe());
            latencyNanosByMember.put(
                    member.toString(),
                    probe.report == null ? OutlierDetector.SILENT : probe.meter.getLatencyNanos(nowNanos));
            if (!probe.pending) {
                probe.pending = true;
                probe.meter.recordProbe(nowNanos);
                requestReport.apply(member).thenAccept(report -> finishProbe(probe, report));
            }
        }
        slowMembers = detector.updateOutliers(nowNanos, latencyNanosByMember, List.of()).keySet().stream()
                .map(MemberAddress::parse)
                .toList();
    }

    synchronized List<MemberAddress> listSlowMembers() {
        return slowMembers;
    }

    /** Returns whether this member and those that have answered it recently are a majority. */
    synchronized boolean isMajorityReachable() {
        long nowNanos = getNanoTime.getAsLong();
        long reachableCount = probes.entrySet().stream()
                .filter(entry -> entry.getKey().equals(self)
                        || (entry.getValue().report != null
                                && nowNanos - entry.getValue().finishNanos < MAX_REPORT_AGE_NANOS))
                .count();
        return 2 * reachableCount > probes.size();
    }

    synchronized boolean isDegraded() {
        return isSlowForMajority() || isAtEndOfSlowLink();
    }

    /**
     * Returns whether this member and another find each other slow, while a third has no slow link. Both ends then leave
     * the clients and the leadership to that one, since no client's write should cross the link.
     */
    private boolean isAtEndOfSlowLink() {
        Map<MemberAddress, List<MemberAddress>> slowMembersByMember = new HashMap<>();
        probes.forEach((member, probe) -> {
            if (probe.report != null && probe.report.state().isServing()) {
                slowMembersByMember.put(member, probe.report.slowMembers());
            }
        });
        Set<MemberAddress> reportedMembers = new HashSet<>(slowMembers);
        slowMembersByMember.values().forEach(reportedMembers::addAll);
        return slowMembers.stream()
                        .anyMatch(member -> !member.equals(self)
                                && slowMembersByMember
                                        .getOrDefault(member, List.of())
                                        .contains(self))
                && slowMembersByMember.entrySet().stream()
                        .anyMatch(entry -> entry.getValue().isEmpty() && !reportedMembers.contains(entry.getKey()));
    }

    /** Returns whether a serving majority agrees on the slow members, which include this one and none of that majority. */
    private boolean isSlowForMajority() {
        Map<Set<MemberAddress>, Integer> voteCounts = new HashMap<>();
        probes.forEach((member, probe) -> {
            MemberReport report = probe.report;
            if (report != null
                    && report.state().isServing()
                    && report.slowMembers().contains(self)
                    && !report.slowMembers().contains(member)) {
                voteCounts.merge(Set.copyOf(report.slowMembers()), 1, Integer::sum);
            }
        });
        return voteCounts.values().stream().anyMatch(voteCount -> 2 * voteCount > probes.size());
    }

    private synchronized void finishProbe(Probe probe, Optional<MemberReport> report) {
        probe.finishNanos = getNanoTime.getAsLong();
        probe.meter.recordReply(probe.finishNanos);
        probe.pending = false;
        probe.report = report.orElse(null);
    }
}
