package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.GatewayMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockSkewTest {
    private static final long MINUTE_MILLIS = 60_000;

    private final GatewayFixture fixture = new GatewayFixture();
    private final long nowMillis = fixture.gatewayProcess.getWallClockMillis();

    @ParameterizedTest
    @ValueSource(longs = {-120 * MINUTE_MILLIS, 120 * MINUTE_MILLIS})
    void gatewayWithWrongClockJudgesTokensLikeTheOthersAndReportsItsSkew(long skewMillis) {
        fixture.gatewayProcess.stepWallClock(skewMillis);

        expectTokensToFollowTrueTime();
        fixture.runMillis(5_100);

        assertThat(fixture.getGauge("clock.skew")).isCloseTo(skewMillis / 1000.0, within(0.1));
        assertThat(GatewayFixture.selectByType(fixture.first.messages, GatewayMessage.ClockQuery.class))
                .last()
                .satisfies(query -> assertThat(query.skewMillis()).isCloseTo(skewMillis, within(100L)));
    }

    @ParameterizedTest
    @ValueSource(longs = {-120 * MINUTE_MILLIS, 120 * MINUTE_MILLIS})
    void tellsEachSequencerTheTrueTimeAlthoughOneHasWrongClock(long skewMillis) {
        fixture.firstProcess.stepWallClock(skewMillis);
        fixture.first.messages.clear();
        fixture.second.messages.clear();

        fixture.runMillis(5_100);

        for (FakeSequencer sequencer : List.of(fixture.first, fixture.second)) {
            assertThat(GatewayFixture.selectByType(sequencer.messages, GatewayMessage.ClockCorrection.class))
                    .isNotEmpty()
                    .allSatisfy(correction ->
                            assertThat(correction.medianMillis()).isBetween(nowMillis, nowMillis + 5_100));
        }
    }

    @Test
    void followsStepOfAllClocksWithinOneTick() {
        fixture.runMillis(1_000);
        List.of(fixture.gatewayProcess, fixture.firstProcess, fixture.secondProcess)
                .forEach(process -> process.stepWallClock(480 * MINUTE_MILLIS));

        fixture.runMillis(150);

        assertThat(GatewayFixture.selectByType(fixture.first.messages, GatewayMessage.ClockCorrection.class))
                .last()
                .satisfies(correction ->
                        assertThat(correction.medianMillis()).isGreaterThan(nowMillis + 480 * MINUTE_MILLIS));
    }

    @Test
    void sequencerWithWrongClockChangesNothing() {
        fixture.firstProcess.stepWallClock(120 * MINUTE_MILLIS);
        fixture.runMillis(5_100);

        expectTokensToFollowTrueTime();
        assertThat(fixture.getGauge("clock.skew")).isZero();
    }

    @Test
    void gatewayWithoutSequencersDoesNotCallTokenInvalid() {
        fixture.gatewayProcess.stepWallClock(-120 * MINUTE_MILLIS);
        fixture.network.partitionHosts("gateway", "s1");
        fixture.network.partitionHosts("gateway", "s2");
        fixture.runMillis(10_000);
        var codes = new ArrayList<String>();

        fixture.core
                .getAuthenticator()
                .authenticate(
                        createToken(5, 10),
                        grant -> codes.add("granted"),
                        refusal -> codes.add(refusal.getCode().getWireName()));
        fixture.runMillis(50);

        assertThat(codes).containsExactly("unavailable");
    }

    private void expectTokensToFollowTrueTime() {
        assertThat(fixture.open(createToken(0, 10))
                        .received
                        .getLast(ServerMessage.Opened.class)
                        .expiresInMillis())
                .isBetween(9 * MINUTE_MILLIS, 10 * MINUTE_MILLIS);
        assertThat(fixture.open(createToken(-10, -1)).received.getErrorCode()).isEqualTo("token_expired");
        assertThat(fixture.open(createToken(5, 10)).received.getErrorCode()).isEqualTo("invalid_token");
    }

    private String createToken(int notBeforeMinutes, int expiryMinutes) {
        return fixture.createToken(new Grant(
                "alice",
                "Alice",
                GatewayFixture.DOCUMENT,
                Role.EDITOR,
                false,
                nowMillis + expiryMinutes * MINUTE_MILLIS,
                0,
                nowMillis + notBeforeMinutes * MINUTE_MILLIS));
    }
}
