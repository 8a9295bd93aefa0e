package dev.lattice.cli.node;

import ch.qos.logback.classic.LoggerContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lattice.runtime.netty.Certificates;
import dev.lattice.runtime.netty.ClusterCredentials;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What every role's process has: metrics, the monitoring port, a graceful stop on SIGTERM, and a halt on any bug. */
final class NodeProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
    private static final Duration COLLECTION_INTERVAL = Duration.ofMinutes(2);

    private final PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private volatile Supplier<Optional<String>> findUnreadyReason = () -> Optional.of("it is starting");

    NodeProcess(NodeOptions options) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            try {
                LOGGER.error("Halting after an unexpected failure on thread={}", thread.getName(), failure);
            } finally {
                haltProcess(1);
            }
        });
        List.of(
                        new JvmMemoryMetrics(),
                        new JvmGcMetrics(),
                        new FileDescriptorMetrics(),
                        new ProcessorMetrics(),
                        new UptimeMetrics())
                .forEach(binder -> binder.bindTo(metrics));
        ClusterCredentials credentials = options.loadCredentials();
        Instant credentialsExpiry = credentials == null ? Instant.MAX : credentials.readExpiry();
        Certificates.registerExpiryGauge(metrics, "cluster", () -> credentialsExpiry);
        // Without a timeout, a connection that sends half a request holds a thread forever.
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        HttpServer server = bindMonitoringPort(new InetSocketAddress(options.bindHost, options.monitoringPort));
        server.createContext("/healthz", exchange -> sendText(exchange, 200, "ok\n"));
        server.createContext("/readyz", exchange -> {
            // Open links outlive the credentials, but no new one can be made.
            Optional<String> reason = Instant.now().isAfter(credentialsExpiry)
                    ? Optional.of("its cluster credentials expired at " + credentialsExpiry)
                    : findUnreadyReason.get();
            sendText(
                    exchange,
                    reason.isEmpty() ? 200 : 503,
                    reason.map(text -> "not ready: " + text).orElse("ready") + "\n");
        });
        server.createContext("/metrics", exchange -> sendText(exchange, 200, metrics.scrape()));
        server.setExecutor(Executors.newFixedThreadPool(2));
        server.start();
    }

    static HttpServer bindMonitoringPort(InetSocketAddress address) throws IOException {
        try {
            return HttpServer.create(address, 0);
        } catch (BindException failure) {
            throw new IllegalStateException(
                    "Cannot listen on host=%s, --monitoring-port=%d: %s"
                            .formatted(address.getHostString(), address.getPort(), failure.getMessage()),
                    failure);
        }
    }

    PrometheusMeterRegistry getMetrics() {
        return metrics;
    }

    /** Reports readiness through {@code findReason} and never returns. SIGTERM or SIGINT runs {@code node.close()}. */
    void runUntilSignal(Supplier<Optional<String>> findReason, AutoCloseable node) throws InterruptedException {
        findUnreadyReason = findReason;
        PeriodicCollector.startIfConcurrent(COLLECTION_INTERVAL);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node), "shutdown"));
        new CountDownLatch(1).await();
    }

    private void stopNode(AutoCloseable node) {
        findUnreadyReason = () -> Optional.of("it is stopping");
        LOGGER.info("Stopping");
        try {
            node.close();
            haltProcess(0);
        } catch (Exception exception) {
            LOGGER.error("The node did not stop cleanly", exception);
            haltProcess(1);
        }
    }

    private static void haltProcess(int exitCode) {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
        Runtime.getRuntime().halt(exitCode);
    }

    private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
