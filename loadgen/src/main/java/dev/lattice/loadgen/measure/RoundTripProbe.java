package dev.lattice.loadgen.measure;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Times TCP handshakes, which the kernels complete without the listening process: the network's own round trip. */
public final class RoundTripProbe {
    private static final int PROBES_PER_SECOND = 10;
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    private RoundTripProbe() {}

    /** Probes random ones of {@code addresses} until {@code stopSecond}. A failed handshake has infinite latency. */
    public static LatencyTimeline measureRoundTrips(List<InetSocketAddress> addresses, RunClock clock, int stopSecond)
            throws InterruptedException {
        var timeline = new LatencyTimeline();
        clock.sleepUntilSecond(addresses.isEmpty() ? stopSecond : 0);
        while (clock.getElapsedSeconds() < stopSecond) {
            InetSocketAddress address =
                    addresses.get(ThreadLocalRandom.current().nextInt(addresses.size()));
            long startNanos = clock.getElapsedNanos();
            try (var socket = new Socket()) {
                socket.connect(address, CONNECT_TIMEOUT_MILLIS);
                timeline.recordLatency(RunClock.convertToSecond(startNanos), clock.getElapsedNanos() - startNanos);
            } catch (IOException unreachable) {
                timeline.recordMissing(RunClock.convertToSecond(startNanos), 1);
            }
            clock.sleepUntilSecond(startNanos / 1e9 + 1.0 / PROBES_PER_SECOND);
        }
        return timeline;
    }
}
