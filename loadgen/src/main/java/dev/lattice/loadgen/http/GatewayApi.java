package dev.lattice.loadgen.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.check.DocumentReader;
import dev.lattice.loadgen.typing.ContractText;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.DeltaJson;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Blocking calls to the HTTP API as an administrator. Thread-safe. Failures throw UncheckedIOException. */
public final class GatewayApi implements DocumentReader {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    /** A creation that is refused as overloaded or rate-limited waits behind others, which can take minutes. */
    private static final Duration BUSY_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

    /**
     * A body extends the timeouts by its time at this rate. A retry repeats all of its work, so on a busy machine a large creation would
     * otherwise never finish.
     */
    private static final int MIN_BODY_BYTES_PER_SECOND = 400_000;

    private static final int EDITS_PER_PAGE = 1000;
    private static final int MAX_BACKOFF_EXPONENT = 3;

    public record Placement(long epoch, String owner, List<String> replicas) {}

    private final Target target;
    private final List<URI> gatewayUrls;
    private final String authorization;
    private final HttpClient client;

    /** Each thread keeps to one gateway until it fails, so that many generators hold few connections to each. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<Integer> gatewayIndex = ThreadLocal.withInitial(this::drawGatewayIndex);

    public GatewayApi(Target target) throws IOException {
        this(target, target.createSingleThreadHttpClient());
    }

    private GatewayApi(Target target, HttpClient client) {
        this.target = target;
        this.client = client;
        gatewayUrls = target.gatewayUrls();
        // A user of its own keeps the processes of one run from sharing the per-user limits.
        authorization = "Bearer "
                + target.tokens()
                        .issueAdminToken(
                                "bench-admin-" + ThreadLocalRandom.current().nextInt(1 << 30));
    }

    /** Returns an API that shares the connections of this one, but not its per-user limits. */
    GatewayApi withNewUser() {
        return new GatewayApi(target, client);
    }

    /** Creates a generated contract of {@code characters} code units, and returns false if the ID already exists. */
    public boolean createDocument(String documentId, int characters) {
        var json = new ByteWriter(64 + characters * 3 / 2).writeRaw("{\"content\":".getBytes(StandardCharsets.UTF_8));
        ContractText.writeContentJson(json, documentId, characters).writeByte('}');
        return putDocument(documentId, BodyPublishers.ofByteArray(json.getBuffer(), 0, json.size()));
    }

    /** Returns false if the ID already exists. */
    public boolean createDocument(String documentId, Delta content) {
        JsonNode body = BenchJson.MAPPER.createObjectNode().set("content", DeltaJson.toJson(content));
        return putDocument(documentId, BodyPublishers.ofString(body.toString()));
    }

    /** Returns false if the ID already exists, as it does for a retry after a lost response. */
    public boolean createDocument(String documentId, String body) {
        return putDocument(documentId, BodyPublishers.ofString(body));
    }

    private boolean putDocument(String documentId, BodyPublisher body) {
        HttpResponse<byte[]> response = sendRequest("PUT", documentId, body, RETRY_TIMEOUT);
        if (response.statusCode() == 409) {
            return false;
        }
        parseResponse(response);
        return true;
    }

    /** Sends a request that must succeed, and is safe to repeat. {@code path} follows {@code /v1/documents/}. */
    public JsonNode sendChange(String method, String path, String body) {
        return parseResponse(sendRequest(method, path, BodyPublishers.ofString(body), RETRY_TIMEOUT));
    }

    @Override
    public List<StoredEdit> readEdits(String documentId, long afterSeq) {
        var edits = new ArrayList<StoredEdit>();
        String path = documentId + "/edits?after=" + afterSeq + "&limit=" + EDITS_PER_PAGE;
        for (JsonNode edit : readJson(path, RETRY_TIMEOUT).required("edits")) {
            var entry = new Entry(
                    edit.required("user").asText(),
                    edit.required("clientId").asText(),
                    edit.required("clientSeq").asLong(),
                    edit.required("time").asLong(),
                    DeltaCodec.encode(DeltaJson.fromJson(edit.required("delta"))));
            edits.add(new StoredEdit(edit.required("seq").asLong(), entry));
        }
        return edits;
    }

