package dev.lattice.loadgen.site;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The delay, the fault and the counters that all connections from one endpoint to another share. Thread-safe. */
final class LinkDirection {
    /** What a packet of 1,500 bytes carries. */
    private static final int SEGMENT_BYTES = 1448;

    private final String source;
    private final String destination;
    private final long delayNanos;
    private final LongAdder byteCount = new LongAdder();
    private final LongAdder packetCount = new LongAdder();
    private final LongAdder lateCount = new LongAdder();
    private final LongAdder lagNanos = new LongAdder();
    private volatile @Nullable LinkFault fault;

    LinkDirection(String source, String destination, long delayNanos) {
        this.source = source;
        this.destination = destination;
        this.delayNanos = delayNanos;
    }

    void selectFault(List<LinkFault> faults) {
        fault = faults.stream()
                .filter(candidate -> candidate.source().equals(source)
                        && candidate.destination().equals(destination))
                .findFirst()
                .orElse(null);
    }

    boolean isCut() {
        LinkFault currentFault = fault;
        return currentFault != null && currentFault.isCut();
    }

    long getDelayNanos() {
        LinkFault currentFault = fault;
        return delayNanos + (currentFault == null ? 0 : TimeUnit.MILLISECONDS.toNanos(currentFault.addedDelayMillis()));
    }

    /** @param chunkLagNanos how long after its due time the chunk was written */
    void recordChunk(int chunkBytes, long chunkLagNanos) {
        int chunkPackets = (chunkBytes + SEGMENT_BYTES - 1) / SEGMENT_BYTES;
        byteCount.add(chunkBytes);
        packetCount.add(chunkPackets);
        lagNanos.add(chunkLagNanos * chunkPackets);
        if (chunkLagNanos > TimeUnit.MILLISECONDS.toNanos(SiteRelay.MAX_LAG_MILLIS)) {
            lateCount.add(chunkPackets);
        }
    }

    /** Returns the counters in Prometheus's text format, or nothing for the tools' connections. */
    String formatMetrics() {
        List<String> endpoints = List.of(source, destination);
        if (endpoints.contains(SiteRelay.TOOLS)) {
            return "";
        }
        String labels = "{link=\"%s\",source=\"%s\",destination=\"%s\"} "
                .formatted(
                        endpoints.contains(LinkFault.CLIENTS) ? SiteRelay.CLIENT_LINK : SiteRelay.SITE_LINK,
                        source,
                        destination);
        return SiteRelay.BYTES_METRIC + labels + byteCount + "\n"
                + SiteRelay.PACKETS_METRIC + labels + packetCount + "\n"
                + SiteRelay.LATE_PACKETS_METRIC + labels + lateCount + "\n"
                + SiteRelay.LAG_METRIC + labels + lagNanos.sum() / 1e9 + "\n";
    }
}
