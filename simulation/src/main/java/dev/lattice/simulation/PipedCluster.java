package dev.lattice.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lattice.client.ClientTransport;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.cluster.SimulatedCluster;
import dev.lattice.simulation.cluster.SimulatedWebSockets;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** A cluster whose clients are in another process. See web/client/test/support/simulation. */
final class PipedCluster {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final SimulatedProcess process;
    private final Map<Integer, ClientTransport.Socket> sockets = new HashMap<>();
    private final long startNanos;
    private ArrayNode events = JsonNodeFactory.instance.arrayNode();

    PipedCluster(long seed, int featureLevel) {
        var context = new ScheduleContext(seed);
        simulation = context.getSimulation();
        cluster = new SimulatedCluster(context, ScheduleSettings.createSmallestSettings(featureLevel));
        process = new SimulatedProcess(simulation, "clients");
        cluster.start();
        if (!simulation.runUntil(cluster::isHealthy, START_TIMEOUT)) {
            throw new AssertionError("The cluster has not started: " + cluster.describeState());
        }
        startNanos = simulation.getNanoTime();
    }

    /**
     * Schedules the {@code commands} of {@code call}, and runs until its {@code untilMillis}, or for {@code lookaheadMillis} past
     * the first event. Returns the time and the events.
     */
    JsonNode runCall(JsonNode call) {
        for (JsonNode command : call.get("commands")) {
            process.schedule(
                    getDelayUntil(command.get("timeMillis").asLong()).toNanos(), () -> executeCommand(command));
        }
        long untilMillis = call.get("untilMillis").asLong();
        if (simulation.runUntil(() -> !events.isEmpty(), getDelayUntil(untilMillis))) {
            untilMillis = Math.min(
                    untilMillis, getTimeMillis() + call.get("lookaheadMillis").asLong());
            simulation.runFor(getDelayUntil(untilMillis));
        }
        ObjectNode answer = JsonNodeFactory.instance.objectNode().put("timeMillis", untilMillis);
        answer.set("events", events);
        events = events.arrayNode();
        return answer;
    }

    private void executeCommand(JsonNode command) {
        int id = command.path("id").asInt();
        String documentId = command.get("documentId").asText();
        switch (command.get("type").asText()) {
            case "open" ->
                openSocket(id, documentId, URI.create(command.get("url").asText()));
            case "send" ->
                getSocket(id)
                        .send(Base64.getDecoder().decode(command.get("bytes").asText()));
            case "close" -> getSocket(id).close();
            case "killOwner" -> restartOwner(documentId);
            case "raiseLevel" -> cluster.raiseFeatureLevel();
            default ->
                PipedRequests.sendRequest(
                        cluster.getGateways().get(0),
                        command,
                        body -> addEvent(id, "response").set("body", body));
        }
    }

    private ClientTransport.Socket getSocket(int id) {
        return Objects.requireNonNull(sockets.get(id));
    }

    private void openSocket(int id, String documentId, URI url) {
        var listener = new ClientTransport.Listener() {
            @Override
            public void onOpen() {
                addEvent(id, "open");
            }

            @Override
            public void onMessage(ByteReader message) {
                addEvent(id, "frame").put("bytes", message.readRaw(message.getRemainingBytes()));
            }

            @Override
            public void onReadProgress() {}

            @Override
            public void onUpgradeRejected(String cause) {
                onClose(cause);
            }

            @Override
            public void onClose(String cause) {
                addEvent(id, "close");
            }
        };
        sockets.put(id, new SimulatedWebSockets(cluster.getNetwork(), process).connect(url, documentId, listener));
    }

    private void restartOwner(String documentId) {
        SequencerHost owner =
                cluster.findSequencer(cluster.getRecord(documentId).owner()).orElseThrow();
        owner.kill();
        simulation.schedule(RESTART_DELAY.toNanos(), owner::start);
    }

    private ObjectNode addEvent(int id, String type) {
        return events.addObject()
                .put("timeMillis", getTimeMillis())
                .put("id", id)
                .put("type", type);
    }

    private long getTimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(simulation.getNanoTime() - startNanos);
    }

    private Duration getDelayUntil(long timeMillis) {
        return Duration.ofMillis(timeMillis).minusNanos(simulation.getNanoTime() - startNanos);
    }
}
