package dev.lattice.cli.local;

import dev.lattice.cli.EnvironmentDefaults;
import dev.lattice.cli.JavaLauncher;
import dev.lattice.cli.local.LocalClusterSpec.NodeSpec;
import dev.lattice.loadgen.workload.NetworkSpec;
import dev.lattice.runtime.netty.ClusterCredentials;
import dev.lattice.runtime.netty.PortRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Starts and signals the processes of a local cluster. */
final class NodeProcesses {
    private static final long EXIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private NodeProcesses() {}

    /** Starts a node, with its output appended to {@link #getLogFile}, and returns its process ID. */
    static long startProcess(ClusterManifest manifest, LocalNode node, Path secretFile) {
        try {
            List<String> command = node.role().equals(ClusterManifest.RELAY_ROLE)
                    ? createRelayCommand(manifest, node)
                    : createNodeCommand(manifest, node, secretFile);
            command.add(1, LocalNode.createProcessLabel(node.dataDir()));
            return startCommand(command, getLogFile(node)).pid();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static Process startCommand(List<String> command, Path logFile) throws IOException {
        var builder = new ProcessBuilder(command);
        builder.environment().keySet().removeAll(EnvironmentDefaults.DEPLOYMENT_VARIABLES);
        return builder.redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .start();
    }

    static void requireFreePort(String host, int port, String nodeId) {
        if (!PortRange.isPortFree(host, port)) {
            throw new IllegalStateException(
                    "Port %d of %s is in use. Choose another --base-port.".formatted(port, nodeId));
        }
    }

    private static List<String> createRelayCommand(ClusterManifest manifest, LocalNode relay) {
        List<String> arguments = List.of(
                "cluster",
                "relay",
                "--data-dir=" + Path.of(relay.dataDir()).getParent(),
                Integer.toString(manifest.listRelays().indexOf(relay)));
        return JavaLauncher.createCommand(arguments, relay.role(), List.of(), null);
    }

    private static List<String> createNodeCommand(ClusterManifest manifest, LocalNode node, Path secretFile)
            throws IOException {
        NodeSpec spec = manifest.spec().getNode(node.id());
        NetworkSpec network = manifest.spec().resolveNetwork();
        String bindHost = manifest.spec().getBindHost(spec);
        if (!spec.isArchiver()) {
            requireFreePort(bindHost, spec.port(), node.id());
        }
        requireFreePort(bindHost, spec.getMonitoringPort(), node.id());
        var arguments = new ArrayList<>(
                List.of(node.role(), "--bind=" + bindHost, "--monitoring-port=" + spec.getMonitoringPort()));
        arguments.addAll(
                switch (node.role()) {
                    case "coordinator" ->
                        List.of(
                                "--data-dir=" + node.dataDir(),
                                "--coordinators=" + manifest.coordinators(),
                                "--address=" + manifest.spec().getAddress(spec));
                    case LocalClusterSpec.ARCHIVER_ROLE ->
                        List.of(
                                "--coordinators=" + manifest.coordinators(),
                                "--destination=" + secretFile.resolveSibling(LocalCluster.ARCHIVE_DIRECTORY));
                    case "sequencer" ->
                        List.of(
                                "--id=" + node.id(),
                                "--zone=" + spec.zone(),
                                "--data-dir=" + node.dataDir(),
                                "--coordinators=" + manifest.coordinators(),
                                "--port=" + spec.port());
                    default ->
                        List.of(
                                "--id=" + node.id(),
                                "--zone=" + spec.zone(),
                                "--port=" + spec.port(),
                                "--sequencers="
                                        + String.join(",", manifest.spec().listAddresses("sequencer")),
                                "--gateway-urls=" + String.join(",", manifest.gateways()),
                                "--jwt-secret-file=" + secretFile,
                                "--public-metrics");
                });
        if (!spec.cell().isEmpty() && !node.role().equals("coordinator") && !spec.isArchiver()) {
            arguments.add("--cell=" + spec.cell());
            if (node.role().equals("gateway")) {
                arguments.add("--advertise-url=" + manifest.spec().getAdvertisedUrl(spec));
            }
        }
        if (network.hasSites() && node.role().equals("sequencer")) {
            arguments.add("--advertise=" + SiteLayout.NODE_HOST);
        }
        if (network.tls()) {
            arguments.add("--credentials=" + secretFile.resolveSibling(LocalCluster.CREDENTIALS_DIRECTORY));
            if (node.role().equals("gateway")) {
                var certificates = new ClusterCredentials(secretFile.resolveSibling(LocalCluster.CLIENT_TLS_DIRECTORY));
                arguments.add("--tls-certificate=" + certificates.getCertificateFile());
                arguments.add("--tls-key=" + certificates.getKeyFile());
            }
        }
        List<String> command = JavaLauncher.createCommand(
                arguments,
                node.role(),
                manifest.spec().listJvmProfiles(Runtime.getRuntime().availableProcessors()),
                manifest.spec().serverRelease());
        if (network.hasSites()) {
            command.add(1, SiteLayout.writeHostsFile(node, spec.zone()));
        }
        Files.createDirectories(Path.of(node.dataDir()));
        return command;
    }

    /** Returns a file beside the node's data directory, so that replacing the directory keeps the log. */
    static Path getLogFile(LocalNode node) {
        return Path.of(node.dataDir() + ".log");
    }

    /** Sends SIGTERM to the nodes and waits. One that is still running after the timeout is killed. */
    static void stopProcesses(List<LocalNode> nodes) {
        for (LocalNode node : nodes) {
            node.findProcess().ifPresent(ProcessHandle::destroy);
            sendSignal(node, "CONT");
        }
        waitUntilExited(nodes);
        killProcesses(nodes);
    }

    static void killProcesses(List<LocalNode> nodes) {
        nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        waitUntilExited(nodes);
    }

    static void sendSignal(LocalNode node, String signalName) {
        if (node.findProcess().isPresent()) {
            try {
                new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + node.pid())
                        .start()
                        .onExit()
                        .join();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    private static void waitUntilExited(List<LocalNode> nodes) {
        long startNanos = System.nanoTime();
        while (nodes.stream().anyMatch(NodeProcesses::holdsResources)
                && System.nanoTime() - startNanos < EXIT_TIMEOUT_NANOS) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    /** A dying process loses its command line before it closes its sockets and file locks. */
    private static boolean holdsResources(LocalNode node) {
        URI url = URI.create(node.monitoringUrl());
        return node.findProcess().isPresent()
                || (node.pid() != 0
                        && ProcessHandle.of(node.pid()).isPresent()
                        && !PortRange.isPortFree(url.getHost(), url.getPort()));
    }
}
