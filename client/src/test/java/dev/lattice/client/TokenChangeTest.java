package dev.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.FakeTransport.FakeSocket;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A token that becomes invalid, or changes the role, while edits are pending. */
class TokenChangeTest {
    private final ClientFixture fixture = new ClientFixture();

    @Test
    void invalidTokensAreReplacedUntilThePendingEditIsSent() {
        var invalid = new ServerMessage.Failure("invalid_token", "", false, 0);
        fixture.openDocument("\n").listener.onClose("Connection reset");
        fixture.submit(Delta.insertAt(0, "A"));

        fixture.waitForOpenMessage().deliverMessages(invalid);
        fixture.waitForOpenMessage().deliverMessages(invalid);
        FakeSocket socket = fixture.waitForOpenMessage();
        socket.deliverMessages(fixture.createOpened(1, false));

        assertThat(socket.getOpenMessage().token()).isEqualTo("token-3");
        assertThat(socket.getMessages(ClientMessage.Submit.class)).hasSize(1);
    }

    @Test
    void resumesWithRenewedResumeToken() {
        FakeSocket socket = fixture.openDocument("\n");

        socket.deliverMessages(new ServerMessage.ResumeToken(new byte[] {7, 8}));
        socket.listener.onClose("Connection reset");

        assertThat(fixture.waitForOpenMessage().getOpenMessage().resumeToken()).containsExactly(7, 8);
    }

    @Test
    void viewerHandsBackSentEditsOnlyAfterTheOwnerRejectsThem() {
        FakeSocket first = fixture.openDocument("\n");
        fixture.submit(Delta.insertAt(0, "A"));
        fixture.submit(Delta.insertAt(1, "B"));
        fixture.role = "viewer";

        first.deliverMessages(
                new ServerMessage.TokenAccepted("viewer", 3_600_000),
                new ServerMessage.Failure("forbidden", "", false, 0));
        FakeSocket second = fixture.waitForOpenMessage();
        second.deliverMessages(fixture.createOpened(1, false));
        fixture.advanceMillis(100);
        fixture.deliverEntries(fixture.createOwnEntry(1, Delta.insertAt(0, "A")));
        assertThat(fixture.rejections).isEmpty();
        second.deliverMessages(new ServerMessage.Rejected(
                "forbidden", "", second.getOpenMessage().clientId(), 1, 2));
        fixture.waitForOpenMessage().deliverMessages(fixture.createOpened(2, false));

        assertThat(second.getMessages(ClientMessage.Submit.class))
                .map(ClientMessage.Submit::clientSeq)
                .contains(2L);
        assertThat(fixture.rejections).map(Rejection::edits).containsExactly(List.of(Delta.insertAt(1, "B")));
        assertThat(fixture.getText()).isEqualTo("A\n");
        assertThat(fixture.client.getStatus()).isEqualTo(ClientStatus.SAVED);
    }
}
