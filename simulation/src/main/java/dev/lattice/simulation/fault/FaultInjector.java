package dev.lattice.simulation.fault;

import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.cluster.SimulatedCluster;
import dev.lattice.simulation.workload.Workload;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Injects the faults that the {@link FailureModel} allows, and ends them. */
public final class FaultInjector {
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final ScheduleContext context;
    private final FailureModel failureModel;
    private final Set<ActiveFault> activeFaults = new LinkedHashSet<>();

    private record ActiveFault(Fault fault, FaultTarget target, Runnable endAction) {}

    public FaultInjector(SimulatedCluster cluster, Workload workload) {
        this.cluster = cluster;
        this.workload = workload;
        this.context = cluster.getContext();
        this.failureModel = new FailureModel(cluster);
    }

    /** Returns the recorded owner of a random document, or any sequencer if the owner was destroyed. */
    public SequencerHost pickOwner() {
        String documentId = Workload.getDocumentId(
                context.getRandom().nextInt(cluster.getSettings().documentCount()));
        return cluster.findSequencer(cluster.getRecord(documentId).owner()).orElseGet(this::pickSequencer);
    }

    public SequencerHost pickSequencer() {
        return context.pickElement(cluster.getSequencers());
    }

    /** Injects {@code fault} for {@code duration}, unless the failure model forbids it. Other targets are random. */
    public void injectFault(Fault fault, SequencerHost sequencer, Duration duration) {
        if (!failureModel.tryAdmitDamage(fault.damage, sequencer)) {
            return;
        }
        var target = new FaultTarget(
                cluster,
                sequencer,
                context.pickElement(cluster.getSequencers().stream()
                        .filter(host -> host != sequencer)
                        .toList()),
                context.pickElement(cluster.getGateways()),
                context.pickElement(workload.getEditors()),
                workload.getEditors());
        context.countPath("fault." + fault.getName());
        context.traceEvent("FAULT " + fault.getName() + " for " + duration.toMillis() + " ms: " + target);
        var activeFault = new ActiveFault(fault, target, fault.injection.apply(target));
        activeFaults.add(activeFault);
        context.getSimulation().schedule(duration.toNanos(), () -> endFault(activeFault));
    }

    public void endFaults() {
        List.copyOf(activeFaults).forEach(this::endFault);
    }

    private void endFault(ActiveFault activeFault) {
        if (activeFaults.remove(activeFault)) {
            context.traceEvent("END " + activeFault.fault().getName() + ": " + activeFault.target());
            activeFault.endAction().run();
        }
    }
}
