package dev.lattice.simulation.fault;

import dev.lattice.protocol.Limits;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.cluster.SimulatedCluster;
import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;

/** Faults of the network. Each method injects one, and returns the action that ends it. */
final class NetworkFaults {
    private static final int MAX_SPIKE_MILLIS = 600;

    private NetworkFaults() {}

    static Runnable isolateSequencer(FaultTarget target) {
        return partitionHost(target, target.sequencer().getName(), target.listServerNames());
    }

    static Runnable partitionSequencerFromPeers(FaultTarget target) {
        return partitionHost(target, target.sequencer().getName(), target.listSequencerNames());
    }

    static Runnable partitionSequencerFromOnePeer(FaultTarget target) {
        return partitionHost(
                target, target.sequencer().getName(), List.of(target.peer().getName()));
    }

    static Runnable partitionSequencerFromGateways(FaultTarget target) {
        return partitionHost(target, target.sequencer().getName(), target.listGatewayNames());
    }

    static Runnable partitionSequencerFromOneGateway(FaultTarget target) {
        return partitionHost(
                target, target.sequencer().getName(), List.of(target.gateway().getName()));
    }

    static Runnable partitionSequencerFromCoordinators(FaultTarget target) {
        return partitionHost(target, target.sequencer().getName(), List.of(SimulatedCoordinator.HOST));
    }

    static Runnable partitionGatewayFromSequencers(FaultTarget target) {
        return partitionHost(target, target.gateway().getName(), target.listSequencerNames());
    }

    /** Leaves one sequencer and one gateway on a side of their own, so that a deposed owner keeps getting requests. */
    static Runnable splitCluster(FaultTarget target) {
        List<String> minority =
                List.of(target.sequencer().getName(), target.gateway().getName());
        return partitionHosts(
                target,
                minority,
                target.listServerNames().stream()
                        .filter(host -> !minority.contains(host))
                        .toList());
    }

    static Runnable blockSequencerOutput(FaultTarget target) {
        return blockRoutes(target, List.of(target.sequencer().getName()), target.listServerNames());
    }

    static Runnable blockSequencerInput(FaultTarget target) {
        return blockRoutes(
                target, target.listServerNames(), List.of(target.sequencer().getName()));
    }

    /** Blocks one direction between two random servers. */
    static Runnable blockServerRoute(FaultTarget target) {
        ScheduleContext context = target.cluster().getContext();
        return blockOneDirection(target, target.sequencer().getName(), context.pickElement(target.listServerNames()));
    }

    static Runnable blockEditorRoute(FaultTarget target) {
        return blockOneDirection(
                target, target.editor().getName(), target.gateway().getName());
    }

    static Runnable isolateEditor(FaultTarget target) {
        return partitionHost(target, target.editor().getName(), target.listGatewayNames());
    }

    /** The editor also pastes enough to need parts, which it then uploads and downloads. */
    static Runnable limitEditorBandwidth(FaultTarget target) {
        SimulatedNetwork network = target.cluster().getNetwork();
        String host = target.editor().getName();
        network.limitBandwidth(
                host,
                16_000L << target.getRandom().nextInt(4),
                16_000L << target.getRandom().nextInt(4));
        target.editor().pasteText(target.getRandom().nextInt(Limits.PART_BYTES, 4 * Limits.PART_BYTES));
        return () -> network.removeBandwidthLimit(host);
    }

    /** Loses the frames in transit on some connections, which makes their senders repeat them on new ones. */
    static Runnable resetConnections(FaultTarget target) {
        String host = target.getRandom().nextBoolean()
                ? target.sequencer().getName()
                : target.gateway().getName();
        target.cluster().getNetwork().resetConnections(host, 0.7);
        return () -> {};
    }

    static Runnable delayNetwork(FaultTarget target) {
        SimulatedCluster cluster = target.cluster();
        cluster.setMaxNetworkDelay(Duration.ofMillis(target.getRandom().nextInt(1, MAX_SPIKE_MILLIS)));
        return () -> cluster.setMaxNetworkDelay(cluster.getSettings().maxNetworkDelay());
    }

    static Runnable stopCoordinators(FaultTarget target) {
        target.cluster().getCoordinator().setAvailable(false);
        return () -> target.cluster().getCoordinator().setAvailable(true);
    }

    private static Runnable partitionHost(FaultTarget target, String host, List<String> otherHosts) {
        return partitionHosts(target, List.of(host), otherHosts);
    }

    static Runnable partitionHosts(FaultTarget target, List<String> hosts, List<String> otherHosts) {
        Runnable unblockOutput = blockRoutes(target, hosts, otherHosts);
        Runnable unblockInput = blockRoutes(target, otherHosts, hosts);
        return () -> {
            unblockOutput.run();
            unblockInput.run();
        };
    }

    private static Runnable blockOneDirection(FaultTarget target, String firstHost, String secondHost) {
        return target.getRandom().nextBoolean()
                ? blockRoutes(target, List.of(firstHost), List.of(secondHost))
                : blockRoutes(target, List.of(secondHost), List.of(firstHost));
    }

    private static Runnable blockRoutes(FaultTarget target, List<String> sourceHosts, List<String> targetHosts) {
        SimulatedNetwork network = target.cluster().getNetwork();
        sourceHosts.forEach(source -> targetHosts.forEach(host -> network.blockRoute(source, host)));
        return () -> sourceHosts.forEach(source -> targetHosts.forEach(host -> network.unblockRoute(source, host)));
    }
}
