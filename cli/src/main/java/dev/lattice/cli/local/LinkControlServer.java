package dev.lattice.cli.local;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.site.LinkFault;
import dev.lattice.loadgen.site.LinkTable;
import dev.lattice.loadgen.site.SocketDelay;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;

/**
 * Serves /readyz, /metrics and {@link #FAULTS_PATH} for a process that delays links, until it exits. Each has a
 * {@code controlIndex}: first the relays, then the generators that delay their own sockets.
 */
public final class LinkControlServer {
    /** A PUT of a JSON array of {@link LinkFault} replaces all faults. */
    private static final String FAULTS_PATH = "/faults";

    private LinkControlServer() {}

    public static URI getUrl(LocalClusterSpec spec, int controlIndex) {
        InetSocketAddress address = SiteLayout.getControlAddress(spec, controlIndex);
        return URI.create("http://" + address.getHostString() + ":" + address.getPort());
    }

    /** Replaces all faults of the process that serves {@code url}. */
    public static void sendFaults(HttpClient client, URI url, List<LinkFault> faults)
            throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(url.resolve(FAULTS_PATH))
                .timeout(Duration.ofSeconds(30))
                .PUT(BodyPublishers.ofByteArray(BenchJson.MAPPER.writeValueAsBytes(faults)))
                .build();
        int status = client.send(request, BodyHandlers.discarding()).statusCode();
        if (status != 200) {
            throw new IOException(request.uri() + " answered status=" + status);
        }
    }

    /** Returns the delay of a generator's sockets, whose faults and counters are served from now on. */
    public static SocketDelay startSocketDelay(LocalClusterSpec spec, int controlIndex) throws IOException {
        var links = new LinkTable();
        var delay = new SocketDelay(
                links,
                SiteLayout.listRoutes(spec).stream()
                        .filter(route -> route.source().equals(LinkFault.CLIENTS))
                        .toList());
        startServer(spec, controlIndex, links);
        return delay;
    }

    static void startServer(LocalClusterSpec spec, int controlIndex, LinkTable links) throws IOException {
        HttpServer server = HttpServer.create(SiteLayout.getControlAddress(spec, controlIndex), 0);
        server.createContext("/readyz", exchange -> sendResponse(exchange, 200, "ready"));
        server.createContext("/metrics", exchange -> sendResponse(exchange, 200, links.formatMetrics()));
        server.createContext(FAULTS_PATH, exchange -> {
            if (!exchange.getRequestMethod().equals("PUT")) {
                sendResponse(exchange, 405, "The method must be PUT");
                return;
            }
            links.setFaults(List.of(BenchJson.MAPPER.readValue(exchange.getRequestBody(), LinkFault[].class)));
            sendResponse(exchange, 200, "applied");
        });
        server.start();
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
