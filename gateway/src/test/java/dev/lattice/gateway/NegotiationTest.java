package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Announcement;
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
    private long lastClientSeq;

    @Test
    void permitsLowerOfClientAndClusterLevel() {
        assertThat(openClient().received.getLast(ServerMessage.Opened.class).featureLevel())
                .isEqualTo(1);
        assertThat(openClient(2, 1).received.getLast(ServerMessage.Opened.class).featureLevel())
                .isEqualTo(2);
        assertThat(openClient(99, 99).received.getLast(ServerMessage.Opened.class))
                .extracting(ServerMessage.Opened::featureLevel, ServerMessage.Opened::schemaVersion)
                .containsExactly(FeatureLevel.HIGHEST, 1);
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

    @Test
    void announcesOriginalsForThePendingEditsOfALevel3Client() {
        FakeConnection older = openClient(3, 1);
        assertThat(isAnnounced(older, 0, 1, 0)).isTrue();
        assertThat(isAnnounced(older, 0, 2, 0)).isFalse();

        for (int index = 0; index < 8; index++) {
            assertThat(isAnnounced(older, 1, 3, 0)).isTrue();
        }
        assertThat(isAnnounced(older, 1, 4, 0)).as("after a full window").isTrue();
        assertThat(isAnnounced(older, 1, 5, 1)).isFalse();
        assertThat(isAnnounced(older, 1, 6, 0)).as("after the carrier").isFalse();

        assertThat(isAnnounced(openClient(4, 1), 0, 1, 0)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void announcesEveryEditOfALevel3ClientThatMayBeAnUndo(int clusterLevel) {
        fixture = new GatewayFixture(1, UserLimits.DEFAULT, new GatewayIdentity("gateway"), clusterLevel);
        FakeConnection older = openClient(3, 1);
        isAnnounced(older, 0, 1, 0);
        byte[] insert = DeltaCodec.encode(Delta.insertAt(0, "x"));
        byte[] replacement =
                DeltaCodec.encode(Delta.builder().insert("x").delete(1).build());
        byte[] carrier = Arrays.copyOf(insert, insert.length + 1);

        assertThat(isAnnounced(older, new ClientMessage.Submit(2, 2, 0, insert, false, 0)))
                .isTrue();
        assertThat(isAnnounced(older, new ClientMessage.Submit(3, 3, 0, replacement, true, 0)))
                .isTrue();
        assertThat(isAnnounced(older, new ClientMessage.Submit(4, 4, 0, carrier, false, 1)))
                .isTrue();
        assertThat(isAnnounced(older, new ClientMessage.Submit(5, 5, 0, insert, true, 0)))
                .isFalse();
        byte[] backspace = DeltaCodec.encode(Delta.builder().retain(1).delete(1).build());
        byte[] splitDeletion =
                DeltaCodec.encode(Delta.builder().delete(1).retain(1).delete(1).build());
        assertThat(isAnnounced(older, new ClientMessage.Submit(6, 6, 0, backspace, false, 0)))
                .isFalse();
        assertThat(isAnnounced(older, new ClientMessage.Submit(7, 7, 0, splitDeletion, false, 0)))
                .isTrue();

        FakeConnection newer = openClient(4, 1);
        assertThat(isAnnounced(newer, new ClientMessage.Submit(8, 8, 0, insert, false, 0)))
                .as("the first edit, for which level 3 has no provisional original")
                .isEqualTo(clusterLevel == 3);
        assertThat(isAnnounced(newer, new ClientMessage.Submit(9, 9, 0, insert, false, 0)))
                .isFalse();
    }

    /** Submits an edit, and returns whether it reaches the owner with an announcement. */
    private boolean isAnnounced(FakeConnection client, long attempt, long baseSeq, int originalsBytes) {
        byte[] keystroke = DeltaCodec.encode(Delta.insertAt(0, "x"));
        byte[] bytes = Arrays.copyOf(keystroke, keystroke.length + originalsBytes);
        return isAnnounced(
                client, new ClientMessage.Submit(++lastClientSeq, baseSeq, attempt, bytes, true, originalsBytes));
    }

    private boolean isAnnounced(FakeConnection client, ClientMessage.Submit submit) {
        fixture.first.messages.clear();
        client.sendToGateway(submit);
        fixture.runMillis(50);
        return Announcement.isPrefixOf(GatewayFixture.selectByType(fixture.first.messages, GatewayMessage.Submit.class)
                .get(0)
                .originals());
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
