package dev.lattice.cli.local;

import dev.lattice.cli.node.CrashMarkerFiles;
import dev.lattice.cli.security.SecretFiles;
import dev.lattice.cli.security.TokenOptions;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.gateway.auth.TokenIssuer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A cluster of processes on 127.0.0.1. All its state is in the data directory, so any command can control it. */
public final class LocalCluster {
    public static final String DEFAULT_DIRECTORY = ".lattice";

    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final Path dataDirectory;

    private LocalCluster(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
    }

    /** Prepares a stopped cluster, reusing the data in {@code dataDirectory}. */
    public static LocalCluster create(Path dataDirectory, LocalClusterSpec spec) throws IOException {
        CrashMarkerFiles.deleteOrphanedMarkers();
        var cluster = new LocalCluster(Files.createDirectories(dataDirectory).toRealPath());
        if (exists(dataDirectory)) {
            cluster.requireReusable(spec);
        }
        if (!Files.exists(cluster.getSecretFile())) {
            SecretFiles.generateSecret(cluster.getSecretFile());
        }
        ClusterManifest.create(cluster.dataDirectory, spec).writeManifest(cluster.dataDirectory);
        return cluster;
    }

    /** Attaches to the cluster in {@code dataDirectory}, running or not. */
    public static LocalCluster open(Path dataDirectory) {
        ClusterManifest.readManifest(dataDirectory);
        return new LocalCluster(dataDirectory.toAbsolutePath());
    }

    public static boolean exists(Path dataDirectory) {
        return Files.exists(dataDirectory.resolve(ClusterManifest.FILE_NAME));
    }

    /** Starts every stopped node, creates the cluster on the first start, and waits until every node is ready. */
    public void start() throws InterruptedException {
        try {
            getNodes().stream().filter(node -> node.findProcess().isEmpty()).forEach(node -> startNode(node.id()));
            createClusterOnce();
            waitUntilReady(getNodes());
        } catch (RuntimeException | InterruptedException exception) {
            killAllNodes();
            throw exception;
        }
    }

    /** Stops the nodes gracefully. Coordinators go last, so that they can record the sequencers' clean shutdown. */
    public void stop() {
        for (String role : List.of("gateway", "sequencer", "coordinator")) {
            NodeProcesses.stopProcesses(
                    getNodes().stream().filter(node -> node.role().equals(role)).toList());
        }
    }

    /** Starts one stopped node and returns at once. */
    public void startNode(String nodeId) {
        ClusterManifest.updateManifest(dataDirectory, manifest -> {
            LocalNode node = manifest.getNode(nodeId);
            if (node.findProcess().isPresent()) {
                throw new IllegalStateException(nodeId + " is already running with pid=" + node.pid());
            }
            NodeProcesses.killProcesses(List.of(node));
            return manifest.withProcessId(nodeId, NodeProcesses.startProcess(manifest, node, getSecretFile()));
        });
    }

    /** Sends SIGTERM and waits for the exit. */
    public void stopNode(String nodeId) {
        NodeProcesses.stopProcesses(List.of(getNode(nodeId)));
    }

    /** Sends SIGKILL and waits for the exit. */
    public void killNode(String nodeId) {
        NodeProcesses.killProcesses(List.of(getNode(nodeId)));
    }

    public void killAllNodes() {
        NodeProcesses.killProcesses(getNodes());
    }

    public void pauseNode(String nodeId) {
        NodeProcesses.sendSignal(getNode(nodeId), "STOP");
    }

    public void resumeNode(String nodeId) {
        NodeProcesses.sendSignal(getNode(nodeId), "CONT");
    }

    /** Waits until each of {@code nodes} passes /readyz. */
    public void waitUntilReady(List<LocalNode> nodes) throws InterruptedException {
        HttpClient client = HttpClient.newHttpClient();
        long startNanos = System.nanoTime();
        for (LocalNode node : nodes) {
            while (!isReady(client, node)) {
                requireRunning(nodes);
                if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
                    throw new IllegalStateException("%s is not ready after %d s. See %s"
                            .formatted(node.id(), START_TIMEOUT.toSeconds(), NodeProcesses.getLogFile(node)));
                }
                Thread.sleep(50);
            }
        }
    }

    public List<URI> getGatewayUrls() {
        return readManifest().gateways().stream().map(URI::create).toList();
    }

    public List<LocalNode> getNodes() {
        return readManifest().nodes();
    }

    public LocalNode getNode(String nodeId) {
        return readManifest().getNode(nodeId);
    }

    public LocalClusterSpec getSpec() {
        return readManifest().spec();
    }

    public Path getDataDirectory() {
        return dataDirectory;
    }

    public byte[] getTokenSecret() {
        return SecretFiles.readSecret(getSecretFile());
    }

    public TokenIssuer createTokenIssuer() {
        return new TokenIssuer(getTokenSecret(), TokenOptions.DEFAULT_ISSUER, TokenOptions.DEFAULT_AUDIENCE);
    }

    /** The marker file keeps a later start from initializing coordinators that have lost their disks. */
    private void createClusterOnce() throws InterruptedException {
        Path markerFile = dataDirectory.resolve("created");
        if (Files.exists(markerFile)) {
            return;
        }
        try (var admin = new ClusterAdmin(Ensemble.parse(readManifest().coordinators(), null))) {
            admin.createCluster(getSpec().sequencerCount(), getSpec().shardCount(), START_TIMEOUT);
            Files.createFile(markerFile);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void requireReusable(LocalClusterSpec spec) {
        ClusterManifest manifest = readManifest();
        for (LocalNode node : manifest.nodes()) {
            if (node.findProcess().isPresent()) {
                throw new IllegalStateException(
                        "The cluster in %s is running (%s has pid=%d). Use `cluster stop` or `cluster start-node`."
                                .formatted(dataDirectory, node.id(), node.pid()));
            }
        }
        LocalClusterSpec previous = manifest.spec();
        if (spec.coordinatorCount() != previous.coordinatorCount()
                || spec.sequencerCount() < previous.sequencerCount()) {
            throw new IllegalArgumentException("The data in %s needs --coordinators %d and at least --sequencers %d"
                    .formatted(dataDirectory, previous.coordinatorCount(), previous.sequencerCount()));
        }
    }

    private static void requireRunning(List<LocalNode> nodes) {
        for (LocalNode node : nodes) {
            if (ProcessHandle.of(node.pid()).isEmpty()) {
                throw new IllegalStateException(node.id() + " exited. See " + NodeProcesses.getLogFile(node));
            }
        }
    }

    private static boolean isReady(HttpClient client, LocalNode node) throws InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(node.monitoringUrl() + "/readyz"))
                .timeout(Duration.ofSeconds(5))
                .build();
        try {
            return client.send(request, BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException exception) {
            return false;
        }
    }

    private ClusterManifest readManifest() {
        return ClusterManifest.readManifest(dataDirectory);
    }

    private Path getSecretFile() {
        return dataDirectory.resolve("jwt-secret");
    }
}
