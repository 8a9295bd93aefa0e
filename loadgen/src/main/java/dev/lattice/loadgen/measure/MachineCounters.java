package dev.lattice.loadgen.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Linux's counters of TCP segments and CPU time for the whole machine. CPU time is in ticks of 10 ms. */
public record MachineCounters(
        long sentSegments, long receivedSegments, long retransmittedSegments, long busyTicks, long stolenTicks) {
    private static final double TICKS_PER_SECOND = 100;

    public static MachineCounters readCounters() throws IOException {
        List<List<String>> tcp = Files.readAllLines(Path.of("/proc/net/snmp")).stream()
                .filter(line -> line.startsWith("Tcp:"))
                .map(line -> List.of(line.split(" ", -1)))
                .toList();
        // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
        long[] ticks = Arrays.stream(
                        Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1))
                .skip(1)
                .mapToLong(Long::parseLong)
                .toArray();
        return new MachineCounters(
                getColumn(tcp, "OutSegs"),
                getColumn(tcp, "InSegs"),
                getColumn(tcp, "RetransSegs"),
                ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6],
                ticks[7]);
    }

    public String formatRatesSince(MachineCounters start, double seconds) {
        return String.format(
                Locale.ROOT,
                "TCP segments/s: %.0f sent, %.0f received, %.0f retransmitted; cores: %.2f busy, %.2f stolen",
                (sentSegments - start.sentSegments) / seconds,
                (receivedSegments - start.receivedSegments) / seconds,
                (retransmittedSegments - start.retransmittedSegments) / seconds,
                (busyTicks - start.busyTicks) / TICKS_PER_SECOND / seconds,
                (stolenTicks - start.stolenTicks) / TICKS_PER_SECOND / seconds);
    }

    private static long getColumn(List<List<String>> table, String name) {
        return Long.parseLong(table.get(1).get(table.get(0).indexOf(name)));
    }
}
