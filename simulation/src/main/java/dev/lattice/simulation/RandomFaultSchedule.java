package dev.lattice.simulation;

import dev.lattice.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Overlapping faults on a slow cluster with small limits. It checks safety throughout, and liveness once they end. */
final class RandomFaultSchedule {
    private static final Duration MAX_GAP = Duration.ofSeconds(5);
    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(12);

    /** The faults whose combinations threaten acknowledged edits. A third of the schedules use only these. */
    private static final List<Fault> REPLICA_FAULTS = List.of(
            Fault.SEQUENCER_KILL,
            Fault.SEQUENCER_PAUSE,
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
        List<Fault> candidates = random.nextInt(3) == 0 ? REPLICA_FAULTS : List.of(Fault.values());
        List<Fault> faults = Stream.generate(() -> context.pickElement(candidates))
                .limit(random.nextInt(3, 12))
                .toList();
        int faultCount = random.nextInt(6, 24);
        int creationIndex = random.nextInt(2 * faultCount);

        run.start();
        for (int index = 0; index < faultCount; index++) {
            // Short gaps end within the takeovers and restarts that earlier faults have caused.
            run.runFor(context.pickDuration(MAX_GAP, 7));
            if (index == creationIndex) {
                run.workload.createContendedDocument();
            }
            if (random.nextInt(4) == 0) {
                run.faults.pickSequencer().takeBackup();
            }
            run.faults.injectFault(
                    context.pickElement(faults),
                    random.nextBoolean() ? run.faults.pickOwner() : run.faults.pickSequencer(),
                    context.pickDuration(MAX_FAULT_DURATION, 6));
        }
        run.runFor(context.pickDuration(MAX_GAP, 2));
        run.finish();
    }
}
