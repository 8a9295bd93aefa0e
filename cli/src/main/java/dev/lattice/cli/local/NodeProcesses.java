package dev.lattice.cli.local;

import dev.lattice.cli.EnvironmentDefaults;
import dev.lattice.cli.JavaLauncher;
import dev.lattice.cli.local.LocalClusterSpec.NodeSpec;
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
        NodeSpec spec = manifest.spec().getNode(node.id());
        for (int port : List.of(spec.port(), spec.getMonitoringPort())) {
            if (!PortRange.isPortFree(port)) {
                throw new IllegalStateException(
                        "Port %d of %s is in use. Choose another --base-port.".formatted(port, node.id()));
            }
        }
        var arguments = new ArrayList<>(List.of(
                node.role(), "--bind=" + LocalClusterSpec.HOST, "--monitoring-port=" + spec.getMonitoringPort()));
        arguments.addAll(
                switch (node.role()) {
                    case "coordinator" ->
                        List.of(
                                "--data-dir=" + node.dataDir(),
                                "--coordinators=" + manifest.coordinators(),
                                "--address=" + spec.getAddress());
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
        if (!spec.cell().isEmpty() && !node.role().equals("coordinator")) {
            arguments.add("--cell=" + spec.cell());
            if (node.role().equals("gateway")) {
                arguments.add("--advertise-url=" + manifest.spec().getAdvertisedUrl(spec));
            }
        }
        List<String> command = JavaLauncher.createCommand(
                arguments, manifest.spec().listJvmProfiles(Runtime.getRuntime().availableProcessors()));
        command.add(1, LocalNode.createProcessLabel(node.dataDir()));
        try {
            Files.createDirectories(Path.of(node.dataDir()));
            var builder = new ProcessBuilder(command);
            builder.environment().keySet().removeAll(EnvironmentDefaults.DEPLOYMENT_VARIABLES);
            return builder.redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(getLogFile(node).toFile()))
                    .start()
                    .pid();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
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
        return node.findProcess().isPresent()
                || (node.pid() != 0
                        && ProcessHandle.of(node.pid()).isPresent()
                        && !PortRange.isPortFree(
                                URI.create(node.monitoringUrl()).getPort()));
    }
}
