package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.GatewayCore;
import dev.lattice.gateway.GatewayEnvironment;
import dev.lattice.gateway.GatewaySettings;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.gateway.common.GatewayMetrics;
import dev.lattice.gateway.http.ApiRequest;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.gateway.http.ConversionQueues;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.gateway.stream.ClientConnection;
import dev.lattice.gateway.stream.ConnectionListener;
import dev.lattice.gateway.stream.UploadStore;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.Network.Service;
import dev.lattice.runtime.budget.FairQueue;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.runtime.budget.TaskQueue;
import dev.lattice.simulation.check.CommitCheck;
import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.cluster.SimulatedCluster;
import dev.lattice.testkit.SimulatedProcess;
import dev.lattice.testkit.Simulation;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A gateway in a simulated cluster, whose HTTP API and streams a test calls with any claims. */
final class ScriptedGateway {
    static final String DOCUMENT_ID = CommitCheck.EXTERNAL_DOCUMENT_PREFIX;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Simulation simulation;
    final SimulatedCluster cluster;
    final SimulatedProcess process;

    @Nullable
    Job lastJob;

    final List<Link> liveLinks = new ArrayList<>();
    private final MemoryBudget budget = new MemoryBudget(96 << 20);
    private final Map<String, Grant> grantsByToken = new HashMap<>();
    private final GatewayCore core;
    private final HttpApi api;

    /** The gateway's end of a stream. */
    static final class Connection implements ClientConnection {
        final List<ServerMessage> messages = new ArrayList<>();
        private @Nullable ConnectionListener listener;

        @Override
        public void send(byte[] frame) {
            for (var reader = new ByteReader(frame); reader.hasRemaining(); ) {
                messages.add(Objects.requireNonNull(ServerMessage.readFrom(reader)));
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public boolean retransmitsPromptly() {
            return true;
        }

        @Override
        public void close() {}
    }

    ScriptedGateway(long seed) {
        var context = new ScheduleContext(seed);
        simulation = context.getSimulation();
        cluster = new SimulatedCluster(context, ScheduleSettings.createSmallestSettings(FeatureLevel.HIGHEST));
        cluster.start();
        process = new SimulatedProcess(simulation, "scripted-gateway");
        core = new GatewayCore(
                new GatewayEnvironment(
                        process,
                        recordLiveLinks(cluster.getNetwork().attachProcess(process), liveLinks),
                        process.createExecutor(),
                        new TaskQueue(process, process.createExecutor(), new FairQueue(2, 1)),
                        new GatewayMetrics(context.getMetrics()),
                        budget,
                        new UploadStore(budget)),
                new GatewaySettings(
                        new GatewayIdentity("scripted-gateway"),
                        cluster.getSequencers().stream().map(Host::getName).toList(),
                        token -> Objects.requireNonNull(grantsByToken.get(token)),
                        new byte[32],
                        UserLimits.DEFAULT));
        api = new HttpApi(core, new ConversionQueues.Permits().createQueues(process, process.createExecutor()));
        process.execute(core::start);
        assertThat(simulation.runUntil(() -> cluster.isHealthy() && core.isReady(), TIMEOUT))
                .isTrue();
    }

    void runFor(Duration duration) {
        simulation.runFor(duration);
    }

    Duration getElapsedTime() {
        return Duration.ofNanos(simulation.getNanoTime());
    }

    /** {@code target} is a path with its query. */
    ApiResponse sendRequest(Grant grant, String method, String target, String body) {
        return sendRequest(grant, method, target, Map.of(), body.getBytes(StandardCharsets.UTF_8));
    }

    ApiResponse sendRequest(Grant grant, String method, String target, Map<String, String> headers, byte[] bytes) {
        return waitForResponse(startRequest(grant, method, target, headers, bytes));
    }

    ApiResponse waitForResponse(CompletableFuture<ApiResponse> response) {
        assertThat(simulation.runUntil(response::isDone, TIMEOUT)).isTrue();
        return response.join();
    }

    CompletableFuture<ApiResponse> startRequest(
            Grant grant, String method, String target, Map<String, String> headers, byte[] bytes) {
        var uri = new QueryStringDecoder(target);
        var request = new ApiRequest(
                method,
                uri.path(),
                uri.parameters(),
                "Bearer " + issueToken(grant),
                headers.get("Idempotency-Key"),
                headers.get("Content-Type"),
                headers.get("If-Match"),
                headers.get("If-None-Match"));
        var response = new CompletableFuture<ApiResponse>();
        var job = budget.startJob(grant.user(), bytes.length);
        lastJob = job;
        process.execute(() -> api.admitRequest(
                request,
                admission -> admission.execute(
                        ByteChunks.wrap(bytes),
                        () -> job,
                        response::complete,
                        refusal -> response.complete(ApiResponse.createProblem(refusal))),
                refusal -> response.complete(ApiResponse.createProblem(refusal))));
        return response.whenComplete((answer, failure) -> job.close());
    }

    /** Opens the document if {@code generation} is 0, and otherwise resumes it from {@code seq}. */
    Connection openStream(Grant grant, long generation, long seq, byte[] resumeToken) {
        return openStream(new ClientMessage.Open(1, issueToken(grant), "tab", generation, seq, resumeToken, false));
    }

    Connection openStream(ClientMessage.Open open) {
        var connection = new Connection();
        process.execute(() -> connection.listener = core.acceptConnection(DOCUMENT_ID, connection));
        sendMessage(connection, open);
        return connection;
    }

    void sendMessage(Connection connection, ClientMessage message) {
        process.execute(() -> Objects.requireNonNull(connection.listener).onMessage(new ByteReader(message.toBytes())));
        runFor(Duration.ofSeconds(1));
    }

    void closeStream(Connection connection) {
        process.execute(() -> Objects.requireNonNull(connection.listener).onClose());
    }

    long getWallClockMillis() {
        return core.getWallClockMillis();
    }

    String issueToken(Grant grant) {
        String token = "token-" + grantsByToken.size();
        grantsByToken.put(token, grant);
        return token;
    }

    private static Network recordLiveLinks(Network network, List<Link> liveLinks) {
        return new Network() {
            @Override
            public Link connect(String address, Service service, LinkListener listener) {
                Link link = network.connect(address, service, listener);
                if (service == Service.LIVE) {
                    liveLinks.add(link);
                }
                return link;
            }

            @Override
            public void listen(Service service, Function<Link, LinkListener> acceptor) {
                network.listen(service, acceptor);
            }

            @Override
            public ClusterLevel getClusterLevel() {
                return network.getClusterLevel();
            }

            @Override
            public ClusterIdentity getClusterIdentity() {
                return network.getClusterIdentity();
            }
        };
    }
}
