package dev.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.cli.local.LocalClusterSpec;
import dev.lattice.gateway.auth.Role;
import dev.lattice.runtime.netty.PortRange;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A local cluster on free ports, with an HTTP client that holds an admin token. */
public final class TestCluster implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    /** A response with a JSON body. */
    public record Response(int status, JsonNode body) {}

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final PortRange ports = PortRange.reserveRange();
    private final LocalCluster cluster;
    private final String token;
    private final AtomicInteger unknownOutcomeCount = new AtomicInteger();

    public TestCluster(Path dataDirectory) throws IOException, InterruptedException {
        this(dataDirectory, 3, LocalClusterSpec.DEFAULT_SHARD_COUNT);
    }

    public TestCluster(Path dataDirectory, int coordinatorCount, int shardCount)
            throws IOException, InterruptedException {
        this(dataDirectory, coordinatorCount, shardCount, stoppedCluster -> {});
    }

    /** Calls {@code prepareCluster} before the nodes are started. */
    public TestCluster(Path dataDirectory, int coordinatorCount, int shardCount, Consumer<LocalCluster> prepareCluster)
            throws IOException, InterruptedException {
        cluster = LocalCluster.create(
                dataDirectory,
                new LocalClusterSpec(2, 3, coordinatorCount, ports.getBasePort(), shardCount, 0, 0, null));
        prepareCluster.accept(cluster);
        cluster.start();
        token = cluster.createTokenIssuer().issueToken("tester", "Tester", "*", Role.ADMIN, true, Duration.ofHours(1));
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    /** Sends a request to {@code /v1/documents/PATH}, and repeats it after a 503 or a 429, as the API prescribes. */
    public Response sendRequest(String method, String path, String body) throws IOException, InterruptedException {
        HttpResponse<String> response = sendRequestAs(token, method, path, body);
        return new Response(response.statusCode(), JSON.readTree(response.body()));
    }

    /** Like {@link #sendRequest}, with another token and a response of any type. A {@code path} that starts with a slash is absolute. */
    public HttpResponse<String> sendRequestAs(
            String bearerToken, String method, String path, String body, String... headers)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            var response = sendRequestOnce(bearerToken, method, path, body, headers);
            OptionalLong retryAfterSeconds = response.headers().firstValueAsLong("Retry-After");
            boolean isUnavailable = response.statusCode() == 503;
            boolean isRateLimited = response.statusCode() == 429 && retryAfterSeconds.isPresent();
            if (!(isUnavailable || isRateLimited) || System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
                return response;
            }
            if (isUnavailable) {
                unknownOutcomeCount.incrementAndGet();
            }
            TimeUnit.SECONDS.sleep(retryAfterSeconds.orElse(1));
        }
    }

    /** Like {@link #sendRequestAs}, without repetition, for tests of limits. */
    public HttpResponse<String> sendRequestOnce(
            String bearerToken, String method, String path, String body, String... headers)
            throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(
                        cluster.getGatewayUrls().get(0).resolve(path.startsWith("/") ? path : "/v1/documents/" + path))
                .header("Authorization", "Bearer " + bearerToken)
                .header("Content-Type", "application/json")
                .method(method, BodyPublishers.ofString(body));
        return client.send((headers.length == 0 ? request : request.headers(headers)).build(), BodyHandlers.ofString());
    }

    /** Creates a document. Only a request that was repeated after a 503 may find that its first attempt has created it. */
    public void createDocument(String documentId, String body) throws IOException, InterruptedException {
        int previousCount = unknownOutcomeCount.get();
        Response response = sendRequest("PUT", documentId, body);
        boolean isCreatedByEarlierAttempt = unknownOutcomeCount.get() > previousCount
                && response.body().path("code").asText().equals("document_exists");
        if (!isCreatedByEarlierAttempt) {
            assertThat(response.status()).as("%s", response.body()).isEqualTo(201);
        }
    }

    public Response submitEdit(String documentId, String clientId, long clientSeq, long baseSeq, String ops)
            throws IOException, InterruptedException {
        return postEdit(documentId + "/edits", clientId, clientSeq, baseSeq, ops);
    }

    /** Like {@link #submitEdit}, and names the document's current generation. */
    public Response submitEditWithGeneration(
            String documentId, String clientId, long clientSeq, long baseSeq, String ops)
            throws IOException, InterruptedException {
        return postEdit(
                documentId + "/edits?generation=" + readGeneration(documentId), clientId, clientSeq, baseSeq, ops);
    }

    public String readGeneration(String documentId) throws IOException, InterruptedException {
        return sendRequestAs(token, "GET", documentId, "")
                .headers()
                .firstValue("Lattice-Generation")
                .orElseThrow();
    }

    private Response postEdit(String path, String clientId, long clientSeq, long baseSeq, String ops)
            throws IOException, InterruptedException {
        return sendRequest(
                "POST",
                path,
                "{\"clientId\":\"%s\",\"clientSeq\":%d,\"baseSeq\":%d,\"delta\":{\"ops\":%s}}"
                        .formatted(clientId, clientSeq, baseSeq, ops));
    }

    public String readText(String documentId) throws IOException, InterruptedException {
        Response response = sendRequest("GET", documentId, "");
        assertThat(response.status()).as("%s", response.body()).isEqualTo(200);
        return String.join("", response.body().at("/content/ops").findValuesAsText("insert"));
    }

    public String createEditorToken(String user) {
        return cluster.createTokenIssuer().issueToken(user, user, "*", Role.EDITOR, false, Duration.ofHours(1));
    }

    /** Runs {@code lattice admin ARGUMENTS} on this cluster. */
    public CommandResult runAdmin(String... arguments) {
        return CommandResult.runCommand(Stream.of(
                        List.of("admin"),
                        List.of(arguments),
                        List.of("--data-dir", cluster.getDataDirectory().toString()))
                .flatMap(List::stream)
                .toArray(String[]::new));
    }

    /** Starts stopped nodes and waits until they are ready. */
    public void startNodes(String... nodeIds) throws InterruptedException {
        Stream.of(nodeIds).forEach(cluster::startNode);
        cluster.waitUntilReady(Stream.of(nodeIds).map(cluster::getNode).toList());
    }

    @Override
    public void close() {
        cluster.killAllNodes();
        ports.close();
    }
}
