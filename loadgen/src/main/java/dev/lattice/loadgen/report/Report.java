package dev.lattice.loadgen.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.LatencySummary;
import dev.lattice.loadgen.workload.NetworkSpec;
import dev.lattice.loadgen.workload.RunPlan;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a run; its JSON form is the {@code --json} file. Seconds count from the start of typing.
 *
 * @param invalidReasons why the load generators did not apply the workload faithfully; empty for a valid run
 * @param classes keystroke-to-screen latency of each group of documents
 * @param classesWithWarmup the same from the first keystroke on; promise 5 applies to both
 * @param operations the latency of saves, opens, resumes and the generators' own tasks
 * @param leftOut the deliveries to which promise 5 was not applied
 * @param clientCosts for the browser and each SDK build, the intervals of the measured period
 * @param convergenceMillis from the end of typing until the last copy was current
 * @param disconnectCauses the number of lost connections by phase and cause
 */
public record Report(
        Verdict verdict,
        RunPlan plan,
        long startEpochMillis,
        List<String> invalidReasons,
        Violations violations,
        List<Latency> classes,
        Map<String, LatencySummary> classesWithWarmup,
        List<Latency> operations,
        List<LeftOut> leftOut,
        List<FaultImpact> faults,
        Map<String, List<ClientCost>> clientCosts,
        List<TargetResult> targets,
        long convergenceMillis,
        Map<Counter, Long> counts,
        Map<String, Long> disconnectCauses,
        double generatorCores,
        double busiestGeneratorThreadShare,
        @Nullable Server server,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Sites sites) {
    public enum Verdict {
        PASSED,
        /** A check failed. */
        FAILED,
        /** Nothing was lost or wrong, but the times do not describe the server. */
        INVALID
    }

    /**
     * @param worstInterval of the 10 s intervals in steady state, the one with the highest p99
     * @param longestPauseMillis the highest latency in the measured period, faults included
     * @param seconds one summary for each second since typing started
     */
    public record Latency(
            String name,
            LatencySummary steadyState,
            LatencySummary worstInterval,
            double longestPauseMillis,
            List<LatencySummary> seconds) {}

    public record LeftOut(String name, String reason, LatencySummary latency) {}

    /** @param longestPauseMillis the longest time from a keystroke to its acknowledgement or to another screen */
    public record FaultImpact(FaultEvent fault, double longestPauseMillis, Map<String, LatencySummary> classes) {}

    /** @param p99Millis from a keystroke to these clients' screens, in the worst class */
    public record ClientCost(
            int startSecond,
            int clientCount,
            double cpuMicrosPerEntry,
            double workPerEntry,
            double heapKibPerClient,
            double p99Millis) {}

    /** @param minLatencyMillis the shortest time from any keystroke to another screen or to its acknowledgement */
    public record Sites(NetworkSpec network, double minLatencyMillis, List<SiteUsage.Phase> phases) {}

    public record Server(double cores, double cpuMicrosPerDelivery, double cpuMicrosPerKeystroke, ServerUsage usage) {}
}
