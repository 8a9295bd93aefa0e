package dev.lattice.cli.local;

import dev.lattice.cli.JavaLauncher;
import dev.lattice.cli.node.CrashMarkerFiles;
import dev.lattice.cli.security.CredentialsCommand;
import dev.lattice.cli.security.SecretFiles;
import dev.lattice.cli.security.TokenOptions;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.gateway.auth.TokenIssuer;
import dev.lattice.runtime.netty.ClusterCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.operator.OperatorCreationException;
import org.jspecify.annotations.Nullable;

/** A cluster of processes on loopback addresses. All its state is in the data directory, so any command can control it. */
public final class LocalCluster {
    public static final String DEFAULT_DIRECTORY = ".lattice";

    /** The subdirectory with the credentials of the nodes, if the cluster uses TLS. */
    public static final String CREDENTIALS_DIRECTORY = "credentials";

    /** The subdirectory to which the archiver writes. */
    public static final String ARCHIVE_DIRECTORY = "archive";

    /** The subdirectory with the certificate that gateways present to clients, and its authority. */
    static final String CLIENT_TLS_DIRECTORY = "tls";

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
        if (spec.resolveNetwork().tls()) {
            cluster.generateCredentialsOnce(CREDENTIALS_DIRECTORY, List.of());
            cluster.generateCredentialsOnce(
                    CLIENT_TLS_DIRECTORY,
                    Stream.concat(
                                    Stream.of(LocalClusterSpec.HOST),
                                    SiteLayout.ZONES.stream().map(SiteLayout::getClientHost))
                            .map(host -> new GeneralName(GeneralName.iPAddress, host))
                            .toList());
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
            startRelays();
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
        for (String role : List.of("gateway", LocalClusterSpec.ARCHIVER_ROLE, "sequencer", "coordinator")) {
            NodeProcesses.stopProcesses(
                    getNodes().stream().filter(node -> node.role().equals(role)).toList());
        }
        NodeProcesses.killProcesses(getRelays());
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
        NodeProcesses.killProcesses(getRelays());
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

    /** Returns the processes that connect the sites, if the cluster has any. */
    public List<LocalNode> getRelays() {
        return readManifest().listRelays();
    }

    /** Returns the authority that clients must trust, or null without TLS. */
    public @Nullable Path findCaFile() {
        return getSpec().resolveNetwork().tls()
                ? new ClusterCredentials(dataDirectory.resolve(CLIENT_TLS_DIRECTORY)).getAuthorityFile()
                : null;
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

    private void generateCredentialsOnce(String directoryName, List<GeneralName> serverNames) throws IOException {
        try {
            if (!Files.exists(dataDirectory.resolve(directoryName))) {
                CredentialsCommand.generateCredentials(dataDirectory.resolve(directoryName), serverNames);
            }
        } catch (GeneralSecurityException | OperatorCreationException exception) {
            throw new IOException("Cannot generate " + dataDirectory.resolve(directoryName), exception);
        }
    }

    private void startRelays() throws InterruptedException {
        List<LocalNode> stoppedRelays = getRelays().stream()
                .filter(relay -> relay.findProcess().isEmpty())
                .toList();
        if (stoppedRelays.isEmpty()) {
            return;
        }
        if (stoppedRelays.equals(getRelays())) {
            // Relays share their ports, so they would also share them with another cluster's.
            SiteLayout.listRoutes(getSpec())
                    .forEach(route -> NodeProcesses.requireFreePort(
                            route.listenAddress().getHostString(),
                            route.listenAddress().getPort(),
                            "the relays"));
        }
        stoppedRelays.forEach(relay -> startNode(relay.id()));
        waitUntilReady(getRelays());
    }

    /** The marker file keeps a later start from initializing coordinators that have lost their disks. */
    private void createClusterOnce() throws InterruptedException {
        Path markerFile = dataDirectory.resolve("created");
        if (Files.exists(markerFile)) {
            return;
        }
        try {
            if (getSpec().serverRelease() != null || getSpec().resolveNetwork().tls()) {
                runInitCommand();
            } else {
                try (var admin = new ClusterAdmin(Ensemble.parse(readManifest().coordinators(), null))) {
                    admin.createCluster(getSpec().sequencerCount(), getSpec().shardCount(), START_TIMEOUT);
                }
            }
            Files.createFile(markerFile);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Only the nodes' own release knows its feature level, and a process can hold only one cluster's credentials. */
    private void runInitCommand() throws IOException, InterruptedException {
        LocalClusterSpec spec = getSpec();
        var arguments = new ArrayList<>(List.of(
                "admin",
                "init",
                "--coordinators=" + readManifest().coordinators(),
                "--sequencers=" + spec.sequencerCount(),
                "--shards=" + spec.shardCount()));
        if (spec.resolveNetwork().tls()) {
            arguments.add("--credentials=" + dataDirectory.resolve(CREDENTIALS_DIRECTORY));
        }
        Path logFile = dataDirectory.resolve("init.log");
        Process process = NodeProcesses.startCommand(
                JavaLauncher.createCommand(arguments, "tool", List.of(), spec.serverRelease()), logFile);
        try {
            if (process.waitFor() != 0) {
                throw new IllegalStateException(
                        "`admin init` ended with exitCode=" + process.exitValue() + ". See " + logFile);
            }
        } finally {
            process.destroyForcibly();
        }
    }

    private void requireReusable(LocalClusterSpec spec) {
        ClusterManifest manifest = readManifest();
        for (LocalNode node : manifest.listProcesses()) {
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
        if (spec.resolveNetwork().hasSites() != previous.resolveNetwork().hasSites()) {
            throw new IllegalArgumentException(
                    "The cluster in %s was created %s round trips, which determines its addresses"
                            .formatted(dataDirectory, previous.resolveNetwork().hasSites() ? "with" : "without"));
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
