package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lattice.gateway.auth.Role;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpServerTest {
    private static final String DOCUMENT_PATH = "/v1/documents/deal-42";
    private static final String EDITS_PATH = DOCUMENT_PATH + "/edits";
    private static final String ADMIN = ServerFixture.createToken("*", Role.ADMIN, false);
    private static final String EDITOR = ServerFixture.createToken("deal-42", Role.EDITOR, false);
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ServerFixture fixture = new ServerFixture(config -> config.metricsSupplier(() -> "metric 1\n")
            .gatewayUrls(List.of(URI.create("https://Gateway-2.invalid:443/")))
            .allowedOrigins(List.of("https://app.invalid")));

    @BeforeEach
    void createDocument() {
        fixture.createDocument("deal-42", "hello\n");
    }

    @AfterEach
    void stopServer() {
        fixture.close();
    }

    @Test
    void createsEditsAndReadsDocument() throws Exception {
        String path = "/v1/documents/new";
        assertJson(send("PUT", path, ADMIN, "{'text':'a😀'}"), 201, "{'id':'new','seq':1}");
        assertProblem(send("PUT", path, ADMIN, ""), ErrorCode.DOCUMENT_EXISTS);
        String delta = "{'ops':[{'retain':1},{'insert':'b','attributes':{'bold':true}}]}";
        assertJson(send("POST", path + "/edits", ADMIN, createEdit("c", delta)), 200, "{'seq':2}");

        assertJson(
                send("GET", path, ADMIN, ""),
                200,
                "{'id':'new','seq':2,'content':{'ops':[{'insert':'a'},{'insert':'b','attributes':{'bold':true}},{'insert':'😀\\n'}]}}");
        assertJson(
                send("GET", path + "/edits?after=1&limit=5", ADMIN, ""),
                200,
                "{'edits':[{'seq':2,'user':'alice','clientId':'c','clientSeq':1,'time':7,'delta':" + delta + "}]}");
        assertJson(send("GET", path + "/edits?after=2", ADMIN, ""), 200, "{'edits':[]}");
        assertJson(
                send("GET", path + "/placement", ADMIN, ""),
                200,
                "{'shard':0,'epoch':1,'owner':'s1','replicas':['s1']}");
    }

    @Test
    void answersHeadAndNotModifiedWithoutBody() throws Exception {
        String request = "%s " + DOCUMENT_PATH + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + ADMIN
                + "\r\n%sConnection: close\r\n\r\n";
        int bodyLength = send("GET", DOCUMENT_PATH, ADMIN, "").body().length();

        assertThat(exchangeRaw(request.formatted("HEAD", "")))
                .startsWith("HTTP/1.1 200")
                .contains("content-length: " + bodyLength)
                .endsWith("\r\n\r\n");
        assertThat(exchangeRaw(request.formatted("GET", "If-None-Match: *\r\n")))
                .startsWith("HTTP/1.1 304")
                .doesNotContainIgnoringCase("content-length")
                .endsWith("\r\n\r\n");
    }

    @Test
    void refusesEditWithClientIdOfRestore() throws Exception {
        assertProblem(
                send("POST", EDITS_PATH, EDITOR, createEdit("restore:1:2", "{'ops':[{'insert':'x'}]}")),
                ErrorCode.MALFORMED_REQUEST);
    }

    @Test
    void createsEmptyAndVeryLargeDocuments() throws Exception {
        send("PUT", "/v1/documents/empty", ADMIN, "");
        assertJson(
                send("GET", "/v1/documents/empty", ADMIN, ""),
                200,
                "{'id':'empty','seq':1,'content':{'ops':[{'insert':'\\n'}]}}");

        fixture.runOnSequencer(owner -> owner.contentExecutor = ForkJoinPool.commonPool());
        String text = "合".repeat(10_000_000);
        HttpRequest.Builder request = createRequest("PUT", "/v1/documents/large", ADMIN, "{'text':'" + text + "'}");
        assertThat(send(request.expectContinue(true)).statusCode()).isEqualTo(201);
        assertThat(send("GET", "/v1/documents/large", ADMIN, "").body().contains(text + "\\n"))
                .isTrue();
    }

    @Test
    void enforcesRolesAndHistoryPermission() throws Exception {
        String viewer = ServerFixture.createToken("deal-42", Role.VIEWER, true);
        assertProblem(send("GET", DOCUMENT_PATH, "wrong", ""), ErrorCode.INVALID_TOKEN);
        assertProblem(send(HttpRequest.newBuilder(createUri(DOCUMENT_PATH))), ErrorCode.INVALID_TOKEN);
        assertProblem(send("GET", "/v1/documents/other", EDITOR, ""), ErrorCode.FORBIDDEN);
        assertProblem(send("POST", EDITS_PATH, viewer, createEdit("c", "{'ops':[]}")), ErrorCode.FORBIDDEN);
        assertProblem(send("PUT", DOCUMENT_PATH, viewer, ""), ErrorCode.FORBIDDEN);
        assertProblem(send("GET", DOCUMENT_PATH + "/placement", EDITOR, ""), ErrorCode.FORBIDDEN);
        assertProblem(send("GET", DOCUMENT_PATH + "?seq=1", EDITOR, ""), ErrorCode.HISTORY_FORBIDDEN);
        assertProblem(send("GET", EDITS_PATH + "?after=0", EDITOR, ""), ErrorCode.HISTORY_FORBIDDEN);
        assertThat(send("GET", EDITS_PATH + "?after=0", viewer, "").statusCode())
                .isEqualTo(200);
    }

    @Test
    void refusesMalformedRequestsWithoutChangingDocument() throws Exception {
        for (String body : List.of(
                "",
                "{",
                "[]",
                "{}",
                "{'clientId':1}",
                "{'unknown':1}",
                createEdit("a b", "{'ops':[]}"),
                createEdit("c", "{'ops':[]}") + "{}",
                createEdit("c", "{'ops':[]},'baseSeq':1"),
                createEdit("c", "[".repeat(100_000)),
                createEdit("c", "{'ops':[{'retain':0},"),
                "{'clientId':'c','clientSeq':1e0,'baseSeq':1,'delta':{'ops':[]}}",
                "{'clientId':'c','clientSeq':99999999999999999999,'baseSeq':1,'delta':{'ops':[]}}")) {
            assertProblem(send("POST", EDITS_PATH, EDITOR, body), ErrorCode.MALFORMED_REQUEST);
        }
        for (String path : List.of(
                EDITS_PATH + "?after=-1",
                EDITS_PATH + "?limit=0",
                DOCUMENT_PATH + "?seq=x",
                "/v1/documents/a%20b",
                DOCUMENT_PATH + "/stream")) {
            assertProblem(send("GET", path, ADMIN, ""), ErrorCode.MALFORMED_REQUEST);
        }
        assertProblem(
                send("PUT", "/v1/documents/new", ADMIN, "{'text':'a','content':{'ops':[]}}"),
                ErrorCode.MALFORMED_REQUEST);
        assertProblem(
                send("PUT", "/v1/documents/new", ADMIN, "{'content':{'ops':[{'insert':'a\\r\\n'}]}}"),
                ErrorCode.SCHEMA_VIOLATION);
        assertThat(send("PUT", "/v1/documents/new", ADMIN, "{'content':{'ops':[{'insert':'\\ud83d\\n'}]}}")
                        .statusCode())
                .isEqualTo(400);
        assertProblem(send("GET", "/v1/documents/new", ADMIN, ""), ErrorCode.DOCUMENT_NOT_FOUND);
        assertProblem(send("GET", "/v1/unknown", ADMIN, ""), ErrorCode.NOT_FOUND);
        HttpResponse<String> wrongMethod = send("PATCH", EDITS_PATH, ADMIN, "");
        assertProblem(wrongMethod, ErrorCode.METHOD_NOT_ALLOWED);
        assertThat(wrongMethod.headers().firstValue("Allow")).contains("POST, GET, HEAD");

        assertThat(MAPPER.readTree(send("GET", DOCUMENT_PATH, EDITOR, "").body())
                        .get("seq")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void invalidDeltaGetsItsOwnCodeAndClosesClientId() throws Exception {
        Map<String, ErrorCode> expectedCodes = Map.of(
                "{'ops':[{'retain':0},{'insert':'x'}]}",
                ErrorCode.INVALID_DELTA,
                "{'ops':[{'retain':99},{'insert':'x'}]}",
                ErrorCode.INVALID_DELTA,
                "null",
                ErrorCode.INVALID_DELTA,
                "{'ops':[{'insert':'x','attributes':{'color':{'a':[1]}}}]}",
                ErrorCode.SCHEMA_VIOLATION,
                "{'ops':[{'insert':'" + "x".repeat(Schema.MAX_EDIT_INSERTED_LENGTH + 1) + "'}]}",
                ErrorCode.EDIT_TOO_LARGE);
        for (Map.Entry<String, ErrorCode> expected : expectedCodes.entrySet()) {
            String clientId = "client-" + expected.getKey().hashCode();
            assertProblem(
                    send("POST", EDITS_PATH, EDITOR, createEdit(clientId, expected.getKey())), expected.getValue());
            assertProblem(
                    send("POST", EDITS_PATH, EDITOR, createEdit(clientId, "{'ops':[{'insert':'x'}]}")),
                    ErrorCode.CLIENT_CLOSED);
        }
    }

    @Test
    void refusesOversizedAndUnauthenticatedBodiesBeforeTheyArrive() throws Exception {
        String head = "POST " + EDITS_PATH + " HTTP/1.1\r\nConnection: close\r\nContent-Length: 9000000000\r\n";
        assertThat(exchangeRaw(head + "Authorization: Bearer " + EDITOR + "\r\n\r\n"))
                .startsWith("HTTP/1.1 413")
                .contains("request_too_large");
        assertThat(exchangeRaw(head + "Expect: 100-continue\r\n\r\n")).startsWith("HTTP/1.1 401");

        var chunkedBody =
                HttpRequest.BodyPublishers.fromPublisher(HttpRequest.BodyPublishers.ofByteArray(new byte[33 << 20]));
        assertProblem(
                send(createRequest("POST", EDITS_PATH, EDITOR, "").POST(chunkedBody)), ErrorCode.REQUEST_TOO_LARGE);
    }

    @Test
    void refusesUploadBeyondShareBeforeItsBodyAndReleasesAbandonedOnes() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try {
            String statusLine;
            do {
                Socket socket = fixture.connectSocket();
                sockets.add(socket);
                socket.getOutputStream()
                        .write(("PUT /v1/documents/new HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + ADMIN
                                        + "\r\nExpect: 100-continue\r\nContent-Length: 60000000\r\n\r\n")
                                .getBytes(StandardCharsets.US_ASCII));
                statusLine = new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
            } while (statusLine.equals("HTTP/1.1 100") && sockets.size() < 1_000);

            assertThat(statusLine).isEqualTo("HTTP/1.1 429");
            assertThat(sockets).hasSizeGreaterThan(1);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
        ServerFixture.waitUntil(() -> fixture.getGauge("budget.bytes") == 0);
    }

    @Test
    void answersInvalidHttpAndHandshakesWithProblems() throws Exception {
        assertThat(exchangeRaw("nonsense\r\n\r\n")).contains("400", "malformed_request");
        assertThat(exchangeRaw("GET /%zz HTTP/1.0\r\n\r\n")).contains("malformed_request");
        assertThat(exchangeRaw("GET / HTTP/1.1\r\nX: " + "x".repeat(20_000) + "\r\n\r\n"))
                .contains("malformed_request");
        assertThat(exchangeRaw("POST " + EDITS_PATH + " HTTP/1.1\r\nAuthorization: Bearer " + EDITOR
                        + "\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"))
                .contains("malformed_request");
        assertThat(exchangeRaw(BlockingWebSocket.createHandshake("deal-42", "lattice.v9", "Connection: close\r\n")))
                .contains("unsupported_protocol");
        assertThat(exchangeRaw(BlockingWebSocket.createHandshake(
                        "deal-42", "lattice.v1", "Origin: https://other.invalid\r\nConnection: close\r\n")))
                .startsWith("HTTP/1.1 403");
    }

    @Test
    void answersPipelinedRequestsInOrder() throws Exception {
        String read = "GET " + DOCUMENT_PATH + " HTTP/1.1\r\nAuthorization: Bearer " + EDITOR + "\r\n\r\n";
        String refused = "POST " + EDITS_PATH + " HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";

        assertThat(exchangeRaw(read + refused + "GET /healthz HTTP/1.1\r\n\r\n" + read
                        + "GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .containsSubsequence("hello", "invalid_token", "ok\n", "hello", "metric 1");
    }

    @Test
    void appliesOriginRules() throws Exception {
        for (String origin : List.of(
                "https://app.invalid",
                "https://gateway-2.invalid",
                createUri("").toString())) {
            HttpResponse<String> preflight =
                    send(createRequest("OPTIONS", EDITS_PATH, "", "").header("Origin", origin));
            assertThat(preflight.statusCode()).isEqualTo(204);
            assertThat(preflight.headers().firstValue("Access-Control-Allow-Origin"))
                    .contains(origin);
            assertThat(send(createRequest("GET", DOCUMENT_PATH, "wrong", "").header("Origin", origin))
                            .headers()
                            .firstValue("Access-Control-Allow-Origin"))
                    .contains(origin);
        }
        assertProblem(
                send(createRequest("GET", DOCUMENT_PATH, EDITOR, "").header("Origin", "https://other.invalid")),
                ErrorCode.FORBIDDEN);
    }

    @Test
    void servesEditorFilesOnly() throws Exception {
        HttpResponse<String> page = send("GET", "/", "", "");

        assertThat(page.body()).contains("<title>");
        assertThat(page.headers().firstValue("Content-Security-Policy").orElseThrow())
                .contains(
                        "default-src 'none'", "connect-src 'self' https://gateway-2.invalid wss://gateway-2.invalid;");
        assertProblem(send("GET", "/missing.js", "", ""), ErrorCode.NOT_FOUND);
        assertThat(exchangeRaw("GET /../editor/index.html HTTP/1.0\r\n\r\n")).contains("not_found");
    }

    @ParameterizedTest
    @CsvSource({"//, /", "//editor//, /", "//%23doc=a, /#doc=a", "/doc=a&token=b, /#doc=a&token=b"})
    void redirectsMangledEditorLink(String path, String expectedLocation) throws Exception {
        assertThat(send("GET", path, "", "").headers().firstValue("Location")).contains(expectedLocation);
    }

    @Test
    void servesPageThatNeedsNoAssetAndRevalidatesIt() throws Exception {
        HttpResponse<String> page = send("GET", "/", "", "");

        assertThat(page.body())
                .contains(
                        "<script type=\"module\">alert(\"$1<\\/script>\\x3C!--\");\n</script>",
                        "<style>p{margin:0}\n</style>")
                .doesNotContain("assets");
        String entityTag = page.headers().firstValue("ETag").orElseThrow();
        assertThat(send(createRequest("GET", "/", "", "").header("If-None-Match", "W/" + entityTag))
                        .statusCode())
                .isEqualTo(304);
    }

    @Test
    void answersAssetOfAnotherReleaseWithItsUncachedCounterpart() throws Exception {
        HttpResponse<String> counterpart = send("GET", "/assets/index-DsjC5izT.css", "", "");

        assertThat(counterpart.body()).isEqualTo("p{margin:0}\n");
        assertThat(counterpart.headers().firstValue("Cache-Control")).hasValue("no-store");
        assertProblem(send("GET", "/assets/other-DsjC5izT.css", "", ""), ErrorCode.NOT_FOUND);
    }

    @Test
    void isLiveButNotReadyWithoutOwner() throws Exception {
        assertThat(send("GET", "/readyz", "", "").statusCode()).isEqualTo(200);
        fixture.runOnSequencer(owner -> owner.announceOwner(2, ""));
        ServerFixture.waitUntil(() -> !fixture.server.isReady());

        assertProblem(send("GET", "/readyz", "", ""), ErrorCode.UNAVAILABLE);
        assertThat(send("GET", "/healthz", "", "").statusCode()).isEqualTo(200);
    }

    private static String createEdit(String clientId, String delta) {
        return "{'clientId':'" + clientId + "','delta':" + delta + ",'clientSeq':1,'baseSeq':1}";
    }

    private URI createUri(String path) {
        return URI.create("http://127.0.0.1:" + fixture.server.getPort() + path);
    }

    /** Single quotes in {@code body} stand for double quotes. */
    private HttpRequest.Builder createRequest(String method, String path, String token, String body) {
        return HttpRequest.newBuilder(createUri(path))
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    }

    private HttpResponse<String> send(String method, String path, String token, String body) throws Exception {
        return send(createRequest(method, path, token, body));
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return client.send(request.timeout(Duration.ofSeconds(20)).build(), HttpResponse.BodyHandlers.ofString());
    }

    private String exchangeRaw(String request) throws IOException {
        try (Socket socket = fixture.connectSocket()) {
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private static void assertJson(HttpResponse<String> response, int expectedStatus, String expectedBody)
            throws IOException {
        assertThat(MAPPER.readTree(response.body())).isEqualTo(MAPPER.readTree(expectedBody.replace('\'', '"')));
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
    }

    private static void assertProblem(HttpResponse<String> response, ErrorCode expectedCode) throws IOException {
        JsonNode problem = MAPPER.readTree(response.body());
        assertThat(problem.path("code").asText()).as(response.body()).isEqualTo(expectedCode.getWireName());
        assertThat(response.statusCode()).isEqualTo(expectedCode.getHttpStatus());
        assertThat(response.headers().firstValue("Content-Type")).contains("application/problem+json");
    }
}
