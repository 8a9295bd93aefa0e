package dev.lattice.cli.admin;

import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.zookeeper.AdminException;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.coordination.zookeeper.EnsembleAdmin;
import dev.lattice.coordination.zookeeper.EnsembleAdmin.RecoveryPlan;
import dev.lattice.coordination.zookeeper.ShardRecoveryPlanner;
import dev.lattice.coordination.zookeeper.ShardRecoveryPlanner.Recovery;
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

    /** A shard is skipped in an observation during which one of its sequencers starts or reconnects. */
    private static final int MAX_OBSERVATION_COUNT = 3;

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

    @Option(
            names = "--lost-writes",
            description = "The coordinators have lost their latest writes, as after a resume from a snapshot. "
                    + "Continues each unserved shard from its newest log.")
    private boolean hasLostWrites;

    @Option(names = "--confirm", description = "Performs the recovery.")
    private boolean confirmed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean recoversShards = hasLostWrites || !lostSequencers.isEmpty();
        if (recoversShards != lostCoordinators.isEmpty()) {
            throw new IllegalArgumentException(
                    "Give either --lost-sequencers or --lost-coordinators. --lost-writes can replace or accompany the first. If both are lost, recover the coordinators first.");
        }
        Ensemble ensemble = clusterOptions.loadEnsemble();
        return recoversShards ? recoverShards(ensemble) : recoverCoordinators(ensemble);
    }

    private int recoverCoordinators(Ensemble ensemble) throws InterruptedException {
        try (var admin = new EnsembleAdmin(ensemble)) {
            if (admin.fetchReports().values().stream()
                            .anyMatch(report -> report.state().isServing())
                    && hasSuspendedShards(ensemble)) {
                System.out.println(
                        "The coordinators have a quorum, but shards still wait for the end of their recovery.");
                return checkConfirmation() ? resumeShards(ensemble) : 1;
            }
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
        return resumeShards(ensemble);
    }

    private static boolean hasSuspendedShards(Ensemble ensemble) {
        try (var admin = new ClusterAdmin(ensemble)) {
            return admin.readTable(MetadataTable.SHARDS).values().stream()
                    .anyMatch(stored -> stored.value().awaitsRecovery());
        }
    }

    /** Lets the shards be served again, each by the sequencers that hold its newest log. Returns the exit code. */
    private static int resumeShards(Ensemble ensemble) throws InterruptedException {
        System.out.println(
                "Comparing the shard records with the sequencers' logs. Repeat this command if it is interrupted.");
        // A sequencer that has not reconnected yet would count as down.
        Thread.sleep(NodeView.SILENCE_TIMEOUT.toMillis());
        try (var admin = new ClusterAdmin(ensemble)) {
            for (int count = 0; count < MAX_OBSERVATION_COUNT; count++) {
                writeRecoveries(admin, observeShards(admin).planRecoveries(List.of(), false));
                if (!hasSuspendedShards(ensemble)) {
                    System.out.println("The coordinators have a quorum. Now restart each sequencer in turn.");
                    return 0;
                }
            }
        }
        throw new AdminException(
                "The coordinators have a quorum, but some shards have moved away from sequencers that are down."
                        + " Start those and repeat this command, or name them with --lost-sequencers. Then restart each sequencer in turn");
    }

    private static ShardRecoveryPlanner observeShards(ClusterAdmin admin) throws InterruptedException {
        // The records are read first, so that a takeover during the observation makes the replacement fail.
        var records = admin.readTable(MetadataTable.SHARDS).values();
        var earlierStatuses = admin.readTable(MetadataTable.STATUSES);
        Thread.sleep(NodeView.SILENCE_TIMEOUT.toMillis());
        return new ShardRecoveryPlanner(records, earlierStatuses, admin.readTable(MetadataTable.STATUSES));
    }

    /** Replaces the records, so nothing remains that could act after this command. Returns the shards that failed. */
    private static List<Integer> writeRecoveries(ClusterAdmin admin, List<Recovery> recoveries) {
        var failedShards = new ArrayList<Integer>();
        for (Recovery recovery : recoveries) {
            int shard = recovery.record().shard();
            if (!admin.replaceRecord(
                    MetadataTable.SHARDS, Integer.toString(shard), recovery.expectedRecord(), recovery.record())) {
                failedShards.add(shard);
            }
        }
        return failedShards;
    }

    private int recoverShards(Ensemble ensemble) throws InterruptedException {
        try (var admin = new ClusterAdmin(ensemble)) {
            admin.readConfig();
            ShardRecoveryPlanner planner = observeShards(admin);
            if (planner.planRecoveries(lostSequencers, hasLostWrites).size()
                    < planner.listUnservedShards().size()) {
                // A failure or a start just before the command shows completely only in the second observation.
                planner = observeShards(admin);
            }
            List<Recovery> recoveries = planner.planRecoveries(lostSequencers, hasLostWrites);
            List<Integer> shards = recoveries.stream()
                    .map(recovery -> recovery.record().shard())
                    .toList();
            var otherShards = new ArrayList<>(planner.listUnservedShards());
            otherShards.removeAll(shards);
            if (!otherShards.isEmpty()) {
                System.out.println(
                        otherShards.size() + " unserved shards (" + ClusterStatus.formatShards(otherShards)
                                + ") stay so: they are being repaired, wait for other nodes, or have no replica left and need a backup.");
            }
            if (recoveries.isEmpty()) {
                throw new AdminException("No shard can be recovered by giving up on " + describeLosses());
            }
            System.out.println(shards.size() + " shards (" + ClusterStatus.formatShards(shards)
                    + ") will continue from their surviving replicas.");
            System.out.println(
                    "Saved edits that only " + describeLosses() + " held will be lost, and their numbers reused."
                            + " These are the last edits before the failure, or all edits since a survivor fell behind.");
            System.out.println("Clients of these shards will get generation_mismatch, and keep their text.");
            if (!checkConfirmation()) {
                return 1;
            }
            List<Integer> failedShards = writeRecoveries(admin, recoveries);
            if (!failedShards.isEmpty()) {
                throw new AdminException("The records of shards " + ClusterStatus.formatShards(failedShards)
                        + " have changed or cannot be written; repeat the command if they are still unserved");
            }
        }
        System.out.println("Recovery has started. Follow it with 'lattice admin status', then replace the lost nodes.");
        return 0;
    }

    private String describeLosses() {
        return hasLostWrites ? "the sequencers that are down" : lostSequencers.toString();
    }

    private boolean checkConfirmation() {
        if (!confirmed) {
            System.out.println("Nothing was changed. Repeat the command with --confirm to proceed.");
        }
        return confirmed;
    }
}
