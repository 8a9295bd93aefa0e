package dev.lattice.loadgen.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Linux's counters of packets per network interface, and of the whole machine's CPU time in ticks of 10 ms. */
public record MachineCounters(Map<String, Packets> packetsByInterface, long busyTicks, long stolenTicks) {
    private static final double TICKS_PER_SECOND = 100;

    public record Packets(long sent, long received) {}

    public static MachineCounters readCounters() throws IOException {
        var packets = new TreeMap<String, Packets>();
        for (String line : Files.readAllLines(Path.of("/proc/net/dev"))) {
            String[] fields = line.strip().split("[: ]+", -1);
            if (line.contains(":")) {
                packets.put(fields[0], new Packets(Long.parseLong(fields[10]), Long.parseLong(fields[2])));
            }
        }
        // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
        long[] ticks = Arrays.stream(
                        Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1))
                .skip(1)
                .mapToLong(Long::parseLong)
                .toArray();
        return new MachineCounters(packets, ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6], ticks[7]);
    }

    public String formatRatesSince(MachineCounters start, double seconds) {
        var text = new StringBuilder("Packets/s sent and received:");
        packetsByInterface.forEach((name, end) -> {
            Packets first = start.packetsByInterface.getOrDefault(name, end);
            if (!end.equals(first)) {
                text.append(String.format(
                        Locale.ROOT,
                        " %s %.0f %.0f;",
                        name,
                        (end.sent - first.sent) / seconds,
                        (end.received - first.received) / seconds));
            }
        });
        return text
                + String.format(
                        Locale.ROOT,
                        " cores: %.2f busy, %.2f stolen",
                        (busyTicks - start.busyTicks) / TICKS_PER_SECOND / seconds,
                        (stolenTicks - start.stolenTicks) / TICKS_PER_SECOND / seconds);
    }
}
