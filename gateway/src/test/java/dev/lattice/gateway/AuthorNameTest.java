package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.history.Author;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AuthorNameTest {
    private static final Author ALICE = new Author("alice", "Name of alice");

    @Test
    void sendsNameOncePerAttempt() {
        var cluster = new GatewayFixture();
        FakeConnection alice = cluster.openEditor("alice");

        alice.submitInsert(1, 1, "x");
        alice.submitInsert(2, 1, "y");
        alice.submitInsert(3, 2, "z");
        cluster.runMillis(50);

        assertThat(cluster.first.authors).containsExactly(ALICE, ALICE);
    }

    @Test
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

    @Test
    void sendsNameOfRenewedTokenWithNextEdit() {
        var fixture = new GatewayFixture(1, UserLimits.DEFAULT);
        FakeConnection alice = fixture.openEditor("alice");
        alice.submitInsert(1, 1, "x");
        fixture.runMillis(50);
        long expiresAtMillis = fixture.gatewayProcess.getWallClockMillis() + 60_000;
        var grant = new Grant("alice", "New name", GatewayFixture.DOCUMENT, Role.EDITOR, false, expiresAtMillis, 0, 0);

        alice.sendToGateway(new ClientMessage.RefreshToken(fixture.createToken(grant)));
        fixture.runMillis(50);
        alice.submitInsert(2, 1, "y");
        fixture.runMillis(50);

        assertThat(fixture.getStoredText()).contains("y");
        assertThat(fixture.first.authors).containsExactly(ALICE, new Author("alice", "New name"));
    }
}
