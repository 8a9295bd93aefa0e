package dev.lattice.cli.bench;

import dev.lattice.cli.JavaLauncher;
import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.report.ResultMerger;
import dev.lattice.loadgen.workload.RunPlan;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Generators in child processes, for more connections than one process may open. */
final class GeneratorProcesses implements Generators {
    private final RunPlan plan;
    private final List<String> sharedArguments;
    private final Path directory;
    private final List<Process> processes = new ArrayList<>();

    /** @param directory for the workload and the results */
    GeneratorProcesses(RunPlan plan, List<String> sharedArguments, Path directory) {
        this.plan = plan;
        this.sharedArguments = sharedArguments;
        this.directory = directory;
    }

    @Override
    public void openClients() throws IOException {
        Path workloadFile = directory.resolve("workload.json");
        BenchJson.MAPPER.writeValue(workloadFile.toFile(), plan.workload());
        for (int index = 0; index < plan.generatorCount(); index++) {
            var arguments = new ArrayList<>(List.of(
                    "bench",
                    "generate",
                    workloadFile.toString(),
                    "--scale=1",
                    "--index=" + index,
                    "--count=" + plan.generatorCount(),
                    "--seed=" + plan.seed(),
                    "--child-of-run=" + plan.runId(),
                    "--output=" + getResultFile(index)));
            arguments.addAll(sharedArguments);
            processes.add(new ProcessBuilder(JavaLauncher.createCommand(arguments))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start());
        }
        for (Process process : processes) {
            BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
            if (output.lines().noneMatch(GenerateCommand.READY_LINE::equals)) {
                throw new IllegalStateException(
                        "Generator " + processes.indexOf(process) + " exited before its clients were open");
            }
        }
    }

    @Override
    public ResultMerger runWorkload(RunClock clock) throws IOException, InterruptedException {
        for (Process process : processes) {
            try (Writer input = process.outputWriter(StandardCharsets.UTF_8)) {
                input.write(clock.getStartEpochMillis() + "\n");
            }
        }
        for (Process process : processes) {
            if (process.waitFor() != 0) {
                throw new IllegalStateException(
                        "Generator " + processes.indexOf(process) + " ended with exitCode=" + process.exitValue());
            }
        }
        return ResultMerger.readFiles(IntStream.range(0, processes.size())
                .mapToObj(this::getResultFile)
                .toList());
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
    }

    private Path getResultFile(int index) {
        return directory.resolve("generator-" + index + ".json.gz");
    }
}
