package dev.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs test-vectors/client-scenarios.json, which the TypeScript SDK also runs. Its README describes the steps. */
class ClientScenarioTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private record Submission(long clientSeq, long baseSeq, long attempt, Delta delta, boolean continuation) {}

    @TestFactory
    Stream<DynamicTest> runScenarios() throws IOException {
        JsonNode scenarios =
                MAPPER.readTree(Path.of("../test-vectors/client-scenarios.json").toFile());
        assertThat(scenarios.size()).isPositive();
        return scenarios
                .valueStream()
                .map(scenario -> DynamicTest.dynamicTest(
                        scenario.required("name").textValue(), () -> new ScenarioRunner().runScenario(scenario)));
    }

    private static Delta parseOps(JsonNode ops) {
        return DeltaJson.fromJson(MAPPER.createObjectNode().set("ops", ops));
    }

    private static long getLong(JsonNode node, String field) {
        return node.required(field).longValue();
    }

    private static final class ScenarioRunner {
        private final ClientFixture fixture = new ClientFixture();
        private int checkedSubmitCount;

        void runScenario(JsonNode scenario) {

            fixture.openDocument(scenario.required("text").textValue());
            for (JsonNode step : scenario.required("steps")) {
                try {
                    step.forEachEntry(this::runStep);
                } catch (AssertionError failure) {
                    throw new AssertionError(scenario.required("name") + " failed at step " + step, failure);
                }
            }
        }

        private void runStep(String action, JsonNode value) {
            switch (action) {
                case "submit" -> fixture.submit(parseOps(value));
                case "entries" ->
                    fixture.deliverEntries(
                            value.valueStream().map(this::createEntry).toArray(Entry[]::new));
                case "resend" ->
                    deliverMessage(new ServerMessage.Resend(
                            getSubmits().get(0).attempt() + getLong(value, "attempt"),
                            getLong(value, "minBaseSeq"),
                            value.required("retryAfterMillis").intValue()));
                case "reset" -> deliverMessage(new ServerMessage.Reset(value.longValue()));
                case "rejected" ->
                    deliverMessage(new ServerMessage.Rejected(
                            "schema_violation",
                            "",
                            fixture.client.getClientId(),
                            getLong(value, "lastClientSeq"),
                            getLong(value, "lastSeq")));
                case "checksum" ->
                    deliverMessage(new ServerMessage.Heartbeat(fixture.seq, 4000, true, (int) value.longValue()));
                case "advanceMillis" -> fixture.advanceWithHeartbeats(value.longValue());
                case "disconnect" -> fixture.getSocket().listener.onClose("Connection reset");
                case "resume" -> {
                    assertThat(fixture.waitForOpenMessage().getOpenMessage().seq())
                            .isEqualTo(getLong(value, "seq"));
                    deliverMessage(fixture.createOpened(getLong(value, "headSeq"), false));
                }
                case "expect" -> value.forEachEntry(this::checkExpectation);
                default -> throw new IllegalArgumentException("Unknown scenario action=" + action);
            }
        }

        private void checkExpectation(String name, JsonNode expected) {
            switch (name) {
                case "submits" -> checkSubmits(expected);
                case "text" -> assertThat(fixture.getText()).isEqualTo(expected.textValue());
                case "seq" -> assertThat(fixture.client.getSeq()).isEqualTo(expected.longValue());
                case "status" ->
                    assertThat(fixture.client.getStatus().name()).isEqualToIgnoringCase(expected.textValue());
                case "rejectedText" ->
                    assertThat(fixture.rejections.stream()
                                    .flatMap(rejection -> rejection.edits().stream())
                                    .map(Delta::getInsertedText)
                                    .collect(Collectors.joining()))
                            .isEqualTo(expected.textValue());
                default -> throw new IllegalArgumentException("Unknown expectation name=" + name);
            }
        }

        private void checkSubmits(JsonNode expected) {
            List<ClientMessage.Submit> submits = getSubmits();
            assertThat(submits.subList(checkedSubmitCount, submits.size()))
                    .map(submit -> new Submission(
                            submit.clientSeq(),
                            submit.baseSeq(),
                            submit.attempt() - submits.get(0).attempt(),
                            DeltaCodec.readDelta(new ByteReader(submit.delta())),
                            submit.continuation()))
                    .isEqualTo(expected.valueStream()
                            .map(submit -> new Submission(
                                    getLong(submit, "clientSeq"),
                                    getLong(submit, "baseSeq"),
                                    getLong(submit, "attempt"),
                                    parseOps(submit.required("ops")),
                                    submit.path("continuation").asBoolean()))
                            .toList());
            checkedSubmitCount = submits.size();
        }

        private Entry createEntry(JsonNode entry) {
            Delta delta = parseOps(entry.required("ops"));
            if (!entry.has("ownClientSeq")) {
                return ClientFixture.createRemoteEntry(delta);
            }
            return new Entry(
                    entry.path("user").asText(ClientFixture.USER),
                    fixture.client.getClientId(),
                    getLong(entry, "ownClientSeq"),
                    0,
                    DeltaCodec.encode(delta));
        }

        private List<ClientMessage.Submit> getSubmits() {
            return fixture.transport.sockets.stream()
                    .flatMap(socket -> socket.getMessages(ClientMessage.Submit.class).stream())
                    .toList();
        }

        private void deliverMessage(ServerMessage message) {
            fixture.getSocket().deliverMessages(message);
        }
    }
}
