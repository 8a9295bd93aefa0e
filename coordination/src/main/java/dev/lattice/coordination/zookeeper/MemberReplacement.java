package dev.lattice.coordination.zookeeper;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds out that a lost member was replaced at a new address, which this member's own list does not have yet. */
final class MemberReplacement {
    private MemberReplacement() {}

    /**
     * Returns a peer's list if it differs from that of {@code ownReport} only in a member that does not answer, and its
     * replacement runs with that list and with data of this cluster.
     */
    static Optional<List<MemberAddress>> findNewMembers(ControlClient controlClient, MemberReport ownReport) {
        List<MemberAddress> members = ownReport.members();
        Map<MemberAddress, MemberReport> reports = controlClient.fetchReports(members);
        for (MemberReport peerReport : reports.values()) {
            List<MemberAddress> newMembers = peerReport.members();
            if (newMembers.size() != members.size()) {
                continue;
            }
            int[] changedIndexes = IntStream.range(0, members.size())
                    .filter(index -> !newMembers.get(index).equals(members.get(index)))
                    .toArray();
            if (changedIndexes.length == 1
                    && !reports.containsKey(members.get(changedIndexes[0]))
                    && controlClient.fetchReports(List.of(newMembers.get(changedIndexes[0]))).values().stream()
                            .anyMatch(report -> report.members().equals(newMembers)
                                    && report.clusterId() == ownReport.clusterId())) {
                return Optional.of(newMembers);
            }
        }
        return Optional.empty();
    }
}
