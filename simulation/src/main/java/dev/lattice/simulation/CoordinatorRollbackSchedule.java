package dev.lattice.simulation;

import dev.lattice.simulation.cluster.RecoveryOperator;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Random faults during which the coordinators lose writes and reuse their versions. No sequencer loses data, and the
 * forced recoveries see every log, so no committed edit may be lost.
 */
final class CoordinatorRollbackSchedule {
    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(12);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    private static final List<Fault> FAULTS = List.of(
            Fault.SHARD_MOVE,
            Fault.SHARD_MOVE,
            Fault.SHARD_MOVE,
            Fault.SEQUENCER_KILL,
            Fault.SEQUENCER_STOP,
            Fault.SEQUENCER_RESTART,
            Fault.SEQUENCER_PAUSE,
            Fault.POWER_LOSS,
            Fault.STALLED_DISK,
            Fault.CLUSTER_SPLIT,
            Fault.PARTITION_FROM_PEERS,
            Fault.PARTITION_FROM_ONE_PEER,
            Fault.COORDINATOR_PARTITION);

    private CoordinatorRollbackSchedule() {}

    static void runSchedule(ClusterRun run) {
        ScheduleContext context = run.context;
        RandomGenerator random = context.getRandom();
        var operator = new RecoveryOperator(run.cluster);
        run.start();
        Runnable rollBack = run.cluster.takeCoordinatorSnapshot();
        for (int roundCount = random.nextInt(1, 4); roundCount > 0; roundCount--) {
            operator.setActive(false);
            for (int faultCount = random.nextInt(4, 16); faultCount > 0; faultCount--) {
                SequencerHost target = RandomFaultSchedule.waitForNextTarget(run);
                run.faults.injectFault(
                        context.pickElement(FAULTS), target, context.pickDuration(MAX_FAULT_DURATION, 6));
                if (random.nextInt(6) == 0) {
                    rollBack.run();
                } else if (random.nextInt(3) > 0) {
                    rollBack = run.cluster.takeCoordinatorSnapshot();
                }
            }
            run.faults.endFaults();
            operator.setActive(true);
            run.waitUntil("the forced recoveries", RECOVERY_TIMEOUT, operator::isFinished);
        }
        run.finish();
    }
}
