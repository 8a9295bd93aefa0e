package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ContentCompression;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotCompressionTest {
    private static final String TEXT = "clause ".repeat(100) + "\n";
    private static final byte[] CONTENT = DeltaCodec.encode(Delta.insertAt(0, TEXT));

    private final GatewayFixture fixture = new GatewayFixture();

    /** The older client arrives during the load, or finds its result in the cache. */
    @ParameterizedTest
    @ValueSource(longs = {0, 50})
    void olderClientDoesNotShareCompressedSnapshot(long delayMillis) {
        fixture.store.createDocument(DOCUMENT, Delta.insertAt(0, TEXT));
        ByteChunks compressed = ContentCompression.compressContent(ByteChunks.wrap(CONTENT));
        long generation = fixture.store.getLog(DOCUMENT).generation;
        fixture.first.forcedResponses.add(new DocumentResponse.Content(generation, 1, 0, compressed.joinChunks()));

        FakeConnection newer = startOpen(3);
        fixture.runMillis(delayMillis);
        FakeConnection older = startOpen(2);
        fixture.runMillis(100);

        assertThat(fixture.first.requests)
                .containsExactly(new DocumentRequest.ReadContent(0, true), new DocumentRequest.ReadContent(0, false));
        assertThat(newer.received.snapshot.toByteArray()).isEqualTo(compressed.joinChunks());
        assertThat(older.received.snapshot.toByteArray()).isEqualTo(CONTENT);
    }

    private FakeConnection startOpen(int maxFeatureLevel) {
        var connection = new FakeConnection(fixture.core, DOCUMENT, 0);
        String token = fixture.createEditorToken("alice");
        connection.sendToGateway(new ClientMessage.Open(
                1,
                token,
                "client-" + maxFeatureLevel,
                0,
                0,
                new byte[0],
                false,
                maxFeatureLevel,
                1,
                PartialDownload.NONE,
                0,
                GatewayChoice.UNSTATED));
        return connection;
    }
}
