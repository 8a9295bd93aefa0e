package dev.lattice.cli.bench;

import dev.lattice.loadgen.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Runs a configuration of deploy/ on loopback, with the conformance test's code. */
final class LoadBalancerProcess implements AutoCloseable {
    /** Spelled as on the command line. */
    enum Kind {
        nginx,
        haproxy
    }

    private final CompletableFuture<String> url = new CompletableFuture<>();
    private final NodeProcess process;

    /** @param directory receives the configuration and the log */
    LoadBalancerProcess(Kind kind, Path directory, List<String> gatewayAddresses) throws IOException {
        var arguments = new ArrayList<>(List.of(
                kind.name(),
                NodeProcess.getHomeDirectory().resolve("deploy").toString(),
                directory.toAbsolutePath().toString()));
        arguments.addAll(gatewayAddresses);
        process = new NodeProcess(
                "conformance/src/cluster/load-balancer-process",
                arguments,
                null,
                report -> url.complete(report.required("url").asText()),
                exitCode -> url.completeExceptionally(new IOException(kind + " did not start; exitCode=" + exitCode)));
    }

    String waitForUrl() throws InterruptedException, ExecutionException {
        return url.get();
    }

    @Override
    public void close() {
        process.close();
    }
}
