package dev.lattice.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.NodeView.Liveness;
import dev.lattice.coordination.zookeeper.MemberAddress;
import dev.lattice.coordination.zookeeper.MemberReport;
import dev.lattice.protocol.cluster.NodeIntent.Action;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.protocol.cluster.ReplicationStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterReleasesTest {
    private static final NodeRelease OLD = NodeRelease.INITIAL;
    private static final NodeRelease NEW = NodeRelease.CURRENT;
    private static final List<MemberAddress> MEMBERS =
            List.of(new MemberAddress("first", 7000), new MemberAddress("second", 7000));

    @Test
    void namesEveryOlderOrSilentNodeOfEachRole() {
        List<String> obstacles = listObstacles(
                Map.of(MEMBERS.get(0), createReport(OLD)),
                createSequencer("a", Action.ACTIVE, Liveness.STABLE, OLD, Map.of()),
                createSequencer("b", Action.ACTIVE, Liveness.STABLE, NEW, Map.of("g", OLD, "h", NEW)),
                createSequencer("c", Action.ACTIVE, Liveness.SILENT, NEW, Map.of()));

        assertThat(obstacles)
                .containsExactly(
                        "coordinator second:7000 does not report its release",
                        "sequencer c does not report its release",
                        "coordinator first:7000 runs release 0.1.0, which supports level 1",
                        "sequencer a runs release 0.1.0, which supports level 1",
                        "gateway g runs release 0.1.0, which supports level 1");
    }

    @Test
    void ignoresRemovedSequencer() {
        assertThat(listObstacles(
                        Map.of(MEMBERS.get(0), createReport(NEW), MEMBERS.get(1), createReport(NEW)),
                        createSequencer("a", Action.ACTIVE, Liveness.STABLE, NEW, Map.of("g", NEW)),
                        createSequencer("b", Action.REMOVE, Liveness.SILENT, OLD, Map.of())))
                .isEmpty();
    }

    @Test
    void namesDrainedSequencerThatIsStopped() {
        assertThat(listObstacles(
                        Map.of(MEMBERS.get(0), createReport(NEW), MEMBERS.get(1), createReport(NEW)),
                        createSequencer("a", Action.DRAIN, Liveness.STABLE, NEW, Map.of()),
                        createSequencer("b", Action.DRAIN, Liveness.SILENT, OLD, Map.of())))
                .containsExactly("sequencer b does not report its release");
    }

    private static List<String> listObstacles(Map<MemberAddress, MemberReport> reports, NodeView... sequencers) {
        return ClusterReleases.collectReleases(
                        MEMBERS, reports, ClusterView.fromRecords(List.of(sequencers), Map.of(), Map.of()))
                .listObstacles(2);
    }

    private static MemberReport createReport(NodeRelease release) {
        return new MemberReport(MEMBERS, MemberReport.State.FOLLOWING, null, "", release, 1);
    }

    private static NodeView createSequencer(
            String nodeId, Action action, Liveness liveness, NodeRelease release, Map<String, NodeRelease> gateways) {
        var status = new NodeStatus(
                nodeId,
                1,
                0,
                false,
                true,
                List.of(),
                List.of(),
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                release,
                gateways,
                Map.of(),
                List.of(),
                ReplicationStatus.EMPTY);
        return new NodeView(new NodeRecord(nodeId, nodeId, nodeId, 1, -1), status, action, liveness);
    }
}
