package dev.lattice.simulation;

import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Overlapping faults on a slow cluster with small limits. It checks safety throughout, and liveness once they end. */
final class RandomFaultSchedule {
    private static final Duration MAX_GAP = Duration.ofSeconds(5);
    private static final Duration MAX_TRANSITION_WAIT = Duration.ofSeconds(2);
    private static final Duration MAX_DELAY_AFTER_TRANSITION = Duration.ofMillis(50);
    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(12);

    /** The faults whose combinations threaten acknowledged edits. Half of the schedules use only these. */
    private static final List<Fault> REPLICA_FAULTS = List.of(
            Fault.SEQUENCER_KILL,
            Fault.SEQUENCER_RESTART,
            Fault.SEQUENCER_PAUSE,
            Fault.CLUSTER_SPLIT,
            Fault.POWER_LOSS,
            Fault.TOTAL_POWER_LOSS,
            Fault.EMPTY_DISK,
            Fault.OLD_DISK,
            Fault.CORRUPT_STORE,
            Fault.STALLED_DISK,
            Fault.PARTITION_FROM_PEERS,
            Fault.PARTITION_FROM_ONE_PEER,
            Fault.BLOCKED_SERVER_ROUTE,
            Fault.SHARD_MOVE);

    private RandomFaultSchedule() {}

    static void runSchedule(ClusterRun run) {
        ScheduleContext context = run.context;
        RandomGenerator random = context.getRandom();
        // Drawing from a few kinds makes their repetitions and combinations likelier than drawing from all would.
        List<Fault> candidates = random.nextBoolean() ? REPLICA_FAULTS : List.of(Fault.values());
        List<Fault> faults = Stream.generate(() -> context.pickElement(candidates))
                .limit(random.nextInt(3, 12))
                .toList();
        int faultCount = random.nextInt(6, 32);
        int creationIndex = random.nextInt(2 * faultCount);

        int raiseIndex = random.nextInt(2 * faultCount);
        int conversionIndex = random.nextInt(2 * faultCount);
        run.start();
        for (int index = 0; index < faultCount; index++) {
            SequencerHost target = waitForNextTarget(run);
            if (index == creationIndex) {
                run.workload.createContendedDocument();
            }
            if (index == raiseIndex) {
                run.cluster.raiseFeatureLevel();
            }
            if (index == conversionIndex) {
                run.cluster.convertToCells();
            }
            if (random.nextInt(3) == 0) {
                run.workload.startUnreliableUpload();
            }
            if (random.nextInt(4) == 0) {
                run.faults.pickSequencer().takeBackup();
            }
            run.faults.injectFault(context.pickElement(faults), target, context.pickDuration(MAX_FAULT_DURATION, 6));
        }
        run.runFor(context.pickDuration(MAX_GAP, 2));
        run.finish();
    }

    /** Half of the faults follow a step of the recovery from an earlier one, which random times would rarely hit. */
    static SequencerHost waitForNextTarget(ClusterRun run) {
        ScheduleContext context = run.context;
        RandomGenerator random = context.getRandom();
        if (random.nextBoolean()) {
            run.runFor(context.pickDuration(MAX_GAP, 7));
        } else {
            String nodeId = context.runUntilTransition(random.nextInt(1, 6), MAX_TRANSITION_WAIT);
            run.runFor(context.pickDuration(MAX_DELAY_AFTER_TRANSITION, 10));
            if (random.nextBoolean()) {
                return run.cluster.findSequencer(nodeId).orElseGet(run.faults::pickSequencer);
            }
        }
        return random.nextBoolean() ? run.faults.pickOwner() : run.faults.pickSequencer();
    }
}
