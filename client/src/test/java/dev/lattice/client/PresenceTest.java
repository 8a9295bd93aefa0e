package dev.lattice.client;

import static dev.lattice.client.ClientFixture.createRemoteEntry;
import static dev.lattice.ot.Delta.insertAt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.FakeTransport.FakeSocket;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Participant;
import dev.lattice.protocol.client.ClientMessage.SetPresence;
import dev.lattice.protocol.client.ServerMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class PresenceTest {
    private final ClientFixture fixture =
            new ClientFixture(ClientSettings.forGateways(ClientFixture.GATEWAYS).withPresenceTracking());
    private FakeSocket socket = fixture.openDocument("abcd\n");
    private final Presence presence = fixture.client.getPresence();

    @Test
    void oldSelectionIsTransformedThroughLaterEntriesAndPendingEdits() {
        fixture.deliverEntries(createRemoteEntry(insertAt(0, "x")));
        deliverSelection("carol", "other", true, 1, 1, 3);
        fixture.submit(insertAt(0, "AB"));

        assertThat(presence.getParticipants())
                .containsExactly(new Participant("carol", "other", "Name", true, 2, 4, 6));
    }

    @Test
    void cursorFollowsItsAuthorsEntryButNotTwice() {
        deliverSelection("bob", "remote", true, 2, 5, 5);

        fixture.deliverEntries(createRemoteEntry(insertAt(4, "x")));
        assertThat(presence.getParticipants()).map(Participant::head).containsExactly(5);
        fixture.deliverEntries(createRemoteEntry(insertAt(1, "yz")));
        assertThat(presence.getParticipants()).map(Participant::head).containsExactly(3);
    }

    @Test
    void omitsItselfAndForgetsDepartedParticipants() {

        deliverSelection(ClientFixture.USER, "client-1", true, 1, 0, 0);
        deliverSelection("bob", "remote", true, 1, 0, 0);
        deliverSelection("carol", "other", true, 1, 0, Integer.MAX_VALUE);
        deliverSelection("bob", "remote", false, 1, 0, 0);
        assertThat(presence.getParticipants())
                .containsExactly(new Participant("carol", "other", "Name", true, 1, 0, 4));
    }

    @Test
    void ownSelectionIsSentWithoutPendingEdits() {
        fixture.submit(Delta.builder().insert("XYZ").retain(1).delete(1).build());

        presence.setSelection(1, 5);
        fixture.advanceMillis(0);

        assertThat(socket.getMessages(SetPresence.class)).containsExactly(new SetPresence(1, 0, 3));
    }

    @Test
    void ownSelectionIsThrottled() {

        presence.setSelection(0, 0);
        fixture.advanceMillis(100);
        presence.setSelection(1, 1);
        presence.setSelection(2, 2);
        fixture.advanceMillis(399);
        assertThat(socket.getMessages(SetPresence.class)).hasSize(1);

        fixture.advanceWithHeartbeats(21_000);
        assertThat(socket.getMessages(SetPresence.class)).map(SetPresence::head).containsExactly(0, 2);
    }

    @Test
    void ownSelectionIsRepeatedAfterPreviousGatewayReportsDeparture() {
        presence.setSelection(1, 1);
        fixture.advanceMillis(0);

        deliverSelection(ClientFixture.USER, "client-1", false, 0, 0, 0);
        fixture.advanceMillis(500);

        assertThat(socket.getMessages(SetPresence.class)).hasSize(2);
    }

    @Test
    void listNeedsNoKeepaliveOrIntroductionAndReplacesParticipants() {
        presence.setSelection(1, 1);
        deliverSelection("bob", "remote", true, 1, 0, 0);
        fixture.advanceWithHeartbeats(100_000);
        assertThat(socket.getMessages(SetPresence.class)).hasSize(1);

        byte[] carol = new Participant("carol", "other", "Name", true, 1, 0, 0).toBytes();
        socket.deliverMessages(new ServerMessage.Presence(List.of(carol), true, false));
        assertThat(presence.getParticipants()).map(Participant::user).containsExactly("bob", "carol");
        socket.deliverMessages(new ServerMessage.Presence(List.of(), false, true));
        assertThat(presence.getParticipants()).map(Participant::user).containsExactly("carol");
    }

    @Test
    void ownSelectionIsRepeatedAfterEditElsewhere() {
        presence.setSelection(3, 3);
        fixture.advanceMillis(500);

        fixture.submit(insertAt(3, "x"));
        fixture.deliverEntries(fixture.createOwnEntry(1, insertAt(3, "x")));
        fixture.advanceMillis(500);
        fixture.submit(insertAt(0, "y"));
        fixture.deliverEntries(fixture.createOwnEntry(2, insertAt(0, "y")));
        fixture.advanceMillis(500);

        assertThat(socket.getMessages(SetPresence.class))
                .containsExactly(new SetPresence(1, 3, 3), new SetPresence(3, 5, 5));
    }

    private void deliverSelection(String user, String clientId, boolean present, long seq, int anchor, int head) {
        var participant = new Participant(user, clientId, "Name", present, seq, anchor, head);
        socket.deliverMessages(new ServerMessage.Presence(List.of(participant.toBytes())));
    }
}
