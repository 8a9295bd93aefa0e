package dev.lattice.loadgen.generator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.loadgen.NodeProcess;
import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.measure.CostSample;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A Node.js process that runs clients on the run's clock, and samples their cost. Its reports are handled on one loop. */
abstract class ClientProcess {
    final GeneratorLoop loop;
    final String name;

    private final NodeProcess process;
    private final List<CostSample> samples = new ArrayList<>();

    /** @param name under which the cost is reported */
    ClientProcess(GeneratorLoop loop, String name, String source, List<String> arguments) throws IOException {
        this.loop = loop;
        this.name = name;
        process = new NodeProcess(
                source,
                arguments,
                loop.target.caFile(),
                report -> loop.execute(() -> dispatchReport(report)),
                exitCode -> loop.execute(() -> handleExit(exitCode)));
    }

    abstract int countClients();

    abstract void handleReport(String type, JsonNode report);

    final void sendCommand(Map<String, Object> command) {
        process.sendCommand(command);
    }

    /** Call it on the loop, once that has the clock. */
    void startClock(RunClock clock) {
        sendCommand(Map.of("type", "start", "epochMillis", clock.getStartEpochMillis()));
        Workload workload = loop.plan.workload();
        for (int second = workload.warmupSeconds();
                second <= workload.computeStopSecond();
                second += workload.computeIntervalSeconds()) {
            loop.scheduleAfter(
                    Math.max(0, TimeUnit.SECONDS.toNanos(second) - loop.getElapsedNanos()),
                    () -> sendCommand(Map.of("type", "sample")));
        }
    }

    /** Asks for the final reports, and returns at once. */
    final void requestClose() {
        sendCommand(Map.of("type", "close"));
    }

    /** Returns once all reports are queued on the loop. */
    final void waitUntilExited() {
        process.close();
    }

    final void addError(String description) {
        loop.violations.add(Check.CLIENT_ERRORS, "The " + name + " " + description);
    }

    private void dispatchReport(JsonNode report) {
        String type = report.required("type").asText();
        if (type.equals("sample")) {
            samples.add(new CostSample(
                    countClients(),
                    report.required("cpuMicros").asLong(),
                    report.required("entryCount").asLong(),
                    report.required("workCount").asLong(),
                    report.required("heapBytes").asLong()));
        } else {
            handleReport(type, report);
        }
    }

    private void handleExit(int exitCode) {
        loop.measurements.addCosts(name, samples);
        if (exitCode != 0) {
            addError("process ended with exitCode=" + exitCode);
        }
    }
}
