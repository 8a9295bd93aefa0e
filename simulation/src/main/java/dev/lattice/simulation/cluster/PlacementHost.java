package dev.lattice.simulation.cluster;

import dev.lattice.coordination.ClusterCreator;
import dev.lattice.coordination.placement.Placement;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.simulation.Deployment;
import dev.lattice.simulation.ScheduleSettings;
import dev.lattice.testkit.SimulatedProcess;
import java.time.Duration;

/** The elected coordinator's part outside ZooKeeper: it creates the cluster if that is needed, and runs placement. */
final class PlacementHost extends Host {
    private static final Duration CREATION_TIMEOUT = Duration.ofMinutes(1);

    PlacementHost(SimulatedCluster cluster) {
        super(cluster, "placement", "");
    }

    @Override
    void startProgram(SimulatedProcess process) {
        ScheduleSettings settings = cluster.getSettings();
        MetadataStore store = cluster.getCoordinator().attachProcess(process);
        Deployment deployment = settings.deployment();
        new ClusterCreator(
                        process,
                        store,
                        deployment.cellCount() * settings.sequencerCount(),
                        settings.shardCount(),
                        deployment.featureLevel())
                .createCluster(CREATION_TIMEOUT, result -> {
                    if (result.status() == ClusterCreator.Status.FAILED) {
                        throw new AssertionError("Cluster creation failed: " + result.detail());
                    }
                });
        new Placement(process, store, settings.placement(), cluster.getContext().getMetrics(), () -> true).start();
    }

    @Override
    void stopProgram(Runnable onStopped) {
        onStopped.run();
    }
}
