package dev.lattice.archive.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Responses that S3Proxy does not give, from a scripted server on loopback. */
class S3ResponseTest {
    private record Response(String body, int sentByteCount, String versionId) {
        Response(String body) {
            this(body, body.length(), "null");
        }
    }

    private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
    private final List<HttpExchange> requests = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private ObjectStore store;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
        server.createContext("/", this::sendResponse);
        server.start();
        store = ObjectStore.open("s3://bucket?region=us-east-1&endpoint=http://127.0.0.1:"
                + server.getAddress().getPort());
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void repeatsAReadAndAListingThatEndEarly(int sentByteCount) throws IOException {
        String listing = "<ListBucketResult><Contents><Key>log/a</Key></Contents></ListBucketResult>";
        for (String body : List.of("content", listing)) {
            responses.addAll(List.of(new Response(body, sentByteCount, "null"), new Response(body)));
        }

        assertThat(store.readObject("head")).contains("content".getBytes(StandardCharsets.US_ASCII));
        assertThat(store.listKeys("log", "")).containsExactly("log/a");
    }

    @Test
    void writeHasAChecksumAndABucketWithoutVersioningIsNotAskedForVersions() throws IOException {
        responses.add(new Response(""));

        store.writeObject("head", new byte[0]);

        assertThat(store.listOldVersions("")).isEmpty();
        assertThat(requests)
                .map(request -> request.getRequestHeaders().getFirst("Content-MD5"))
                .containsExactly("1B2M2Y8AsgTpgAmY7PhCfg==");
    }

    @Test
    void listsOldVersionsBeforeTheirMarkersAndDeletesThemById() throws IOException {
        String item = "<%1$s><Key>%2$s</Key><VersionId>%3$s</VersionId><IsLatest>%4$s</IsLatest></%1$s>";
        responses.add(new Response("", 0, "1"));
        responses.add(new Response("<ListVersionsResult>" + item.formatted("DeleteMarker", "log/a", "3", true)
                + item.formatted("Version", "log/a", "2", false) + item.formatted("Version", "log/a", "1", false)
                + item.formatted("Version", "log/b", "4", true) + "</ListVersionsResult>"));
        responses.add(new Response(""));
        store.writeObject("head", new byte[0]);

        List<ObjectStore.OldVersion> versions = store.listOldVersions("log/");
        store.deleteVersion(versions.get(0));

        assertThat(versions).map(ObjectStore.OldVersion::versionId).containsExactly("1", "2", "3");
        assertThat(requests.get(2).getRequestMethod() + " " + requests.get(2).getRequestURI())
                .isEqualTo("DELETE /bucket/log/a?versionId=1");
    }

    private void sendResponse(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        requests.add(exchange);
        Response response = responses.remove();
        exchange.getResponseHeaders().add("x-amz-version-id", response.versionId());
        exchange.sendResponseHeaders(
                200, response.body().isEmpty() ? -1 : response.body().length());
        exchange.getResponseBody()
                .write(response.body().getBytes(StandardCharsets.US_ASCII), 0, response.sentByteCount());
        exchange.getResponseBody().flush();
        // This closes the connection if the body is incomplete.
        exchange.close();
    }
}
