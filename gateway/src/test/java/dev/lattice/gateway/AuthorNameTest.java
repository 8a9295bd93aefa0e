package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.GatewayIdentity;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthorNameTest {
    private static final Author ALICE = new Author("alice", "Name of alice");

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 1", "4, 2"})
    void sendsNameOncePerAttemptOrAtLevel3OncePerConnection(int featureLevel, int expectedCount) {
        var cluster = new GatewayFixture(1, UserLimits.DEFAULT, new GatewayIdentity("gateway"), featureLevel);
        FakeConnection alice = cluster.openEditor("alice");

        alice.submitInsert(1, 1, "x");
        alice.submitInsert(2, 1, "y");
        alice.submitInsert(3, 2, "z");
        cluster.runMillis(50);

        assertThat(cluster.first.authors).isEqualTo(Collections.nCopies(expectedCount, ALICE));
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
