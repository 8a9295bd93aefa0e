package dev.lattice.cli.admin;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.zookeeper.AdminException;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.coordination.zookeeper.EnsembleAdmin;
import dev.lattice.coordination.zookeeper.EnsembleAdmin.RecoveryPlan;
import dev.lattice.protocol.cluster.ForcedRecovery;
import dev.lattice.protocol.cluster.MetadataTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "force-recover",
        description = "Stops waiting for nodes whose data is gone for good. This can lose saved edits. "
                + "Without --confirm it only says what is at risk.")
final class ForceRecoverCommand implements Callable<Integer> {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

    @Mixin
    private ClusterOptions clusterOptions;

    @Option(
            names = "--lost-sequencers",
            split = ",",
            paramLabel = "NODE_ID",
            description = "The sequencers whose data is gone.")
    private List<String> lostSequencers = new ArrayList<>();

    @Option(
            names = "--lost-coordinators",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The coordinators whose data is gone.")
    private List<String> lostCoordinators = new ArrayList<>();

    @Option(names = "--confirm", description = "Performs the recovery.")
    private boolean confirmed;

    /** Returns the unserved shards that have replicas both on {@code lostNodes} and on another, running node. */
    static List<ForcedRecovery> planShardRecoveries(ClusterView cluster, List<String> lostNodes) {
        for (String nodeId : lostNodes) {
            if (cluster.getNode(nodeId).isLive()
                    && cluster.shards().stream()
                            .anyMatch(shard ->
                                    !shard.served() && shard.healthyReplicas().contains(nodeId))) {
                throw new AdminException(
                        "Sequencer " + nodeId + " is running with verified replicas, so it is not lost");
            }
        }
        return cluster.shards().stream()
                .filter(shard -> !shard.served() && lostNodes.stream().anyMatch(shard::hasMember))
                .filter(shard -> shard.record().replicas().stream()
                        .anyMatch(nodeId -> !lostNodes.contains(nodeId)
                                && cluster.getNode(nodeId).isLive()))
                .map(shard -> new ForcedRecovery(
                        shard.getShard(),
                        shard.record().epoch(),
                        lostNodes.stream().filter(shard::hasMember).toList()))
                .toList();
    }

    @Override
    public Integer call() throws IOException {
        if (lostSequencers.isEmpty() == lostCoordinators.isEmpty()) {
            throw new IllegalArgumentException(
                    "Give either --lost-sequencers or --lost-coordinators. If both are lost, recover the coordinators first.");
        }
        Ensemble ensemble = clusterOptions.loadEnsemble();
        return lostSequencers.isEmpty() ? recoverCoordinators(ensemble) : recoverShards(ensemble);
    }

    private int recoverCoordinators(Ensemble ensemble) {
        try (var admin = new EnsembleAdmin(ensemble)) {
            RecoveryPlan plan = admin.planRecovery(lostCoordinators);
            System.out.println("The coordinators will continue from the newest data of " + plan.sources() + ".");
            System.out.println(
                    plan.mayLoseWrites()
                            ? "These are a minority, so they may lack the latest changes. In that case:"
                            : "Nothing is lost, unless one of these disks was restored from an old copy. In that case:");
            System.out.println(
                    "A revocation or a replica move may be undone, and edits saved since that move may be lost.");
            if (plan.mayLoseWrites()) {
                System.out.println("Clients of every document will get generation_mismatch, and keep their text.");
            }
            if (!checkConfirmation()) {
                return 1;
            }
            admin.forceRecovery(plan, RECOVERY_TIMEOUT);
        }
        System.out.println("The coordinators have a quorum. Now restart each sequencer in turn.");
        return 0;
    }

    private int recoverShards(Ensemble ensemble) {
        try (var admin = new ClusterAdmin(ensemble)) {
            ClusterView cluster = admin.observeCluster();
            List<ForcedRecovery> recoveries = planShardRecoveries(cluster, lostSequencers);
            List<Integer> shards =
                    recoveries.stream().map(ForcedRecovery::shard).toList();
            List<Integer> otherShards =
                    cluster.findShards(shard -> !shard.served() && !shards.contains(shard.getShard()));
            if (!otherShards.isEmpty()) {
                System.out.println(otherShards.size() + " unserved shards (" + ClusterStatus.formatShards(otherShards)
                        + ") stay so: they wait for other nodes, or have no replica left and need a backup.");
            }
            if (recoveries.isEmpty()) {
                throw new AdminException("No shard can be recovered by giving up on " + lostSequencers);
            }
            System.out.println(shards.size() + " shards (" + ClusterStatus.formatShards(shards)
                    + ") will continue from their surviving replicas.");
            System.out.println(
                    "Saved edits that only " + lostSequencers + " held will be lost, and their numbers reused."
                            + " These are the last edits before the failure, or all edits since a survivor fell behind.");
            System.out.println("Clients of these shards will get generation_mismatch, and keep their text.");
            if (!checkConfirmation()) {
                return 1;
            }
            recoveries.forEach(recovery ->
                    admin.putRecord(MetadataTable.RECOVERIES, Integer.toString(recovery.shard()), recovery));
        }
        System.out.println("Recovery has started. Follow it with 'lattice admin status', then replace the lost nodes.");
        return 0;
    }

    private boolean checkConfirmation() {
        if (!confirmed) {
            System.out.println("Nothing was changed. Repeat the command with --confirm to proceed.");
        }
        return confirmed;
    }
}