    @Override
    public StoredContent readContent(String documentId) {
        JsonNode document = readJson(documentId, RETRY_TIMEOUT);
        return new StoredContent(document.required("seq").asLong(), DeltaJson.fromJson(document.required("content")));
    }

    public Placement readPlacement(String documentId, Duration timeout) {
        JsonNode placement = readJson(documentId + "/placement", timeout);
        var replicas = new ArrayList<String>();
        placement.required("replicas").forEach(replica -> replicas.add(replica.asText()));
        return new Placement(
                placement.required("epoch").asLong(),
                placement.required("owner").asText(),
                replicas);
    }

    private JsonNode readJson(String path, Duration timeout) {
        return parseResponse(sendRequest("GET", path, BodyPublishers.noBody(), timeout));
    }

    private static JsonNode parseResponse(HttpResponse<byte[]> response) {
        try {
            if (response.statusCode() >= 300) {
                throw describeFailure(response);
            }
            return BenchJson.MAPPER.readTree(response.body());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception.getMessage(), exception);
        }
    }

    /** Retries on other gateways while the outcome is unknown or the cluster is busy; every request is idempotent. */
    private HttpResponse<byte[]> sendRequest(String method, String path, BodyPublisher body, Duration timeout) {
        Duration bodyTime = Duration.ofSeconds(body.contentLength() / MIN_BODY_BYTES_PER_SECOND);
        long deadlineNanos = System.nanoTime() + timeout.plus(bodyTime).toNanos();
        long busyDeadlineNanos = System.nanoTime() + BUSY_TIMEOUT.toNanos();
        try {
            for (int failureCount = 0; ; failureCount++) {
                URI url = gatewayUrls.get(gatewayIndex.get()).resolve("/v1/documents/" + path);
                HttpRequest request = HttpRequest.newBuilder(url)
                        .method(method, body)
                        .header("Authorization", authorization)
                        .header("Content-Type", "application/json")
                        .timeout(Collections.min(List.of(timeout, REQUEST_TIMEOUT))
                                .plus(bodyTime))
                        .build();
                try {
                    HttpResponse<byte[]> response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
                    if (response.statusCode() >= 500 || response.statusCode() == 429) {
                        if (method.equals("PUT") && isBusy(response)) {
                            deadlineNanos = Math.min(
                                    busyDeadlineNanos,
                                    System.nanoTime() + timeout.plus(bodyTime).toNanos());
                        }
                        throw describeFailure(response);
                    }
                    return response;
                } catch (IOException exception) {
                    gatewayIndex.set(drawGatewayIndex());
                    if (System.nanoTime() > deadlineNanos || isCertificateFailure(exception)) {
                        throw new UncheckedIOException(method + " " + url + " failed: " + exception, exception);
                    }
                }
                Thread.sleep(
                        ThreadLocalRandom.current().nextInt(50, 250) << Math.min(failureCount, MAX_BACKOFF_EXPONENT));
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new UncheckedIOException(new InterruptedIOException(method + " " + path + " was interrupted"));
        }
    }

    private static boolean isBusy(HttpResponse<byte[]> response) {
        return response.statusCode() == 429
                || new String(response.body(), StandardCharsets.UTF_8).contains("\"overloaded\"");
    }

    /** A handshake also fails if the gateway closes the connection, which is worth a retry. */
    private static boolean isCertificateFailure(IOException failure) {
        return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(CertificateException.class::isInstance);
    }

    private static IOException describeFailure(HttpResponse<byte[]> response) {
        return new IOException("%s answered status=%d: %s"
                .formatted(response.uri(), response.statusCode(), new String(response.body(), StandardCharsets.UTF_8)));
    }

    private int drawGatewayIndex() {
        return ThreadLocalRandom.current().nextInt(gatewayUrls.size());
    }
}
