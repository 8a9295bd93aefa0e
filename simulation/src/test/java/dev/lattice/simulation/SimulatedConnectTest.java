package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A connect over a blocked route behaves as in {@code NettyNetwork}: one more SYN after 1 s, and a timeout after 1.5 s. */
class SimulatedConnectTest {
    private final Simulation simulation = new Simulation(1);

    @ParameterizedTest
    @CsvSource({"20, open at 1000 ms", "990, open at 1000 ms", "1010, closed at 1500 ms", "2000, closed at 1500 ms"})
    void connectSucceedsOnlyIfRouteIsUnblockedBeforeRetransmission(int blockedMillis, String expectedEvent) {
        var network = new SimulatedNetwork(simulation);
        var listener = new RecordingListener();
        network.acceptLinks(new SimulatedProcess(simulation, "server"), "port", link -> new RecordingListener());
        network.blockRoute("client", "server");

        network.connectLink(new SimulatedProcess(simulation, "client"), "server", "port", listener);
        simulation.runFor(Duration.ofMillis(blockedMillis));
        network.unblockRoute("client", "server");
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listener.events).containsExactly(expectedEvent);
    }

    private final class RecordingListener implements LinkListener {
        final List<String> events = new ArrayList<>();

        @Override
        public void onOpen(Link link) {
            recordEvent("open");
        }

        @Override
        public void onFrame(Link link, ByteReader frame) {
            recordEvent("frame");
        }

        @Override
        public void onClose(Link link) {
            recordEvent("closed");
        }

        private void recordEvent(String name) {
            events.add(name + " at " + TimeUnit.NANOSECONDS.toMillis(simulation.getNanoTime()) + " ms");
        }
    }
}
