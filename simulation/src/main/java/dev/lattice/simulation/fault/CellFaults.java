package dev.lattice.simulation.fault;

import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.cluster.SimulatedCluster;
import dev.lattice.simulation.workload.Editor;
import java.util.List;
import java.util.stream.Stream;

/** Changes and faults of the cell of a target's sequencer. Each method injects one, and returns the action that ends it. */
final class CellFaults {
    /** Bounds the cost of a schedule. */
    private static final int MAX_SEQUENCER_COUNT = 10;

    private CellFaults() {}

    static Runnable convertCluster(FaultTarget target) {
        target.cluster().convertToCells();
        return () -> {};
    }

    static Runnable addCell(FaultTarget target) {
        if (target.cluster().getSequencers().size() <= MAX_SEQUENCER_COUNT) {
            target.cluster().addCell(SimulatedCluster.REPLICA_COUNT);
        }
        return () -> {};
    }

    /** Drains the cell's sequencers, unless too few would remain. Its gateways keep running. */
    static Runnable removeCell(FaultTarget target) {
        List<SequencerHost> sequencers = target.cluster().listActiveSequencers();
        List<SequencerHost> members = selectMembers(target, sequencers);
        if (sequencers.size() - members.size() >= SimulatedCluster.REPLICA_COUNT) {
            members.forEach(target.cluster()::drainSequencer);
        }
        return () -> {};
    }

    static Runnable killGateways(FaultTarget target) {
        List<? extends Host> gateways = selectMembers(target, target.cluster().getGateways());
        gateways.forEach(Host::kill);
        return () -> gateways.forEach(Host::start);
    }

    /** The machines vanish without closing their connections. */
    static Runnable cutGatewayPower(FaultTarget target) {
        Runnable reconnect = NetworkFaults.partitionHosts(
                target,
                listGatewayNames(target),
                Stream.concat(
                                target.listSequencerNames().stream(),
                                target.editors().stream().map(Editor::getName))
                        .toList());
        Runnable startGateways = killGateways(target);
        return () -> {
            reconnect.run();
            startGateways.run();
        };
    }

    static Runnable partitionGatewaysFromSequencers(FaultTarget target) {
        return NetworkFaults.partitionHosts(target, listGatewayNames(target), target.listSequencerNames());
    }

    private static List<String> listGatewayNames(FaultTarget target) {
        return selectMembers(target, target.cluster().getGateways()).stream()
                .map(Host::getName)
                .toList();
    }

    private static <T extends Host> List<T> selectMembers(FaultTarget target, List<T> hosts) {
        return hosts.stream()
                .filter(host -> host.getCell().equals(target.sequencer().getCell()))
                .toList();
    }
}
