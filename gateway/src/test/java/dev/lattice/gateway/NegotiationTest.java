package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a connection may use, and which documents it may read. */
class NegotiationTest {
    private static final ClientMessage.Submit CONTINUATION =
            new ClientMessage.Submit(1, 1, 0, DeltaCodec.encode(Delta.insertAt(0, "x")), true);

    private GatewayFixture fixture = new GatewayFixture();

    @Test
    void permitsLowerOfClientAndClusterLevel() {
        assertThat(openClient().received.getLast(ServerMessage.Opened.class).featureLevel())
                .isEqualTo(1);
        assertThat(openClient(2, 1).received.getLast(ServerMessage.Opened.class).featureLevel())
                .isEqualTo(2);
        assertThat(openClient(99, 99).received.getLast(ServerMessage.Opened.class))
                .extracting(ServerMessage.Opened::featureLevel, ServerMessage.Opened::schemaVersion)
                .containsExactly(FeatureLevel.HIGHEST, 2);
    }

    @Test
    void forwardsContinuationOnlyFromConnectionThatMayUseIt() {
        FakeConnection older = openClient();
        older.sendToGateway(CONTINUATION);
        openClient(2, 1).sendToGateway(CONTINUATION);
        fixture.runMillis(50);

        assertThat(older.received.getErrorCode()).isEqualTo("malformed_request");
        assertThat(GatewayFixture.selectByType(fixture.first.messages, GatewayMessage.Submit.class))
                .extracting(GatewayMessage.Submit::continuation)
                .containsExactly(true);
    }

    @Test
    void closesOlderClientBeforeEntryOfNewerSchema() {
        FakeConnection older = openClient();
        FakeConnection newer = openClient(2, 2);

        fixture.first.publish(
                GatewayFixture.DOCUMENT, subscriptionId -> new OwnerMessage.SchemaRaised(subscriptionId, 2));
        fixture.first.commitInsert(GatewayFixture.DOCUMENT, "new");
        fixture.runMillis(200);

        assertThat(older.received.entries).isEmpty();
        assertThat(older.received.getLast(ServerMessage.Failure.class)).satisfies(failure -> {
            assertThat(failure.code()).isEqualTo("unsupported_schema");
            assertThat(failure.retryable()).isFalse();
        });
        assertThat(newer.received.entries).hasSize(1);
        assertThat(openClient().received.messages).singleElement().isInstanceOf(ServerMessage.Failure.class);
    }

    @Test
    void sendsOlderClientNoSnapshotOfNewerSchema() {
        long generation = fixture.store.getLog(GatewayFixture.DOCUMENT).generation;
        fixture.first.forcedResponses.add(
                new DocumentResponse.Content(generation, 2, 0, ByteChunks.wrap(new byte[1]), 2));

        FakeConnection older = openClient();

        assertThat(older.received.messages).hasSize(1);
        assertThat(older.received.getErrorCode()).isEqualTo("unsupported_schema");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void forwardsDeclarationOnlyFromLevel5(int clusterLevel) {
        fixture = new GatewayFixture(1, UserLimits.DEFAULT, new GatewayIdentity("gateway"), clusterLevel);
        byte[] keystroke = DeltaCodec.encode(Delta.insertAt(0, "x"));
        byte[] payload = new ByteWriter()
                .writeRaw(keystroke)
                .writeRaw(new byte[] {7, 8, 9})
                .toByteArray();

        openClient(5, 1).sendToGateway(new ClientMessage.Submit(1, 1, 0, payload, false, 1, 2));
        fixture.runMillis(50);

        assertThat(GatewayFixture.selectByType(fixture.first.messages, GatewayMessage.Submit.class))
                .singleElement()
                .satisfies(submit -> {
                    assertThat(submit.delta()).isEqualTo(keystroke);
                    assertThat(submit.originals().encoded()).containsExactly(7);
                    assertThat(submit.declaration()).isEqualTo(clusterLevel == 5 ? new byte[] {8, 9} : new byte[0]);
                });
    }

    @Test
    void refusesDeclarationThatExceedsItsMessage() {
        FakeConnection client = openClient(5, 1);

        client.sendToGateway(new ClientMessage.Submit(1, 1, 0, new byte[4], false, 2, 3));
        fixture.runMillis(50);

        assertThat(client.received.getErrorCode()).isEqualTo("malformed_request");
        assertThat(GatewayFixture.selectByType(fixture.first.messages, GatewayMessage.Submit.class))
                .isEmpty();
    }

    /** Sends the OPEN of a client that knows no levels, followed by {@code appendedFields}. */
    private FakeConnection openClient(int... appendedFields) {
        var client = new FakeConnection(fixture.core, GatewayFixture.DOCUMENT, 0);
        var open = new ByteWriter().writeByte(ClientMessage.Open.TYPE).writeDelimited(fields -> {
            fields.writeVarint(1)
                    .writeString(fixture.createEditorToken("alice"))
                    .writeString("client");
            fields.writeVarint(0).writeVarint(0).writeBytes(new byte[0]).writeBoolean(true);
            Arrays.stream(appendedFields).forEach(fields::writeVarint);
        });
        client.listener.onMessage(new ByteReader(open.toByteArray()));
        fixture.runMillis(50);
        return client;
    }
}
