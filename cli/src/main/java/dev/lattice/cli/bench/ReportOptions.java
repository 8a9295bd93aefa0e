package dev.lattice.cli.bench;

import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.report.FaultEvent;
import dev.lattice.loadgen.report.Report;
import dev.lattice.loadgen.report.ReportFormatter;
import dev.lattice.loadgen.report.ResultMerger;
import dev.lattice.loadgen.report.ServerUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** Turns merged results into the printed report, the JSON report and the exit code. */
final class ReportOptions {
    private static final Pattern DECLARED_FAULT = Pattern.compile(
            "(failure|zone|slowness|stall|outage|overload|planned),(\\d+(?:\\.\\d+)?),(\\d+(?:\\.\\d+)?),(.+)");

    /** Smaller times count from the start of typing; no run lasts 30 years. */
    private static final double MIN_EPOCH_SECONDS = 1e9;

    @Option(
            names = "--json",
            paramLabel = "FILE",
            description = "Also writes the report as JSON, with a series per second.")
    private @Nullable Path jsonFile;

    @Option(
            names = "--declare-fault",
            paramLabel = "KIND,START,END,LABEL",
            converter = FaultParser.class,
            description =
                    "A fault that something else injected. KIND is failure, zone, slowness, stall, outage, overload or planned. "
                            + "Times are Unix seconds, or seconds since typing started. Repeatable.")
    private List<FaultEvent> declaredFaults = new ArrayList<>();

    @Option(
            names = "--ignore-timing",
            description = "Reports time bounds and generator lag without failing on them, for slow or shared machines.")
    private boolean ignoresTiming;

    /** Fails before a long run instead of after it. */
    void requireWritableFile() {
        Path directory = jsonFile == null ? null : jsonFile.toAbsolutePath().getParent();
        if (directory != null && !Files.isWritable(directory)) {
            throw new IllegalArgumentException(
                    "Cannot write --json=" + jsonFile + ": no writable directory " + directory);
        }
    }

    /** Returns the exit code. */
    int publishReport(ResultMerger merger, @Nullable ServerUsage serverUsage) throws IOException {
        return publishReport(merger, serverUsage, ReportFormatter::formatReport);
    }

    int publishReport(ResultMerger merger, @Nullable ServerUsage serverUsage, Function<Report, String> formatReport)
            throws IOException {
        for (FaultEvent fault : declaredFaults) {
            double offsetSeconds = fault.startSecond() < MIN_EPOCH_SECONDS ? 0 : merger.getStartEpochMillis() / 1000.0;
            merger.addFault(new FaultEvent(
                    fault.label(),
                    fault.kind(),
                    fault.startSecond() - offsetSeconds,
                    fault.endSecond() - offsetSeconds));
        }
        Report report = merger.buildReport(serverUsage, ignoresTiming);
        System.out.print(formatReport.apply(report));
        if (jsonFile != null) {
            BenchJson.MAPPER.writeValue(jsonFile.toFile(), report);
        }
        return switch (report.verdict()) {
            case PASSED -> 0;
            case FAILED -> 1;
            case INVALID -> 3;
        };
    }

    static final class FaultParser implements ITypeConverter<FaultEvent> {
        @Override
        public FaultEvent convert(String text) {
            Matcher matcher = DECLARED_FAULT.matcher(text);
            if (!matcher.matches()) {
                throw new IllegalArgumentException(
                        "expected KIND,START,END,LABEL, such as 'failure,20,28,pause the owner'");
            }
            return new FaultEvent(
                    matcher.group(4),
                    FaultEvent.Kind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
                    Double.parseDouble(matcher.group(2)),
                    Double.parseDouble(matcher.group(3)));
        }
    }
}
