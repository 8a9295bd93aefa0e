package dev.lattice.loadgen.floor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.LatencySummary;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.WorkloadBuilder;
import dev.lattice.runtime.netty.PortRange;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FloorTest {
    private static final int TYPIST_COUNT = 20;

    @Test
    void deliversEveryKeystrokeToEveryClientWithOneReplica() throws InterruptedException {
        Measurements measurements = runFloor(1);

        LatencySummary deliveries = measurements.getTimeline("hot").summarize(second -> true);
        assertThat(deliveries.count())
                .isPositive()
                .isEqualTo(measurements.getCount(Counter.KEYSTROKES) * (TYPIST_COUNT - 1));
        assertThat(deliveries.missingCount()).isZero();
    }

    @Test
    void countsDeliveriesAsInfiniteWithoutReplicas() throws InterruptedException {
        Measurements measurements = runFloor(2);

        LatencySummary deliveries = measurements.getTimeline("hot").summarize(second -> true);
        assertThat(deliveries.missingCount())
                .isPositive()
                .isEqualTo(measurements.getCount(Counter.KEYSTROKES) * (TYPIST_COUNT - 1));
        assertThat(deliveries.p50Millis()).isInfinite();
    }

    @Test
    void spreadsRoomOverItsCellAndThenOverAllCells() {
        var topology = new FloorTopology(listAddresses(1, 9), listAddresses(100, 12));
        long documentKey = 4;

        List<InetSocketAddress> gateways = IntStream.range(0, 300)
                .mapToObj(index -> topology.selectGateway(documentKey, index))
                .toList();

        assertThat(gateways.subList(0, 8)).containsOnly(gateways.get(0));
        assertThat(gateways.subList(0, 24))
                .hasSameElementsAs(topology.gateways().subList(4, 8));
        assertThat(gateways).hasSameElementsAs(topology.gateways());
    }

    /** Runs one room over two gateways, and stops that many of its replicas before typing starts. */
    private static Measurements runFloor(int stoppedReplicaCount) throws InterruptedException {
        var plan = new RunPlan(
                new WorkloadBuilder("hot-room")
                        .setField("warmupSeconds", "0")
                        .setField("durationSeconds", "1")
                        .setField("groups.0.name", "hot")
                        .setField("groups.0.typists", Integer.toString(TYPIST_COUNT))
                        .build(),
                1,
                "run",
                1);
        try (PortRange ports = PortRange.reserveRange()) {
            var topology =
                    new FloorTopology(listAddresses(ports.getBasePort(), 3), listAddresses(ports.getBasePort() + 3, 2));
            List<Relay> relays = Stream.generate(() -> new Relay(topology, Duration.ofMillis(2)))
                    .limit(5)
                    .toList();
            try (var generator = new FloorGenerator(plan, 0, topology, 2)) {
                IntStream.range(0, 2)
                        .forEach(index -> relays.get(3 + index)
                                .startGateway(topology.gateways().get(index), Duration.ofMillis(5)));
                IntStream.range(0, 3)
                        .forEach(index ->
                                relays.get(index).startOwner(topology.owners().get(index), index));
                generator.openClients();
                int ownerIndex = topology.selectOwnerIndex(FloorGenerator.computeDocumentKey(
                        plan.listDocumentShares(0).get(0)));
                IntStream.rangeClosed(1, stoppedReplicaCount)
                        .forEach(offset -> relays.get((ownerIndex + offset) % 3).close());
                return generator
                        .runWorkload(new RunClock(System.currentTimeMillis()))
                        .measurements();
            } finally {
                relays.forEach(Relay::close);
            }
        }
    }

    private static List<InetSocketAddress> listAddresses(int firstPort, int count) {
        return IntStream.range(firstPort, firstPort + count)
                .mapToObj(port -> new InetSocketAddress("127.0.0.1", port))
                .toList();
    }
}
