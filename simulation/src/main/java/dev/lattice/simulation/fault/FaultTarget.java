package dev.lattice.simulation.fault;

import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.cluster.SimulatedCluster;
import dev.lattice.simulation.workload.Editor;
import dev.lattice.testkit.SimulatedCoordinator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The machines that one fault may affect.
 *
 * @param peer a sequencer other than {@code sequencer}
 * @param editors all editors, of which {@code editor} is one
 */
public record FaultTarget(
        SimulatedCluster cluster,
        SequencerHost sequencer,
        SequencerHost peer,
        GatewayHost gateway,
        Editor editor,
        List<Editor> editors) {
    RandomGenerator getRandom() {
        return cluster.getContext().getRandom();
    }

    List<String> listSequencerNames() {
        return cluster.getSequencers().stream().map(Host::getName).toList();
    }

    List<String> listGatewayNames() {
        return cluster.getGateways().stream().map(Host::getName).toList();
    }

    List<String> listServerNames() {
        return Stream.of(listSequencerNames(), listGatewayNames(), List.of(SimulatedCoordinator.HOST))
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public String toString() {
        return "%s, peer %s, %s, %s"
                .formatted(sequencer.getName(), peer.getName(), gateway.getName(), editor.getName());
    }
}
