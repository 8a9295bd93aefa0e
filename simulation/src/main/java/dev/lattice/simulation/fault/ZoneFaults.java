package dev.lattice.simulation.fault;

import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.workload.Editor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Faults of a whole zone: the target's sequencer, one sequencer of each other cell, and the gateways in the zone of the
 * target's gateway. Each method injects one, and returns the action that ends it.
 */
final class ZoneFaults {
    private ZoneFaults() {}

    /** The zone's nodes keep running and reach each other, but nothing else. */
    static Runnable isolateZone(FaultTarget target) {
        return partitionZone(
                target, target.editors().stream().map(Editor::getName).toList());
    }

    /** The zone's gateways still complete their clients' handshakes. */
    static Runnable partitionZoneFromServers(FaultTarget target) {
        return partitionZone(target, List.of());
    }

    private static Runnable partitionZone(FaultTarget target, List<String> editorNames) {
        Map<String, String> sequencersByCell = new LinkedHashMap<>();
        sequencersByCell.put(target.sequencer().getCell(), target.sequencer().getName());
        target.cluster().getSequencers().forEach(host -> sequencersByCell.putIfAbsent(host.getCell(), host.getName()));
        var zoneHosts = new ArrayList<>(sequencersByCell.values());
        target.cluster().getGateways().stream()
                .filter(gateway -> gateway.getZone().equals(target.gateway().getZone()))
                .map(Host::getName)
                .forEach(zoneHosts::add);
        var otherHosts = new ArrayList<>(target.listServerNames());
        otherHosts.removeAll(zoneHosts);
        otherHosts.addAll(editorNames);
        return NetworkFaults.partitionHosts(target, zoneHosts, otherHosts);
    }
}
