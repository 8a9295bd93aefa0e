package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static dev.lattice.gateway.GatewayFixture.selectByType;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.budget.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final List<DocumentResponse> responses = new ArrayList<>();

    @Test
    void followsNewOwnerAndSendsResetWithMissedEntries() {
        FakeConnection alice = fixture.openEditor("alice");
        FakeConnection reader = fixture.openEditor("reader");
        fixture.first.commitSilently(DOCUMENT, "a");
        fixture.firstProcess.kill();
        alice.submitInsert(1, 0, "b");
        fixture.runMillis(200);

        fixture.second.announceOwner(2, "s2");
        fixture.runMillis(50);
        alice.submitInsert(1, 1, "b");
        fixture.runMillis(50);

        assertThat(alice.received.getAll(ServerMessage.Reset.class)).containsExactly(new ServerMessage.Reset(2));
        assertThat(alice.received.getText()).isEqualTo("bahello\n");
        assertThat(reader.received.getAll(ServerMessage.Reset.class)).isEmpty();
        assertThat(reader.received.getText()).isEqualTo("bahello\n");
    }

    @Test
    void reportsPausedOwnerAndIgnoresItsOldEpochAfterwards() {
        FakeConnection alice = fixture.openEditor("alice");
        fixture.firstProcess.pause();
        fixture.runMillis(1_700);
        assertThat(selectByType(fixture.second.messages, GatewayMessage.Probe.class))
                .anyMatch(probe -> probe.report().outliers().containsKey("s1"));

        fixture.second.announceOwner(2, "s2");
        fixture.runMillis(6_000);
        fixture.firstProcess.resume();
        fixture.runMillis(4_000);
        alice.submitInsert(1, 1, "x");
        fixture.runMillis(50);

        assertThat(selectByType(fixture.first.messages, GatewayMessage.Submit.class))
                .isEmpty();
        assertThat(alice.received.getText()).isEqualTo("xhello\n");
        assertThat(alice.received.getAll(ServerMessage.Move.class)).isEmpty();
    }

    @Test
    void doesNotBlameOwnerForItsOwnPause() {
        FakeConnection alice = fixture.openEditor("alice");
        fixture.gatewayProcess.pause();
        fixture.runMillis(8_000);
        fixture.gatewayProcess.resume();
        fixture.runMillis(4_000);

        assertThat(selectByType(fixture.second.messages, GatewayMessage.Probe.class))
                .isNotEmpty()
                .allMatch(probe -> probe.report().outliers().isEmpty());
        assertThat(alice.received.getAll(ServerMessage.Move.class)).isEmpty();
    }

    @Test
    void movesClientsAndStopsHeartbeatsWhenCutOffThenRecovers() {
        FakeConnection alice = fixture.openEditor("alice");
        fixture.network.partitionHosts("gateway", "s1");
        fixture.runMillis(4_500);
        int messageCount = alice.received.messages.size();
        FakeConnection latecomer = fixture.openEditor("bob");
        fixture.first.commitInsert(DOCUMENT, "x");
        fixture.runMillis(2_000);

        assertThat(alice.received.messages).hasSize(messageCount).last().isEqualTo(new ServerMessage.Move());
        assertThat(latecomer.received.getErrorCode()).isEqualTo("unavailable");
        assertThat(fixture.core.isReady()).isFalse();

        fixture.network.healPartitions();
        fixture.runMillis(4_000);

        assertThat(alice.received.getText()).isEqualTo("xhello\n");
        assertThat(fixture.core.isReady()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s2", "nobody"})
    void keepsClientsWhileNoGatewayCouldServeThemSooner(String nextOwner) {
        FakeConnection reader = fixture.openEditor("reader");
        fixture.second.holdsSubscriptions = true;
        fixture.first.announceOwner(2, nextOwner);
        fixture.second.announceOwner(2, nextOwner);
        fixture.runMillis(8_000);
        int heartbeatCount =
                reader.received.getAll(ServerMessage.Heartbeat.class).size();
        fixture.runMillis(4_000);

        assertThat(reader.received.getAll(ServerMessage.Move.class)).isEmpty();
        assertThat(reader.received.getAll(ServerMessage.Heartbeat.class)).hasSizeGreaterThan(heartbeatCount);

        fixture.network.partitionHosts("gateway", "s2");
        fixture.runMillis(2_000);
        assertThat(reader.received.getAll(ServerMessage.Move.class)).hasSize(1);
    }

    @Test
    void keepsResumeQueuedWhileOwnerIsSlowButResponsive() {
        FakeConnection previous = fixture.openEditor("alice");
        previous.disconnect();
        fixture.runMillis(6_000);
        fixture.first.holdsSubscriptions = true;

        FakeConnection resumed = fixture.startResume(fixture.createEditorToken("alice"), previous);
        fixture.runMillis(7_000);
        fixture.first.answerHeldSubscriptions();
        fixture.runMillis(300);

        assertThat(resumed.received.getAll(ServerMessage.Queued.class)).hasSize(3);
        assertThat(resumed.received.getAll(ServerMessage.Opened.class)).hasSize(1);
    }

    @Test
    void refusesQueuedOpenOnceOwnerFallsSilent() {
        fixture.first.holdsSubscriptions = true;
        FakeConnection alice = fixture.openEditor("alice");
        fixture.runMillis(4_000);
        assertThat(alice.closed).isFalse();

        fixture.network.partitionHosts("gateway", "s1");
        fixture.runMillis(2_000);

        assertThat(alice.received.getErrorCode()).isEqualTo("unavailable");
    }

    @Test
    void resubscribesNothingForClientsThatLeftDuringLongPartition() {
        FakeConnection alice = fixture.openEditor("alice");
        fixture.network.partitionHosts("gateway", "s1");
        fixture.runMillis(4_500);
        int messageCount = alice.received.messages.size();
        fixture.runMillis(6_500);
        fixture.first.messages.clear();

        fixture.network.healPartitions();
        fixture.runMillis(4_000);

        assertThat(alice.received.messages).as("an ERROR and no heartbeat").hasSize(messageCount + 1);
        assertThat(alice.received.getErrorCode()).isEqualTo("unavailable");
        assertThat(fixture.core.isReady()).isTrue();
        assertThat(selectByType(fixture.first.messages, GatewayMessage.Subscribe.class))
                .isEmpty();
    }

    @Test
    void retriesSubscriptionThatOwnerEndedTemporarily() {
        FakeConnection alice = fixture.openEditor("alice");
        alice.submitInsert(1, 0, "x");
        fixture.first.publish(
                DOCUMENT, id -> new OwnerMessage.SubscriptionEnded(id, ErrorCode.INTERNAL_ERROR, "Storage failed"));
        fixture.runMillis(300);

        assertThat(alice.received.getAll(ServerMessage.Reset.class)).hasSize(1);
        assertThat(alice.closed).isFalse();
    }

    @Test
    void requestWaitsOutFailover() {
        fixture.firstProcess.pause();
        fixture.core.getRequests().send(DOCUMENT, new DocumentRequest.ReadPlacement(), responses::add);
        fixture.runMillis(3_000);
        fixture.second.announceOwner(2, "s2");
        fixture.runMillis(50);

        assertThat(responses).containsExactly(new DocumentResponse.Placement(0, 2, "s2", List.of("s2")));
    }

    @Test
    void requestFailsAfterTenSecondsWithoutOwner() {
        fixture.firstProcess.kill();
        fixture.core.getRequests().send(DOCUMENT, new DocumentRequest.ReadPlacement(), responses::add);
        fixture.runMillis(9_900);
        assertThat(responses).isEmpty();
        fixture.runMillis(300);

        assertThat(getFailureCodes()).containsExactly(ErrorCode.UNAVAILABLE);
    }

    @Test
    void doesNotReportConflictForCreationThatItMayHaveCommitted() {
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.UNAVAILABLE, "Deposed", 0));
        fixture.core
                .getRequests()
                .send(
                        "new",
                        new DocumentRequest.Create("alice", DeltaCodec.encode(Delta.insertAt(0, "\n")), 1),
                        responses::add);
        fixture.runMillis(300);

        assertThat(getFailureCodes()).containsExactly(ErrorCode.UNAVAILABLE);
    }

    @Test
    void remembersUnknownOutcomeWhileOwnerIsOverloaded() {
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.UNAVAILABLE, "Deposed", 0));
        fixture.first.forcedResponses.add(new DocumentResponse.Failure(ErrorCode.OVERLOADED, "Busy", 0));
        var creation = new DocumentRequest.Create("alice", DeltaCodec.encode(Delta.insertAt(0, "\n")), 1);
        fixture.core.getRequests().send(Job.createUnmetered(Job.NO_USER), "new", creation, () -> true, responses::add);
        fixture.runMillis(1_000);

        assertThat(getFailureCodes()).containsExactly(ErrorCode.UNAVAILABLE);
    }

    @Test
    void asksForResendOnceLinkQueueIsFull() {
        FakeConnection alice = fixture.openEditor("alice");
        fixture.firstProcess.pause();

        for (int clientSeq = 1; clientSeq <= 8; clientSeq++) {
            alice.submitInsert(clientSeq, 5, "x".repeat(2_000_000));
        }

        assertThat(alice.received.getAll(ServerMessage.Resend.class))
                .singleElement()
                .satisfies(resend -> {
                    assertThat(resend.attempt()).isEqualTo(5);
                    assertThat(resend.retryAfterMillis()).isPositive();
                });
        fixture.firstProcess.resume();
        fixture.runMillis(1_000);
        assertThat(selectByType(fixture.first.messages, GatewayMessage.Submit.class))
                .extracting(GatewayMessage.Submit::clientSeq)
                .containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void drainSpreadsMovesAndKeepsServingUntilClientsLeave() {
        List<FakeConnection> clients = IntStream.range(0, 1_000)
                .mapToObj(index -> fixture.startOpen(fixture.createEditorToken("user-" + index)))
                .toList();
        fixture.runMillis(100);
        var drained = new CompletableFuture<Boolean>();

        fixture.core.drain(TimeUnit.SECONDS.toNanos(2), () -> drained.complete(true));
        fixture.runMillis(1_000);
        assertThat(countMoved(clients)).isBetween(400L, 700L);
        assertThat(fixture.core.isReady()).isFalse();
        assertThat(fixture.openEditor("latecomer").received.getErrorCode()).isEqualTo("unavailable");

        clients.get(0).submitInsert(1, 0, "x");
        fixture.runMillis(1_000);
        assertThat(countMoved(clients)).isEqualTo(1_000);
        assertThat(clients.get(0).received.getText()).isEqualTo("xhello\n");
        assertThat(drained).isNotDone();

        fixture.runMillis(3_000);
        assertThat(clients).allMatch(client -> client.closed);
        assertThat(drained).isDone();
    }

    @Test
    void drainServesClientWhoseMoveIsSlowerThanTheOthers() {
        FakeConnection moved = fixture.openEditor("alice");
        FakeConnection delayed = fixture.openEditor("bob");
        fixture.core.drain(TimeUnit.SECONDS.toNanos(2), () -> {});
        fixture.runMillis(100);
        moved.listener.onClose();

        fixture.runMillis(9_000);
        delayed.submitInsert(1, 0, "x");
        fixture.runMillis(100);
        assertThat(delayed.received.getText()).isEqualTo("xhello\n");

        fixture.runMillis(1_000);
        assertThat(delayed.closed).isTrue();
    }

    private List<ErrorCode> getFailureCodes() {
        return responses.stream()
                .map(response -> ((DocumentResponse.Failure) response).code())
                .toList();
    }

    private static long countMoved(List<FakeConnection> clients) {
        return clients.stream()
                .filter(client ->
                        !client.received.getAll(ServerMessage.Move.class).isEmpty())
                .count();
    }
}
