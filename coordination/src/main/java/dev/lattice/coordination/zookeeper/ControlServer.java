package dev.lattice.coordination.zookeeper;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.lattice.runtime.netty.ClusterCredentials;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import javax.net.ssl.SSLParameters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's HTTP endpoint for its peers and for operators. It works while ZooKeeper does not. */
final class ControlServer implements AutoCloseable {
    static final String REPORT_PATH = "/v1/report";
    static final String DATABASE_PATH = "/v1/database";
    static final String ELECTION_STOP_PATH = "/v1/election-stop";
    static final String GENERATIONS_PATH = "/v1/generations";
    static final String LOST_MEMBERS_PATH = "/v1/lost-members";

    private static final Logger LOGGER = LoggerFactory.getLogger(ControlServer.class);
    private static final int THREAD_COUNT = 8;
    private static final int MAX_QUEUED_REQUESTS = 256;
    private static final int MAX_BODY_BYTES = 4_096;

    private final Ensemble ensemble;
    private final MemberSupervisor supervisor;
    private final HttpServer server;
    private final ExecutorService executor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
            new DefaultThreadFactory("coordinator-control", true));

    ControlServer(Ensemble ensemble, MemberAddress self, MemberSupervisor supervisor) throws IOException {
        this.ensemble = ensemble;
        this.supervisor = supervisor;

        var address = new InetSocketAddress(self.host(), self.getControlPort());
        server = ensemble.credentials() == null
                ? HttpServer.create(address, 0)
                : createSecureServer(address, ensemble.credentials());
        server.setExecutor(executor);
        server.createContext("/", this::handleExchange);
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdown();
    }

    private static HttpServer createSecureServer(InetSocketAddress address, ClusterCredentials credentials)
            throws IOException {
        var configurator = new HttpsConfigurator(ZooKeeperTls.createContext(credentials)) {
            @Override
            public void configure(HttpsParameters parameters) {
                SSLParameters sslParameters = getSSLContext().getDefaultSSLParameters();
                sslParameters.setProtocols(new String[] {ZooKeeperTls.PROTOCOL});
                sslParameters.setNeedClientAuth(true);
                parameters.setSSLParameters(sslParameters);
            }
        };
        HttpsServer secureServer = HttpsServer.create(address, 0);
        secureServer.setHttpsConfigurator(configurator);
        return secureServer;
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            int status = executeRequest(
                    exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath(),
                    exchange.getRequestBody().readNBytes(MAX_BODY_BYTES));
            byte[] body = Json.encodeValue(supervisor.getReport());
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private int executeRequest(String route, byte[] body) {
        try {
            switch (route) {
                case "GET " + REPORT_PATH -> {}
                case "PUT " + DATABASE_PATH -> supervisor.initializeDisk();
                case "PUT " + ELECTION_STOP_PATH -> supervisor.stopElection();
                case "PUT " + GENERATIONS_PATH -> supervisor.startNewGenerations();
                case "PUT " + LOST_MEMBERS_PATH ->
                    supervisor.setLostMembers(Arrays.stream(new String(body, StandardCharsets.UTF_8).split(","))
                            .map(ensemble::getMember)
                            .collect(Collectors.toSet()));
                default -> {
                    return HttpURLConnection.HTTP_NOT_FOUND;
                }
            }
            return HttpURLConnection.HTTP_OK;
        } catch (IllegalArgumentException | UncheckedIOException exception) {
            return HttpURLConnection.HTTP_BAD_REQUEST;
        } catch (IOException exception) {
            LOGGER.error("Control request '{}' failed", route, exception);
            return HttpURLConnection.HTTP_INTERNAL_ERROR;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return HttpURLConnection.HTTP_UNAVAILABLE;
        }
    }
}
