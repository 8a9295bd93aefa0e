package dev.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.client.FakeTransport.FakeSocket;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs test-vectors/sending-policy.json, which the TypeScript SDK also runs. Its README describes the steps. */
class SendingPolicyTest {
    private static final List<URI> GATEWAYS = Stream.of("a:1", "a:2", "b:1", "b:2")
            .map(authority -> URI.create("http://" + authority))
            .toList();
    private static final String LARGE_TEXT = "x".repeat(40_000);

    @TestFactory
    Stream<DynamicTest> runScenarios() throws IOException {
        JsonNode scenarios = new ObjectMapper()
                .readTree(Path.of("../test-vectors/sending-policy.json").toFile());
        assertThat(scenarios.size()).isPositive();
        return scenarios
                .valueStream()
                .map(scenario -> DynamicTest.dynamicTest(
                        scenario.required("name").textValue(), () -> new ScenarioRunner(scenario).runScenario()));
    }

    private static final class ScenarioRunner implements FakeTransport.Observer {
        private final JsonNode scenario;
        private final ClientFixture fixture = new ClientFixture(ClientSettings.forGateways(GATEWAYS));
        private final List<FakeSocket> sockets = fixture.transport.sockets;
        private final List<String> actions = new ArrayList<>();
        private int currentIndex;
        private long acknowledgedCount;
        private long attempt;
        private long uploadId;

        ScenarioRunner(JsonNode scenario) {
            this.scenario = scenario;
        }

        void runScenario() {
            fixture.featureLevel = FeatureLevel.LOWEST;
            if (scenario.path("isOpen").asBoolean(true)) {
                fixture.openDocument("\n");
            } else {
                fixture.client.open();
                fixture.waitForOpenMessage();
            }
            fixture.transport.observer = this;
            for (JsonNode step : scenario.required("steps")) {
                try {
                    step.forEachEntry(this::runStep);
                    fixture.advanceMillis(0);
                } catch (AssertionError failure) {
                    throw new AssertionError(scenario.required("name") + " failed at step " + step, failure);
                }
            }
            assertThat(fixture.errorCodes).isEmpty();
        }

        @Override
        public void onConnect(FakeSocket socket) {
            URI previousUrl = sockets.get(sockets.size() - 2).gatewayUrl;
            String otherTarget =
                    socket.gatewayUrl.getHost().equals(previousUrl.getHost()) ? "the same host" : "another host";
            recordAction(
                    socket, "connect to " + (socket.gatewayUrl.equals(previousUrl) ? "the same gateway" : otherTarget));
        }

        @Override
        public void onClose(FakeSocket socket) {
            recordAction(socket, "close");
        }

        @Override
        public void onSend(FakeSocket socket, ClientMessage message) {
            if (message instanceof ClientMessage.Open open) {
                recordAction(
                        socket,
                        "OPEN seq=" + open.seq() + " receivedBytes="
                                + open.partialDownload().receivedBytes());
            } else if (message instanceof ClientMessage.Submit submit) {
                recordAction(socket, "SUBMIT " + describeSubmit(submit));
            } else if (message instanceof ClientMessage.SubmitPart part) {
                recordPart(socket, part);
            } else if (message instanceof ClientMessage.Ping ping && ping.id() != 0) {
                if (scenario.path("answersPings").asBoolean()) {
                    fixture.loop.execute(() -> answerPing(socket, 0));
                } else {
                    recordAction(socket, "PING");
                }
            }
        }

