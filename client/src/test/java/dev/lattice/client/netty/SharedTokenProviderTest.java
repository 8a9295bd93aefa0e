package dev.lattice.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SharedTokenProviderTest {
    private final Simulation simulation = new Simulation(1);
    private final List<Consumer<@Nullable String>> calls = new ArrayList<>();
    private final List<String> tokens = new ArrayList<>();
    private final SharedTokenProvider provider =
            new SharedTokenProvider(new SimulatedProcess(simulation, "client"), calls::add);

    @Test
    void concurrentRequestsShareOneCallAndALaterRequestMakesAnother() {
        requestToken();
        requestToken();
        calls.get(0).accept("first");
        simulation.runFor(Duration.ofSeconds(60));
        requestToken();

        assertThat(tokens).containsExactly("first", "first");
        assertThat(calls).hasSize(2);
    }

    @Test
    void blockedCallsAreRepeatedAndTheFirstResultAnswers() {
        requestToken();
        simulation.runFor(Duration.ofSeconds(60));
        assertThat(calls).hasSize(3);

        calls.get(1).accept("second");
        calls.get(0).accept("first");

        assertThat(tokens).containsExactly("second");
    }

    private void requestToken() {
        provider.requestToken(token -> tokens.add(String.valueOf(token)));
    }
}
