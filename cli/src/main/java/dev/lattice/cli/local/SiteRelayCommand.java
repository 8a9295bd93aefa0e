package dev.lattice.cli.local;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lattice.loadgen.BenchJson;
import dev.lattice.loadgen.site.LinkFault;
import dev.lattice.loadgen.site.SiteRelay;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** One relay process. It serves /readyz, /metrics and {@link #FAULTS_PATH} on a loopback address. */
@Command(name = "relay", hidden = true, description = "Runs one relay between the sites of a local cluster.")
final class SiteRelayCommand implements Callable<Integer> {
    /** A PUT of a JSON array of {@link LinkFault} replaces all faults. */
    static final String FAULTS_PATH = "/faults";

    @Mixin
    private ClusterCommand.DirectoryOption directory;

    @Parameters(paramLabel = "INDEX")
    private int relayIndex;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalClusterSpec spec = LocalCluster.open(directory.dataDirectory).getSpec();
        try (var relay = new SiteRelay()) {
            relay.requestRealTimePriority();
            SiteLayout.listRoutes(spec).forEach(relay::addRoute);
            HttpServer server = HttpServer.create(SiteLayout.getControlAddress(spec, relayIndex), 0);
            server.createContext("/readyz", exchange -> sendResponse(exchange, 200, "ready"));
            server.createContext("/metrics", exchange -> sendResponse(exchange, 200, relay.formatMetrics()));
            server.createContext(FAULTS_PATH, exchange -> {
                if (!exchange.getRequestMethod().equals("PUT")) {
                    sendResponse(exchange, 405, "The method must be PUT");
                    return;
                }
                relay.setFaults(List.of(BenchJson.MAPPER.readValue(exchange.getRequestBody(), LinkFault[].class)));
                sendResponse(exchange, 200, "applied");
            });
            server.start();
            new CountDownLatch(1).await();
        }
        return 0;
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