        private void runStep(String action, JsonNode value) {
            switch (action) {
                case "type" -> appendText(value.textValue());
                case "paste" -> appendText("x".repeat(value.intValue()));
                case "waitMillis" -> {
                    for (long millis = value.longValue(); millis > 0; millis -= 1000) {
                        deliverMessage(new ServerMessage.Heartbeat(fixture.seq, 4000, false, 0));
                        fixture.advanceMillis(Math.min(millis, 1000));
                    }
                }
                case "silenceMillis" -> fixture.advanceMillis(value.longValue());
                case "acknowledge" ->
                    deliverMessage(createEdits(fixture.createOwnEntry(
                            ++acknowledgedCount,
                            fixture.client.getPendingEdits().get(0))));
                case "remoteEntry" ->
                    deliverMessage(createEdits(ClientFixture.createRemoteEntry(Delta.insertAt(0, "r"))));
                case "uploaded" -> deliverMessage(new ServerMessage.Uploaded(uploadId, value.intValue()));
                case "reset" -> deliverMessage(new ServerMessage.Reset(fixture.seq));
                case "resendFromSeq" -> deliverMessage(new ServerMessage.Resend(attempt, value.longValue(), 0));
                case "editsPart" -> {
                    byte[] page = createEdits(ClientFixture.createRemoteEntry(Delta.insertAt(0, LARGE_TEXT)))
                            .toBytes();
                    deliverMessage(new ServerMessage.EditsPart(
                            fixture.seq + 1, page.length, value.get(0).intValue(), copyRange(page, value)));
                }
                case "snapshotPart" -> {
                    ServerMessage.Snapshot whole = ClientFixture.createSnapshot(1, LARGE_TEXT + "\n");
                    deliverMessage(new ServerMessage.Snapshot(
                            1, whole.checksum(), whole.totalBytes(), copyRange(whole.part(), value)));
                }
                case "pong" -> answerPing(sockets.get(value.intValue()), 0);
                case "pongWithQueueing" -> answerPing(sockets.get(currentIndex), value.intValue());
                case "close" -> sockets.get(currentIndex).listener.onClose("Connection reset");
                case "freezeHandshakes" -> fixture.transport.frozenGateways.addAll(GATEWAYS);
                case "upgrade" -> sockets.get(value.intValue()).listener.onOpen();
                case "refuse" ->
                    sockets.get(value.intValue())
                            .deliverMessages(new ServerMessage.Failure("unavailable", "", true, 0));
                case "skipActions" -> actions.clear();
                case "expectOpenCount" ->
                    assertThat(sockets).filteredOn(socket -> !socket.closed).hasSize(value.intValue());
                case "waitForConnect" ->
                    assertThat(fixture.simulation.runUntil(() -> !fixture.getSocket().closed, Duration.ofSeconds(5)))
                            .isTrue();
                case "opened" -> deliverOpened(value.path("snapshotOffset").intValue());
                case "expect" -> {
                    assertThat(actions)
                            .isEqualTo(
                                    value.valueStream().map(JsonNode::textValue).toList());
                    actions.clear();
                }
                case "expectOpen" ->
                    assertThat(sockets.get(value.intValue()).closed).isFalse();
                case "expectClosed" ->
                    assertThat(sockets.get(value.intValue()).closed).isTrue();
                case "length" -> assertThat(fixture.getText()).hasSize(value.intValue());
                default -> throw new IllegalArgumentException("Unknown scenario action=" + action);
            }
        }

        private void appendText(String text) {
            fixture.submit(Delta.insertAt(fixture.client.getLength() - 1, text));
        }

        private void deliverOpened(int snapshotOffset) {
            currentIndex = sockets.size() - 1;
            deliverMessage(new ServerMessage.Opened(
                    ClientFixture.USER,
                    fixture.role,
                    fixture.tokenLifetimeMillis,
                    ClientFixture.GENERATION,
                    Math.max(1, fixture.seq),
                    new byte[0],
                    fixture.seq == 0,
                    fixture.featureLevel,
                    Schema.VERSION,
                    snapshotOffset));
        }

        private ServerMessage.Edits createEdits(Entry entry) {
            return new ServerMessage.Edits(fixture.seq + 1, List.of(entry.toBytes()));
        }

        private static byte[] copyRange(byte[] bytes, JsonNode range) {
            return Arrays.copyOfRange(
                    bytes, range.get(0).intValue(), range.path(1).asInt(bytes.length));
        }

        private static void answerPing(FakeSocket socket, int queueingMillis) {
            List<ClientMessage.Ping> pings = socket.getMessages(ClientMessage.Ping.class);
            socket.deliverMessages(
                    new ServerMessage.Pong(pings.get(pings.size() - 1).id(), queueingMillis));
        }

        private void deliverMessage(ServerMessage message) {
            sockets.get(currentIndex).deliverMessages(message);
        }

        private String describeSubmit(ClientMessage.Submit submit) {
            attempt = submit.attempt();
            return "clientSeq=" + submit.clientSeq() + " baseSeq=" + submit.baseSeq();
        }

        private void recordPart(FakeSocket socket, ClientMessage.SubmitPart part) {
            uploadId = part.uploadId();
            String previous = actions.isEmpty() ? "" : actions.get(actions.size() - 1);
            String description = "SUBMIT_PART " + describeSubmit(part.submit());
            int endOffset = part.offset() + part.submit().delta().length;
            if (previous.endsWith("-" + part.offset())) {
                actions.set(actions.size() - 1, previous.replaceFirst("[0-9]+$", String.valueOf(endOffset)));
            } else {
                recordAction(socket, description + " bytes=" + part.offset() + "-" + endOffset);
            }
        }

        private void recordAction(FakeSocket socket, String action) {
            actions.add(sockets.indexOf(socket) + ": " + action);
        }
    }
}
