package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.zookeeper.MemberReport.Position;
import dev.lattice.coordination.zookeeper.MemberReport.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Operations on the coordinators themselves, through their control endpoints. */
public final class EnsembleAdmin implements AutoCloseable {
    /**
     * How a quorum would be forced.
     *
     * @param sources the members with data; the newest data among them becomes the cluster's
     * @param blankMembers the empty members that must vote to make up a majority
     */
    public record RecoveryPlan(
            List<MemberAddress> lostMembers, List<MemberAddress> sources, List<MemberAddress> blankMembers) {
        /** Returns whether the sources are a minority, which may lack acknowledged writes. */
        public boolean mayLoseWrites() {
            return !blankMembers.isEmpty();
        }
    }

    private final Ensemble ensemble;
    private final ControlClient controlClient;

    public EnsembleAdmin(Ensemble ensemble) {
        this.ensemble = ensemble;
        controlClient = new ControlClient(ensemble);
    }

    /** Returns the reports of the members that answer. */
    public Map<MemberAddress, MemberReport> fetchReports() {
        return controlClient.fetchReports(ensemble.members());
    }

    /** Checks that a quorum can be forced without {@code lostAddresses}, and changes nothing. */
    public RecoveryPlan planRecovery(List<String> lostAddresses) {
        List<MemberAddress> lostMembers =
                lostAddresses.stream().map(ensemble::getMember).toList();
        Map<MemberAddress, MemberReport> reports = fetchReports();
        Map<Long, List<MemberAddress>> membersByCluster = ColdStartPolicy.groupMembersByCluster(ensemble, reports);
        if (membersByCluster.size() > 1) {
            throw new AdminException("Cannot recover: " + ColdStartPolicy.describeClusters(membersByCluster));
        }
        var sources = new ArrayList<MemberAddress>();
        var emptyMembers = new ArrayList<MemberAddress>();
        for (MemberAddress member : ensemble.members()) {
            MemberReport report = reports.get(member);
            if (report != null && report.state().isServing()) {
                throw new AdminException("Coordinator " + member + " is part of a quorum, so no recovery is needed");
            }
            boolean hasData = report != null && report.hasHistory();
            if (hasData == lostMembers.contains(member)) {
                throw new AdminException(
                        hasData
                                ? "Coordinator " + member + " is running with data, so it is not lost"
                                : "Coordinator " + member
                                        + " is down or empty; start it with its data, or name it as lost");
            }
            if (hasData) {
                sources.add(member);
            } else if (report != null) {
                emptyMembers.add(member);
            }
        }
        if (sources.isEmpty()) {
            throw new AdminException("No coordinator has data; restore a backup into a new cluster");
        }
        int blankCount = Math.max(0, ensemble.getMajoritySize() - sources.size());
        if (emptyMembers.size() < blankCount) {
            throw new AdminException(
                    "A quorum needs %d running coordinators; start replacements for %s with empty disks"
                            .formatted(ensemble.getMajoritySize(), lostMembers));
        }
        return new RecoveryPlan(lostMembers, sources, emptyMembers.subList(0, blankCount));
    }

    /** Executes {@code plan}, and waits for the quorum. */
    public void forceRecovery(RecoveryPlan plan, Duration timeout) {
        // No quorum can form before the blank members are initialized, so an interrupted recovery serves nothing.
        if (plan.mayLoseWrites()) {
            plan.sources().forEach(controlClient::stopElection);
            controlClient.startNewGenerations(findNewestMember(plan.sources()));
        }
        plan.blankMembers().forEach(controlClient::initializeDisk);
        Stream.concat(plan.sources().stream(), plan.blankMembers().stream())
                .forEach(member -> controlClient.setLostMembers(member, plan.lostMembers()));
        var deadline = new Deadline(timeout);
        while (fetchReports().values().stream().noneMatch(report -> report.state() == State.LEADING)) {
            deadline.pauseOrFail("the coordinators elected no leader; see 'lattice admin status'");
        }
    }

    @Override
    public void close() {
        controlClient.close();
    }

    /**
     * Initializes the members' disks, unless any of them has history. That takes an answer from every member: the one
     * that is silent may hold the only copy of a cluster.
     */
    void initializeMembers(Deadline deadline) {
        while (true) {
            Map<MemberAddress, MemberReport> reports = fetchReports();
            if (reports.values().stream().anyMatch(MemberReport::hasHistory)) {
                return;
            }
            reports.forEach((member, report) -> {
                if (!Set.copyOf(report.members()).equals(Set.copyOf(ensemble.members()))) {
                    throw new AdminException("Coordinator %s was started with coordinators=%s, not %s"
                            .formatted(member, report.members(), ensemble.members()));
                }
            });
            List<MemberAddress> missingMembers = ensemble.members().stream()
                    .filter(member -> !reports.containsKey(member))
                    .toList();
            if (missingMembers.isEmpty()) {
                ensemble.members().forEach(controlClient::initializeDisk);
                return;
            }
            deadline.pauseOrFail("coordinators " + missingMembers + " do not answer; check addresses and credentials");
        }
    }

    private MemberAddress findNewestMember(List<MemberAddress> waitingMembers) {
        Map<MemberAddress, MemberReport> reports = controlClient.fetchReports(waitingMembers);
        var membersByPosition = new TreeMap<Position, MemberAddress>();
        for (MemberAddress member : waitingMembers) {
            MemberReport report = reports.get(member);
            if (report == null || report.position() == null) {
                throw new AdminException("Coordinator " + member + " is not waiting with data: report=" + report);
            }
            membersByPosition.put(report.position(), member);
        }
        return membersByPosition.lastEntry().getValue();
    }
}
