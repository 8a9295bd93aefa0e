package dev.lattice.simulation;

import dev.lattice.simulation.fault.Fault;
import dev.lattice.simulation.workload.Editor;
import java.time.Duration;
import java.util.List;

/** One fault on an owner of a healthy cluster. Besides safety, it bounds the delay of every edit at every editor. */
final class SingleFaultSchedule {
    private static final Duration STEADY_DELAY = Duration.ofMillis(200);
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

    private final ClusterRun run;
    private final Fault fault;
    private long faultStartNanos = Long.MAX_VALUE;
    private long steadyFromNanos = Long.MAX_VALUE;

    SingleFaultSchedule(ClusterRun run, Fault fault) {
        this.run = run;
        this.fault = fault;
    }

    /** Keeps the fault for {@code duration}. The same bound applies to its start and to its end. */
    void runSchedule(Duration duration) {
        run.start();
        runWithDelayChecks(Duration.ofMillis(run.context.getRandom().nextInt(1000, 4000)));
        int servedEpochCount = run.cluster.getCommitCheck().getServedEpochCount();

        List<String> gatewayNames = listEditorGateways();

        faultStartNanos = run.context.getNanoTime();
        steadyFromNanos = faultStartNanos
                + fault.getEvictionTime().orElse(duration.plus(RECOVERY_TIME)).toNanos();
        run.faults.injectFault(fault, run.faults.pickOwner(), duration);
        runWithDelayChecks(duration.plus(RECOVERY_TIME).plusSeconds(1));

        if ((fault == Fault.NONE || fault == Fault.CLOCK_STEP)
                && run.cluster.getCommitCheck().getServedEpochCount() != servedEpochCount
                && !run.context.getPathCounts().containsKey("lattice.coordination.plan.changes")) {
            throw new AssertionError("An owner changed without a fault or a planned move");
        }
        if (fault == Fault.NONE && !listEditorGateways().equals(gatewayNames)) {
            throw new AssertionError("A client changed its gateway without a fault");
        }
        run.finish();
    }

    private List<String> listEditorGateways() {
        return run.workload.getEditors().stream().map(Editor::getGatewayName).toList();
    }

    private void runWithDelayChecks(Duration duration) {
        for (long count = duration.dividedBy(CHECK_INTERVAL); count > 0; count--) {
            run.runFor(CHECK_INTERVAL);
            run.workload.getEditors().forEach(this::checkDelay);
        }
    }

    private void checkDelay(Editor editor) {
        long sinceNanos = editor.getOutstandingSinceNanos();
        long nowNanos = run.context.getNanoTime();
        Duration maxDelay =
                nowNanos > faultStartNanos && sinceNanos < steadyFromNanos ? fault.getMaxDelay() : STEADY_DELAY;
        if (nowNanos - sinceNanos > maxDelay.toNanos()) {
            throw new AssertionError("An edit was delayed for over %d ms with fault=%s: %s"
                    .formatted(maxDelay.toMillis(), fault.getName(), editor.describeState()));
        }
    }
}
