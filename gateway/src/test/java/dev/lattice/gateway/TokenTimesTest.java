package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.protocol.cluster.Revocation;
import org.junit.jupiter.api.Test;

class TokenTimesTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final long nowMillis = fixture.gatewayProcess.getWallClockMillis();

    @Test
    void closesConnectionAtExpiryAfterSlowOpen() {
        fixture.first.holdsSubscriptions = true;
        FakeConnection connection = fixture.startOpen(createToken(nowMillis, nowMillis + 3_000));
        fixture.runMillis(2_300);
        fixture.first.answerHeldSubscriptions();
        fixture.runMillis(600);
        assertThat(connection.received.getText()).isEqualTo("hello\n");
        assertThat(connection.closed).isFalse();

        fixture.runMillis(200);

        assertThat(connection.closed).isTrue();
        assertThat(connection.received.getErrorCode()).isEqualTo("token_expired");
    }

    @Test
    void refusesExpiryWhoseDistanceOverflows() {
        assertThat(fixture.core.getAuthenticator().getRemainingMillis(createGrant(0, Long.MIN_VALUE + 1)))
                .isNegative();
    }

    @Test
    void revocationCoversTokenWithIssueTimeInMilliseconds() {
        String token = createToken(nowMillis * 1_000, nowMillis + 60_000);
        FakeConnection connection = fixture.open(token);
        assertThat(connection.closed).isFalse();

        fixture.first.sendRevocation(new Revocation("alice", "*", nowMillis + 1));
        fixture.runMillis(100);

        assertThat(connection.closed).isTrue();
        assertThat(fixture.open(token).received.getErrorCode()).isEqualTo("token_revoked");
    }

    private String createToken(long issuedAtMillis, long expiresAtMillis) {
        return fixture.createToken(createGrant(issuedAtMillis, expiresAtMillis));
    }

    private static Grant createGrant(long issuedAtMillis, long expiresAtMillis) {
        return new Grant("alice", "alice", "*", Role.EDITOR, false, expiresAtMillis, issuedAtMillis, 0);
    }
}
