package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.protocol.history.Author;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AuthorNameTest {
    private static final Author ALICE = new Author("alice", "Name of alice");

    @Test
    @ExpectedToFail(
            value = "The name is a separate request, which a fault after the edit loses",
            withExceptions = AssertionError.class)
    void ownerHasNameOnceEditIsSaved() {
        for (long seed = 1; seed <= 20; seed++) {
            var fixture = new GatewayFixture(seed, UserLimits.DEFAULT);
            fixture.openEditor("alice").submitInsert(1, 1, "x");

            for (int step = 0; step < 1_000 && fixture.getStoredText().equals("hello\n"); step++) {
                fixture.simulation.runFor(Duration.ofNanos(10_000));
            }

            assertThat(fixture.getStoredText()).isEqualTo("xhello\n");
            assertThat(fixture.first.authors).containsExactly(ALICE);
        }
    }
}
