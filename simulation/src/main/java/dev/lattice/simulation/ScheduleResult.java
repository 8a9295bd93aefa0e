package dev.lattice.simulation;

import dev.lattice.simulation.fault.Fault;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure the violation or the product's exception that ended the schedule, or null if it passed
 * @param pathCounts how often the schedule reached each counted path
 */
record ScheduleResult(
        long seed,
        @Nullable Throwable failure,
        long simulatedNanos,
        int fingerprint,
        SortedMap<String, Long> pathCounts) {
    /** From this seed on, a backend follows the change feed. Lower seeds keep the schedules that tests name. */
    static final long FIRST_BACKEND_SEED = 1_000_000_000;

    private static final int SEEDS_PER_SINGLE_FAULT_SCHEDULE = 4;
    private static final int SEEDS_PER_ROLLBACK_SCHEDULE = 16;
    private static final int COORDINATOR_ROLLBACK_REMAINDER = 7;

    /** Runs the schedule of {@code seed}. Every fourth seed is the next single fault, one in 16 each rolls back a sequencer or the coordinators, and the others are random faults. */
    static ScheduleResult runSeed(long seed) {
        var context = new ScheduleContext(seed);
        RandomGenerator random = context.getRandom();
        boolean singleFault = seed % SEEDS_PER_SINGLE_FAULT_SCHEDULE == 0;
        boolean rollback = seed % SEEDS_PER_ROLLBACK_SCHEDULE == SEEDS_PER_ROLLBACK_SCHEDULE - 1;
        List<Fault> faults = Fault.listTimeBoundedFaults();
        Fault fault = singleFault
                ? faults.get(Math.floorMod(seed / SEEDS_PER_SINGLE_FAULT_SCHEDULE, faults.size()))
                : Fault.NONE;
        Deployment deployment = Deployment.pickDeployment(random, fault);
        var run = new ClusterRun(
                context,
                singleFault || rollback
                        ? ScheduleSettings.pickRealisticSettings(random, deployment)
                        : ScheduleSettings.pickStressSettings(random, deployment));
        run.hasBackend = seed >= FIRST_BACKEND_SEED;
        Throwable failure = null;
        try {
            if (singleFault) {
                // Some faults outlast the 10 s within which the cluster must work around them.
                int maxMillis = fault == Fault.SEQUENCER_STALLS || fault == Fault.GATEWAY_STALLS ? 45_000 : 15_000;
                new SingleFaultSchedule(run, fault).runSchedule(Duration.ofMillis(random.nextInt(maxMillis)));
            } else if (rollback) {
                new RollbackSchedule(run).runSchedule();
            } else if (seed % SEEDS_PER_ROLLBACK_SCHEDULE == COORDINATOR_ROLLBACK_REMAINDER) {
                CoordinatorRollbackSchedule.runSchedule(run);
            } else {
                RandomFaultSchedule.runSchedule(run);
            }
        } catch (RuntimeException | AssertionError violation) {
            context.traceEvent("FAILED");
            failure = violation;
        }
        return new ScheduleResult(
                seed, failure, context.getNanoTime(), run.computeFingerprint(), context.getPathCounts());
    }
}
