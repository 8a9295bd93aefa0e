package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.zookeeper.MemberReport.Position;
import dev.lattice.coordination.zookeeper.MemberReport.State;
import dev.lattice.runtime.ClusterIdentity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides whether a waiting member may vote with its own disk, which may be old, when no quorum is serving.
 *
 * <p>Only a bare majority votes: the members that are already running, then the waiting members with the highest
 * positions. An election then needs every one of them, so it cannot miss the highest position. Members decide
 * independently and agree, because a member that starts counts for the lower ones both before and after it starts.
 *
 * <p>Positions of different clusters are not comparable. Only the members of the majority's cluster may then vote.
 */
final class ColdStartPolicy {
    private ColdStartPolicy() {}

    /** Returns the members that report a cluster, by its ID. */
    static Map<Long, List<MemberAddress>> groupMembersByCluster(
            Ensemble ensemble, Map<MemberAddress, MemberReport> reports) {
        Map<Long, List<MemberAddress>> membersByCluster = new TreeMap<>();
        for (MemberAddress member : ensemble.members()) {
            MemberReport report = reports.get(member);
            if (report != null && report.clusterId() != ClusterIdentity.UNKNOWN_ID) {
                membersByCluster
                        .computeIfAbsent(report.clusterId(), clusterId -> new ArrayList<>())
                        .add(member);
            }
        }
        return membersByCluster;
    }

    static String describeClusters(Map<Long, List<MemberAddress>> membersByCluster) {
        return "the coordinators have data of clusterIds=" + membersByCluster
                + "; restart those of the wrong cluster with empty directories";
    }

    /**
     * Returns why {@code self} must keep waiting, or nothing if it may start.
     *
     * @param reports of the members that answered, including {@code self}
     * @param lostMembers those that an operator declared lost, and that need not answer
     */
    static Optional<String> findBlocker(
            Ensemble ensemble,
            MemberAddress self,
            Map<MemberAddress, MemberReport> reports,
            Set<MemberAddress> lostMembers) {
        List<MemberAddress> missingMembers = ensemble.members().stream()
                .filter(member -> !reports.containsKey(member) && !lostMembers.contains(member))
                .toList();
        if (!missingMembers.isEmpty()) {
            return Optional.of("no quorum is serving, and coordinators " + missingMembers + " do not answer");
        }
        var candidates = new ArrayList<MemberAddress>();
        for (MemberAddress member : ensemble.members()) {
            MemberReport report = reports.get(member);
            if (report == null) {
                continue;
            }
            if (!report.members().equals(ensemble.members())) {
                return Optional.of("coordinator " + member + " has a different member list, " + report.members());
            }
            if (report.state() != State.WAITING && report.state() != State.ELECTING) {
                return Optional.of("coordinator " + member + " is " + report.state());
            }
            if (!report.hasEmptyDisk()) {
                candidates.add(member);
            }
        }
        Map<Long, List<MemberAddress>> membersByCluster = groupMembersByCluster(ensemble, reports);
        if (membersByCluster.size() > 1) {
            List<MemberAddress> foreignMembers = membersByCluster.values().stream()
                    .filter(members -> members.size() < ensemble.getMajoritySize())
                    .flatMap(List::stream)
                    .toList();
            candidates.removeAll(foreignMembers);
            // ZooKeeper's election would count the vote of a running one.
            if (foreignMembers.contains(self)
                    || candidates.size() < ensemble.getMajoritySize()
                    || foreignMembers.stream()
                            .anyMatch(member ->
                                    Objects.requireNonNull(reports.get(member)).state() != State.WAITING)) {
                return Optional.of(describeClusters(membersByCluster));
            }
        }
        if (candidates.size() < ensemble.getMajoritySize()) {
            return Optional.of(
                    reports.values().stream().anyMatch(MemberReport::hasHistory)
                            ? "only coordinators " + candidates + " have data; see 'lattice admin force-recover'"
                            : "the cluster does not exist; run 'lattice admin init'");
        }
        // A running member has no position, and sorts first. The sort is stable, so the member order breaks ties.
        candidates.sort(Comparator.comparing(
                member -> Objects.requireNonNull(reports.get(member)).position(),
                Comparator.nullsFirst(Comparator.<Position>reverseOrder())));
        List<MemberAddress> voters = candidates.subList(0, ensemble.getMajoritySize());
        return voters.contains(self)
                ? Optional.empty()
                : Optional.of("coordinators " + voters + " are electing a leader");
    }
}
