package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.zookeeper.MemberReport.Position;
import dev.lattice.coordination.zookeeper.MemberReport.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether a waiting member may vote with its own disk, which may be old, when no quorum is serving.
 *
 * <p>Only a bare majority votes: the members that are already running, then the waiting members with the highest
 * positions. An election then needs every one of them, so it cannot miss the highest position. Members decide
 * independently and agree, because a member that starts counts for the lower ones both before and after it starts.
 */
final class ColdStartPolicy {
    private ColdStartPolicy() {}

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
