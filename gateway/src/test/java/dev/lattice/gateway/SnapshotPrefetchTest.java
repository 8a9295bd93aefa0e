package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import org.junit.jupiter.api.Test;

/** The first open of a document reads its content while its subscription is in flight. */
class SnapshotPrefetchTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void opensWithContentThatArrivedBeforeSubscription() {
        FakeConnection client = openDuring(() -> {});

        assertThat(client.received.getText()).isEqualTo("hello\n");
        assertThat(fixture.first.requests).hasSize(1);
    }

    @Test
    void dropsContentFromBeforeHeadOfSubscription() {
        FakeConnection client = openDuring(() -> fixture.first.commitEdit(DOCUMENT, Delta.deleteAt(0, 5)));

        assertThat(client.received.getLast(ServerMessage.Snapshot.class).seq()).isEqualTo(2);
    }

    @Test
    void dropsContentOfOtherGeneration() {
        FakeConnection client = openDuring(() -> fixture.store.createDocument(DOCUMENT, Delta.insertAt(0, "new\n")));

        assertThat(client.received.getText()).isEqualTo("new\n");
    }

    @Test
    void opensDocumentThatWasCreatedAfterRead() {
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.DOCUMENT_NOT_FOUND, "absent", 0));

        assertThat(openDuring(() -> {}).received.getText()).isEqualTo("hello\n");
    }

    /** Runs {@code change} after the read has been answered, and before the subscription is. */
    private FakeConnection openDuring(Runnable change) {
        fixture.first.holdsSubscriptions = true;
        FakeConnection client = fixture.startOpen(fixture.createEditorToken("alice"));
        fixture.runMillis(100);
        assertThat(fixture.first.requests).containsExactly(new DocumentRequest.ReadContent(0, true));
        assertThat(client.received.messages).isEmpty();
        change.run();
        fixture.first.answerHeldSubscriptions();
        fixture.runMillis(100);
        return client;
    }
}
