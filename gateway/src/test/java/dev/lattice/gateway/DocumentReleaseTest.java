package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Schema;
import dev.lattice.protocol.client.ClientMessage;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class DocumentReleaseTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void retainsNothingOfDocumentAfterItsLastClientHasLeft() {
        WeakReference<String> documentId = openAndLeaveDocument();

        fixture.runMillis(30_000);
        System.gc();

        assertThat(documentId.get()).isNull();
    }

    /** Returns the instance of the ID that only the gateway's state for the document refers to. */
    private WeakReference<String> openAndLeaveDocument() {
        var documentId = String.valueOf(GatewayFixture.DOCUMENT.toCharArray());
        var client = new FakeConnection(fixture.core, documentId, 0);
        client.sendToGateway(new ClientMessage.Open(
                Schema.INITIAL_VERSION, fixture.createEditorToken("alice"), "client", 0, 0, new byte[0], true));
        fixture.runMillis(100);
        assertThat(client.received.getText()).isEqualTo("hello\n");
        client.disconnect();
        return new WeakReference<>(documentId);
    }
}
