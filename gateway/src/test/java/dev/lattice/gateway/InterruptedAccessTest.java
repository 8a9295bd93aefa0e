package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.ResumeClaims;
import dev.lattice.gateway.auth.ResumeTokens;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.GatewayIdentity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An editor without the history permission opens version 1. The owner must learn which versions its JWTs have covered since. */
class InterruptedAccessTest {
    private static final long LIFETIME_MILLIS = 20_000;

    private GatewayFixture fixture = new GatewayFixture();
    private FakeConnection connection = fixture.open(createToken());
    private ServerMessage.Opened opened = connection.received.getLast(ServerMessage.Opened.class);
    private byte[] resumeToken = opened.resumeToken();

    @Test
    void mayReadEveryVersionIfItsTokensOverlap() {
        storeEdits(4);

        resumeFrom(3);

        assertThat(submitEdit()).isEqualTo(ReadableVersions.startAt(1));
    }

    @Test
    void mayReadTheVersionsThatItHadAndThoseSinceItsReturn() {
        storeEditsAroundExpiry();

        resumeFrom(3);

        assertThat(submitEdit()).isEqualTo(new ReadableVersions(6, 1, 3));
    }

    @ParameterizedTest
    @ValueSource(longs = {4, 5, 6})
    void gainsNoVersionByResumingFromBetweenItsTokens(long seq) {
        storeEditsAroundExpiry();

        resumeFrom(seq);

        assertThat(submitEdit()).isEqualTo(new ReadableVersions(6, 1, 1));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, LIFETIME_MILLIS})
    void keepsTheInterruptionIfItResumesAgainBeforeItHasCaughtUp(long pauseMillis) {
        storeEditsAroundExpiry();
        resumeFrom(3);
        fixture.runMillis(pauseMillis);

        resumeFrom(3);

        assertThat(submitEdit()).isEqualTo(new ReadableVersions(6, 1, 3));
    }

    @Test
    void losesTheVersionsBeforeAnEarlierInterruption() {
        storeEditsAroundExpiry();
        resumeFrom(3);
        storeEditsAroundExpiry();

        resumeFrom(8);

        assertThat(submitEdit()).isEqualTo(new ReadableVersions(11, 6, 8));
    }

    @Test
    void extendsItsAccessByARefresh() {
        fixture.runMillis(LIFETIME_MILLIS - 1_000);
        connection.sendToGateway(new ClientMessage.RefreshToken(createToken()));
        fixture.runMillis(2_000);
        resumeToken =
                connection.received.getLast(ServerMessage.ResumeToken.class).resumeToken();
        storeEdits(4);

        resumeFrom(3);

        assertThat(submitEdit()).isEqualTo(ReadableVersions.startAt(1));
    }

    @Test
    void losesItsAccessByARevocation() {
        fixture.runMillis(1_000);
        fixture.first.sendRevocation(new Revocation("vera", DOCUMENT, fixture.gatewayProcess.getWallClockMillis()));
        storeEdits(4);

        resumeFrom(3);

        assertThat(submitEdit()).isEqualTo(new ReadableVersions(5, 1, 1));
    }

    @Test
    void provesOnlyTheVersionOfItsTokenToARequestAfterAnInterruption() {
        ResumeTokens tokens = fixture.core.getResumeTokens();
        ResumeClaims claims = tokens.verifyToken(resumeToken, "vera", DOCUMENT, opened.generation());
        assertThat(tokens.findReadableVersions(claims, createGrant(), DOCUMENT)).isEqualTo(ReadableVersions.startAt(1));

        storeEditsAroundExpiry();

        assertThat(tokens.findReadableVersions(claims, createGrant(), DOCUMENT))
                .isEqualTo(new ReadableVersions(Long.MAX_VALUE, 1, 1));
    }

    @Test
    void cannotChangeAClaim() {
        for (int index = 0; index < 6 * Long.BYTES; index++) {
            byte[] changed = resumeToken.clone();
            changed[index] ^= 1;

            assertThat(fixture.core.getResumeTokens().verifyToken(changed, "vera", DOCUMENT, opened.generation()))
                    .isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3, 4})
    void gainsNoVersionBetweenItsTokensAtLevel4(long seq) {
        openAtLevel4();
        storeEditsAroundExpiry();

        resumeFrom(seq);

        assertThat(submitEdit()).isEqualTo(ReadableVersions.startAt(6));
    }

    @Test
    void keepsEveryVersionUnderOneTokenAtLevel4() {
        String token = openAtLevel4();
        storeEdits(4);

        connection = fixture.startOpen(token, opened.generation(), 3, resumeToken, false);
        fixture.runMillis(50);

        assertThat(submitEdit()).isEqualTo(ReadableVersions.startAt(1));
    }

    /** Returns the JWT. */
    private String openAtLevel4() {
        fixture = new GatewayFixture(1, UserLimits.DEFAULT, new GatewayIdentity("gateway"), 4);
        String token = createToken();
        connection = fixture.open(token);
        opened = connection.received.getLast(ServerMessage.Opened.class);
        resumeToken = opened.resumeToken();
        return token;
    }

    /** Stores two entries under the current JWT, and three after it. */
    private void storeEditsAroundExpiry() {
        storeEdits(2);
        fixture.runMillis(LIFETIME_MILLIS);
        storeEdits(3);
    }

    private void storeEdits(int count) {
        connection.disconnect();
        // The gateway releases the document, so its next open gets the stored entries.
        fixture.runMillis(6_000);
        for (int index = 0; index < count; index++) {
            long timeMillis = fixture.gatewayProcess.getWallClockMillis();
            fixture.store.append(
                    DOCUMENT, new Entry("bob", "client", 1, timeMillis, DeltaCodec.encode(Delta.insertAt(0, "x"))));
        }
        fixture.runMillis(1_000);
    }

    private void resumeFrom(long seq) {
        connection = fixture.startOpen(createToken(), opened.generation(), seq, resumeToken, false);
        fixture.runMillis(50);
        opened = connection.received.getLast(ServerMessage.Opened.class);
        resumeToken = opened.resumeToken();
    }

    private ReadableVersions submitEdit() {
        connection.sendToGateway(
                new ClientMessage.Submit(1, opened.headSeq(), 0, DeltaCodec.encode(Delta.insertAt(0, "y"))));
        fixture.runMillis(50);
        return fixture.first.lastReadableVersions;
    }

    private String createToken() {
        return fixture.createToken(createGrant());
    }

    private Grant createGrant() {
        long nowMillis = fixture.gatewayProcess.getWallClockMillis();
        return new Grant("vera", "Vera", DOCUMENT, Role.EDITOR, false, nowMillis + LIFETIME_MILLIS, nowMillis, 0);
    }
}
