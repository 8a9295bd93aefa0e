package dev.lattice.cli.bench;

import dev.lattice.loadgen.report.ResultMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Merges the results of all generators of a run, and checks the promises.")
final class MergeCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "RESULT", description = "The files that `bench generate` wrote.")
    private List<Path> resultFiles;

    @Mixin
    private ReportOptions reportOptions;

    @Override
    public Integer call() throws IOException {
        return reportOptions.publishReport(ResultMerger.readFiles(resultFiles), null);
    }
}
