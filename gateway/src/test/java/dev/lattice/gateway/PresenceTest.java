package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static dev.lattice.gateway.GatewayFixture.selectByType;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Participant;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PresenceTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void sendsListOnceInPartsButRepeatsItForOlderClient() {
        fixture.first.participants = IntStream.range(0, 1_000)
                .mapToObj(PresenceTest::encodeParticipant)
                .toList();
        FakeConnection current = fixture.openEditor("alice");
        FakeConnection older = fixture.openWithChoice(DOCUMENT, 0, GatewayChoice.UNSTATED);

        fixture.runMillis(45_000);

        assertThat(getMessages(current))
                .flatMap(ServerMessage.Presence::participants)
                .containsExactlyElementsOf(fixture.first.participants);
        assertThat(getMessages(current)).map(ServerMessage.Presence::startsList).containsExactly(true, false);
        assertThat(getMessages(current)).map(ServerMessage.Presence::endsList).containsExactly(false, true);
        assertThat(current.sentArrays).allMatch(message -> message.length < Limits.PART_BYTES + 1_024);
        assertThat(getMessages(older))
                .filteredOn(ServerMessage.Presence::endsList)
                .hasSize(3);
    }

    @Test
    void busyLoopPostponesListOfResumedClientButNotOfNewOne() {
        fixture.first.participants = List.of(encodeParticipant(0));
        FakeConnection previous = fixture.openEditor("alice");
        fixture.runMillis(200);

        fixture.exhaustBudget();
        FakeConnection newcomer = fixture.openEditor("bob");
        fixture.runMillis(200);
        assertThat(getMessages(newcomer)).hasSize(1);

        fixture.runMillis(2_000);
        fixture.exhaustBudget();
        FakeConnection resumed = fixture.startResume(fixture.createEditorToken("alice"), previous);
        fixture.runMillis(4_900);
        assertThat(getMessages(resumed)).isEmpty();
        fixture.runMillis(200);
        assertThat(getMessages(resumed)).singleElement().matches(ServerMessage.Presence::endsList);
    }

    @Test
    void reconnectStormRequestsNoListForEachArrival() {
        FakeConnection previous = fixture.openEditor("alice");
        String token = fixture.createEditorToken("alice");
        fixture.runMillis(2_000);
        fixture.first.messages.clear();

        for (int count = 0; count < 1_000; count++) {
            fixture.startResume(token, previous).disconnect();
            if (count % 20 == 19) {
                fixture.startResume(token, previous);
            }
            fixture.runMillis(1);
        }

        assertThat(selectByType(fixture.first.messages, GatewayMessage.PresenceChanges.class))
                .filteredOn(GatewayMessage.PresenceChanges::requestsList)
                .hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void sendsChangesInsideWriteOfEntries() {
        FakeConnection alice = fixture.openEditor("alice");
        fixture.runMillis(200);
        int writeCount = alice.sentArrays.size();

        publishChange();
        fixture.first.commitInsert(DOCUMENT, "x");
        fixture.runMillis(200);

        assertThat(alice.sentArrays).hasSize(writeCount + 1);
        assertThat(alice.received.getLast(ServerMessage.Presence.class).participants())
                .containsExactly(encodeParticipant(0));
    }

    @Test
    void changesReplaceHeartbeatWrites() {
        FakeConnection alice = fixture.openEditor("alice");
        fixture.runMillis(200);
        int writeCount = alice.sentArrays.size();

        for (int count = 0; count < 10; count++) {
            publishChange();
            fixture.runMillis(3_000);
        }

        assertThat(alice.sentArrays).hasSize(writeCount + 10);
        assertThat(alice.received.getAll(ServerMessage.Heartbeat.class)).hasSize(11);
    }

    @ParameterizedTest
    @CsvSource({"3, true, 20, 20", "40, false, 20, 20", "40, true, 3, 4"})
    void busyLoopBatchesChangesOfLargeIdleRoomOnly(
            int readerCount, boolean isBusy, int minWriteCount, int maxWriteCount) {
        List<FakeConnection> readers = IntStream.range(0, readerCount)
                .mapToObj(index -> fixture.openEditor("reader-" + index))
                .toList();
        fixture.runMillis(200);
        int listCount = getMessages(readers.get(0)).size();

        for (int count = 0; count < 20; count++) {
            if (isBusy) {
                fixture.exhaustBudget();
            }
            publishChange();
            fixture.runMillis(500);
        }
        fixture.runMillis(4_000);

        assertThat(getMessages(readers.get(0)).size() - listCount).isBetween(minWriteCount, maxWriteCount);
    }

    @Test
    void sendsReaderThatIsBehindNoChangeAndThenWholeList() {
        FakeConnection alice = fixture.openEditor("alice");
        fixture.runMillis(200);
        alice.setWritable(false);

        publishChange();
        fixture.first.commitInsert(DOCUMENT, "x");
        fixture.runMillis(3_000);
        assertThat(getMessages(alice)).hasSize(1);
        alice.setWritable(true);
        fixture.runMillis(1_100);

        assertThat(getMessages(alice)).map(ServerMessage.Presence::endsList).containsExactly(true, true);
    }

    @Test
    void sendsListThatFollowsGapToEveryReader() {
        FakeConnection alice = fixture.openEditor("alice");
        fixture.runMillis(200);

        fixture.first.publish(DOCUMENT, id -> new OwnerMessage.PresenceList(id, List.of(), 0, true));
        fixture.runMillis(50);

        assertThat(getMessages(alice)).map(ServerMessage.Presence::endsList).containsExactly(true, true);
    }

    @Test
    void reportsOnlyLatestSelectionOfBatch() {
        FakeConnection alice = fixture.openEditor("alice");

        IntStream.range(0, 5).forEach(index -> alice.sendToGateway(new ClientMessage.SetPresence(1, index, index)));
        fixture.runMillis(200);

        assertThat(selectByType(fixture.first.messages, GatewayMessage.PresenceChanges.class).stream()
                        .flatMap(message -> message.participants().stream()))
                .containsExactly(new Participant("alice", "client-1", "Name of alice", true, 1, 4, 4).toBytes());
    }

    @Test
    void reportsNoDepartureOfConnectionThatItsClientHasReplaced() {
        List<FakeConnection> connections = IntStream.range(0, 3)
                .mapToObj(index -> fixture.openWithChoice(DOCUMENT, 0, GatewayChoice.UNSTATED))
                .toList();
        connections.forEach(connection -> connection.sendToGateway(new ClientMessage.SetPresence(1, 0, 0)));

        List<Long> departureCounts = List.of(0, 2, 1).stream()
                .map(index -> {
                    connections.get(index).disconnect();
                    fixture.runMillis(200);
                    return countDepartures();
                })
                .toList();

        assertThat(departureCounts).containsExactly(0L, 1L, 2L);
    }

    private long countDepartures() {
        return selectByType(fixture.first.messages, GatewayMessage.PresenceChanges.class).stream()
                .flatMap(message -> message.participants().stream())
                .filter(encoded ->
                        !Participant.readFrom(new ByteReader(encoded)).present())
                .count();
    }

    private void publishChange() {
        fixture.first.publish(DOCUMENT, id -> new OwnerMessage.Presence(id, List.of(encodeParticipant(0))));
    }

    private static byte[] encodeParticipant(int index) {
        return new Participant("user-" + index, "client", "Name", true, 1, 0, 0).toBytes();
    }

    private static List<ServerMessage.Presence> getMessages(FakeConnection connection) {
        return connection.received.getAll(ServerMessage.Presence.class);
    }
}
