package dev.lattice.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client is its index. */
class DegradedMovesTest {
    private static final int CLIENT_COUNT = 6000;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = new SimulatedProcess(simulation, "gateway");
    private final Set<Integer> activeClients = new HashSet<>();
    private final List<Integer> movedClients = new ArrayList<>();
    private final DegradedMoves<Integer> moves = new DegradedMoves<>(
            process,
            IntStream.range(0, CLIENT_COUNT).boxed().toList(),
            client -> client != 0,
            activeClients::contains,
            movedClients::add);

    @Test
    void movesActiveClientsAtOnceAndIdleOnesDuringSecondMinute() {
        IntStream.range(5600, 6000).forEach(activeClients::add);

        moves.moveDueClients();
        simulation.runFor(Duration.ofMillis(1200));
        assertThat(movedClients).containsAll(activeClients);
        simulation.runFor(Duration.ofMillis(58_800));
        assertThat(movedClients).hasSize(activeClients.size() + 20);

        for (int second = 0; second < 59; second++) {
            int previousCount = movedClients.size();
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(movedClients.size() - previousCount).isLessThanOrEqualTo(110);
        }
        assertThat(movedClients).hasSize(CLIENT_COUNT - 1).doesNotHaveDuplicates();
    }

    @Test
    void movesIdleClientOnceItsDocumentIsEdited() {
        moves.moveDueClients();
        simulation.runFor(Duration.ofSeconds(5));

        activeClients.add(5999);
        simulation.runFor(Duration.ofMillis(110));

        assertThat(movedClients).contains(5999);
    }

    @Test
    void keepsItsRateOnStarvedEventLoop() {
        moves.moveDueClients();
        simulation.runFor(Duration.ofSeconds(61));
        movedClients.clear();
        for (int count = 0; count < 10; count++) {
            process.pause();
            simulation.runFor(Duration.ofMillis(900));
            process.resume();
            simulation.runFor(Duration.ofMillis(30));
        }

        assertThat(movedClients).hasSizeBetween(850, 1000);
    }

    @Test
    void movesNobodyAfterRecovery() {
        moves.moveDueClients();

        moves.cancelMoves();
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(movedClients).hasSize(20);
    }
}
