package dev.lattice.gateway;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.TokenVerifier;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.gateway.common.GatewayMetrics;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.stream.UploadStore;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.NodeAddress;
import dev.lattice.runtime.budget.FairQueue;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.runtime.budget.TaskQueue;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A simulated gateway and two fake sequencers, of which the first owns the document. */
final class GatewayFixture {
    static final String DOCUMENT = "deal-42";
    private static final List<NodeAddress> NODES = List.of(new NodeAddress("s1", "s1"), new NodeAddress("s2", "s2"));

    final Simulation simulation;
    final SimulatedNetwork network;
    final FakeStore store;
    final SimulatedProcess gatewayProcess;
    final SimulatedProcess firstProcess;
    final SimulatedProcess secondProcess;
    final FakeSequencer first;
    final FakeSequencer second;
    final GatewayCore core;

    /** As with a heap of 256 MiB. */
    final MemoryBudget budget = new MemoryBudget(96 << 20);

    final FairQueue maskPermits = new FairQueue(2, 1);
    final MeterRegistry registry = new SimpleMeterRegistry();
    private final Map<String, Grant> grants = new HashMap<>();
    private int clientCount;

    GatewayFixture() {
        this(1, UserLimits.DEFAULT);
    }

    GatewayFixture(long seed, UserLimits limits) {
        this(seed, limits, new GatewayIdentity("gateway"));
    }

    /** The first sequencer is in the cell of {@code identity}, and the second in the cell "other". */
    GatewayFixture(long seed, UserLimits limits, GatewayIdentity identity) {
        this(seed, limits, identity, FeatureLevel.HIGHEST);
    }

    GatewayFixture(long seed, UserLimits limits, GatewayIdentity identity, int featureLevel) {
        this(seed, limits, identity, featureLevel, new byte[32]);
    }

    GatewayFixture(long seed, UserLimits limits, GatewayIdentity identity, int featureLevel, byte[] resumeSecret) {
        this(seed, limits, identity, featureLevel, resumeSecret, new FakeStore());
    }

    GatewayFixture(
            long seed,
            UserLimits limits,
            GatewayIdentity identity,
            int featureLevel,
            byte[] resumeSecret,
            FakeStore store) {
        this.store = store;
        simulation = new Simulation(seed);
        network = new SimulatedNetwork(simulation);
        firstProcess = new SimulatedProcess(simulation, "s1");
        first = new FakeSequencer(firstProcess, network.attachProcess(firstProcess), "s1", NODES, store);
        secondProcess = new SimulatedProcess(simulation, "s2");
        second = new FakeSequencer(secondProcess, network.attachProcess(secondProcess), "s2", NODES, store);
        first.featureLevel = featureLevel;
        second.featureLevel = featureLevel;
        first.cell = identity.cell();
        second.cell = "other";
        first.announceOwner(1, "s1");
        second.announceOwner(1, "s1");
        store.createDocument(DOCUMENT, Delta.insertAt(0, "hello\n"));
        gatewayProcess = new SimulatedProcess(simulation, "gateway");
        TokenVerifier verifier = token -> Optional.ofNullable(grants.get(token))
                .orElseThrow(() -> new RefusalException(ErrorCode.INVALID_TOKEN, "Unknown token"));
        core = new GatewayCore(
                new GatewayEnvironment(
                        gatewayProcess,
                        network.attachProcess(gatewayProcess),
                        gatewayProcess.createExecutor(),
                        new TaskQueue(gatewayProcess, gatewayProcess.createExecutor(), maskPermits),
                        new GatewayMetrics(registry),
                        budget,
                        new UploadStore(budget)),
                // The owner is not a seed: the gateway must learn its address.
                new GatewaySettings(identity, List.of("s2"), verifier, resumeSecret, limits));
        core.start();
        runMillis(300);
    }

    /** Puts the gateway over its CPU budget for the next 100 ms. */
    void exhaustBudget() {
        core.getHealth().getBatchDelay().recordItems(2_500, gatewayProcess.getNanoTime());
    }

    void runMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    String createToken(String user, String documentId, Role role, boolean history, Duration lifetime) {
        long expiresAtMillis = gatewayProcess.getWallClockMillis() + lifetime.toMillis();
        return createToken(new Grant(user, "Name of " + user, documentId, role, history, expiresAtMillis, 0, 0));
    }

    String createToken(Grant grant) {
        String token = "token-" + grants.size();
        grants.put(token, grant);
        return token;
    }

    /** Makes the verifier refuse {@code token}, as if its key had left the key set. */
    void removeSigningKey(String token) {
        grants.remove(token);
    }

    String createEditorToken(String user) {
        return createToken(user, DOCUMENT, Role.EDITOR, false, Duration.ofHours(1));
    }

    /** Connects and sends OPEN, without running the simulation. */
    FakeConnection startOpen(String token, long generation, long seq, byte[] resumeToken, boolean acceptsSnapshot) {
        var connection = new FakeConnection(core, DOCUMENT, seq);
        connection.sendToGateway(new ClientMessage.Open(
                1, token, "client-" + ++clientCount, generation, seq, resumeToken, acceptsSnapshot));
        return connection;
    }

    FakeConnection startOpen(String token) {
        return startOpen(token, 0, 0, new byte[0], false);
    }

    /** Opens {@code documentId} as a client of this release, and waits for the answer. */
    FakeConnection openWithChoice(String documentId, int routeKey, GatewayChoice choice) {
        var connection = new FakeConnection(core, documentId, 0);
        String token = createToken("bob", "*", Role.EDITOR, false, Duration.ofHours(1));
        connection.sendToGateway(new ClientMessage.Open(
                1, token, "client", 0, 0, new byte[0], false, 2, 1, PartialDownload.NONE, routeKey, choice));
        runMillis(50);
        return connection;
    }

    FakeConnection startResume(String token, FakeConnection previous) {
        ServerMessage.Opened opened = previous.received.getLast(ServerMessage.Opened.class);
        return startOpen(token, opened.generation(), previous.received.getSeq(), opened.resumeToken(), false);
    }

    FakeConnection open(String token) {
        FakeConnection connection = startOpen(token);
        runMillis(50);
        return connection;
    }

    FakeConnection openEditor(String user) {
        return open(createEditorToken(user));
    }

    String getStoredText() {
        return store.getLog(DOCUMENT).content.getText();
    }

    double getGauge(String name) {
        return registry.get("lattice.gateway." + name).gauge().value();
    }

    static <T> List<T> selectByType(List<?> values, Class<T> type) {
        return values.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
