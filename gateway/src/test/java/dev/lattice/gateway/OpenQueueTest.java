package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Role;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.DocumentResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** More opens than the owners can serve. */
class OpenQueueTest {
    private static final int CONCURRENT_LOAD_COUNT = 64;

    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void keepsQueuedClientInformedUntilItsTurn() {
        FakeConnection client = openBehindLoadsThatTakeMillis(9_000);

        fixture.runMillis(10_000);

        assertThat(client.received.getAll(ServerMessage.Queued.class)).hasSize(4);
        assertThat(client.received.getText()).isEqualTo("hello\n");
    }

    @Test
    void refusesQueuedClientWithRetryHintBeforeItWouldTimeOut() {
        FakeConnection client = openBehindLoadsThatTakeMillis(25_000);

        fixture.runMillis(23_000);

        assertThat(client.received.getErrorCode()).isEqualTo("overloaded");
        assertThat(client.received.getLast(ServerMessage.Failure.class).retryAfterMillis())
                .isPositive();
    }

    @Test
    void keepsClientInformedWhileItsOwnLoadRuns() {
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.OVERLOADED, "busy", 9_000));
        FakeConnection client = fixture.startOpen(fixture.createEditorToken("alice"));

        fixture.runMillis(10_000);

        assertThat(client.received.getAll(ServerMessage.Queued.class)).hasSize(4);
        assertThat(client.received.getText()).isEqualTo("hello\n");
    }

    private FakeConnection openBehindLoadsThatTakeMillis(int loadMillis) {
        for (int index = 0; index < CONCURRENT_LOAD_COUNT; index++) {
            String documentId = "other-" + index;
            fixture.store.createDocument(documentId, Delta.insertAt(0, "\n"));
            fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.OVERLOADED, "busy", loadMillis));
            String token = fixture.createToken("user-" + index, documentId, Role.VIEWER, false, Duration.ofHours(1));
            new FakeConnection(fixture.core, documentId, 0)
                    .sendToGateway(
                            new ClientMessage.Open(Schema.INITIAL_VERSION, token, "client", 0, 0, new byte[0], true));
        }
        fixture.runMillis(100);
        return fixture.startOpen(fixture.createEditorToken("late"));
    }
}
