package dev.lattice.cli.bench;

import dev.lattice.loadgen.measure.LatencySummary;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.MachineCounters;
import dev.lattice.loadgen.measure.RoundTripProbe;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.report.ReportFormatter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "probe",
        description = "Measures this Linux machine's packets and CPU use, and its bare round trip to others.")
final class ProbeCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "HOST:PORT",
            converter = AddressParser.class,
            description = "Listening ports, such as the monitoring ports of one role.")
    private List<InetSocketAddress> addresses = new ArrayList<>();

    @Option(names = "--duration", defaultValue = "30s", paramLabel = "DURATION", description = "How long to measure.")
    private Duration duration;

    @Override
    public Integer call() throws IOException, InterruptedException {
        MachineCounters start = MachineCounters.readCounters();
        var clock = new RunClock(System.currentTimeMillis());
        LatencyTimeline roundTrips = RoundTripProbe.measureRoundTrips(addresses, clock, (int) duration.toSeconds());
        System.out.print(MachineCounters.readCounters().formatRatesSince(start, clock.getElapsedSeconds()));
        LatencySummary summary = roundTrips.summarize(second -> true);
        System.out.printf(
                Locale.ROOT,
                "; %d bare round trips, p50 %s, p99 %s%n",
                summary.count(),
                ReportFormatter.formatFigure(summary.p50Millis(), "ms"),
                ReportFormatter.formatFigure(summary.p99Millis(), "ms"));
        return 0;
    }
}
