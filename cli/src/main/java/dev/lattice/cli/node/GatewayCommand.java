package dev.lattice.cli.node;

import dev.lattice.cli.security.CredentialsCommand;
import dev.lattice.cli.security.SecretFiles;
import dev.lattice.cli.security.TokenOptions;
import dev.lattice.cli.warmup.JitWarmup;
import dev.lattice.cli.warmup.OutageDetector;
import dev.lattice.gateway.auth.JwtVerifier;
import dev.lattice.gateway.auth.TokenVerifier;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.gateway.netty.GatewayConfig;
import dev.lattice.gateway.netty.GatewayServer;
import dev.lattice.runtime.netty.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "gateway",
        description = "Runs one gateway: it holds client connections and serves the HTTP API and the editor.")
public final class GatewayCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions options;

    @Mixin
    private JitWarmup warmup;

    @Mixin
    private TokenOptions tokenOptions;

    @Mixin
    private CellOption cell;

    @Option(
            names = "--advertise-url",
            paramLabel = "URL",
            description = "Where clients reach this gateway. Turns on the routing of clients by document.")
    private @Nullable URI advertisedUrl;

    @Option(names = "--zone", description = "The failure domain. Default: the host of --advertise-url.")
    private @Nullable String zone;

    @Option(names = "--id", description = "The node's name. Default: host name and port.")
    private @Nullable String nodeId;

    @Option(names = "--port", defaultValue = "8080", description = "The port for clients.")
    private int port;

    @Option(
            names = "--sequencers",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Some sequencers, from which the gateway learns the others.")
    private List<String> sequencers;

    @Option(
            names = "--jwks-url",
            paramLabel = "URL",
            description = "The identity provider's key set, instead of --jwt-secret-file.")
    private @Nullable URI keySetUrl;

    @Option(names = "--tls-certificate", paramLabel = "FILE", description = "The PEM certificate chain for clients.")
    private @Nullable Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "The PEM PKCS #8 key of --tls-certificate.")
    private @Nullable Path keyFile;

    @Option(
            names = "--gateway-urls",
            split = ",",
            paramLabel = "URL",
            description =
                    "The public URLs of all gateways, which the editor may connect to. The first serves its page.")
    private List<URI> gatewayUrls = new ArrayList<>();

    @Option(
            names = "--allowed-origins",
            split = ",",
            paramLabel = "ORIGIN",
            description = "Other web origins whose pages may connect.")
    private List<String> allowedOrigins = new ArrayList<>();

    @Option(
            names = "--frame-ancestors",
            split = ",",
            paramLabel = "ORIGIN",
            description = "Web origins whose pages may frame the editor.")
    private List<URI> frameAncestors = new ArrayList<>();

    @Option(
            names = "--event-loops",
            defaultValue = "1",
            description = "Threads that serve connections; at most one per core.")
    private int eventLoopCount;

    @Option(
            names = "--max-user-connections",
            defaultValue = "2000",
            description = "Connections per user on this gateway.")
    private int maxUserConnections;

    @Option(
            names = "--max-user-edit-rate",
            defaultValue = "5000",
            description = "Edits per second per user on this gateway.")
    private int maxUserEditRate;

    @Option(
            names = "--public-metrics",
            description = "Also serves /metrics on the client port, without authentication.")
    private boolean publicMetrics;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterCredentials credentials = options.loadCredentials();
        String gatewayId = nodeId != null ? nodeId : InetAddress.getLocalHost().getHostName() + ":" + port;
        var config = GatewayConfig.builder(
                        gatewayId,
                        new InetSocketAddress(options.bindHost, port),
                        sequencers,
                        createVerifier(),
                        readResumeSecret(credentials))
                .route(cell.getName(), getAdvertisedUrl(), getZone())
                .eventLoopCount(eventLoopCount)
                .gatewayUrls(gatewayUrls)
                .allowedOrigins(allowedOrigins)
                .frameAncestors(frameAncestors)
                .userLimits(new UserLimits(maxUserConnections, maxUserEditRate));
        if (credentials != null) {
            config.clusterCredentials(credentials);
        }
        if (certificateFile != null && keyFile != null) {
            config.tls(certificateFile, keyFile);
        } else if (certificateFile != null || keyFile != null) {
            throw new IllegalArgumentException("--tls-certificate and --tls-key must be given together");
        }
        var process = new NodeProcess(options);
        warmup.runWarmup(
                new JitWarmup.Topology(1, credentials, certificateFile != null),
                Path.of(System.getProperty("java.io.tmpdir")),
                () -> OutageDetector.createForGateway(sequencers, credentials));
        if (publicMetrics) {
            config.metricsSupplier(process.getMetrics()::scrape);
        }
        GatewayServer server = GatewayServer.start(config.build(), process.getMetrics());
        process.runUntilSignal(
                () -> server.isReady() ? Optional.empty() : Optional.of("see `lattice admin status` and its log"),
                server::drainAndStop);
        return 0;
    }

    private String getAdvertisedUrl() {
        if (advertisedUrl == null) {
            if (!cell.getName().isEmpty()) {
                throw new IllegalArgumentException(
                        "--cell needs --advertise-url, to which the cell's clients are sent");
            }
            return "";
        }
        if (advertisedUrl.getHost() == null
                || !String.valueOf(advertisedUrl.getScheme()).matches("https?")) {
            throw new IllegalArgumentException("--advertise-url=" + advertisedUrl + " must be an http or https URL");
        }
        return advertisedUrl.toString();
    }

    private String getZone() {
        return Objects.requireNonNullElse(zone, advertisedUrl == null ? "" : advertisedUrl.getHost());
    }

    private TokenVerifier createVerifier() {
        if (keySetUrl != null && tokenOptions.secretFile == null) {
            return JwtVerifier.forKeySet(keySetUrl, tokenOptions.issuer, tokenOptions.audience);
        }
        if (keySetUrl == null && tokenOptions.secretFile != null) {
            return JwtVerifier.forSecret(
                    SecretFiles.readSecret(tokenOptions.secretFile), tokenOptions.issuer, tokenOptions.audience);
        }
        throw new IllegalArgumentException("Exactly one of --jwks-url and --jwt-secret-file is required");
    }

    private byte[] readResumeSecret(@Nullable ClusterCredentials credentials) {
        if (credentials != null) {
            return SecretFiles.readSecret(credentials.directory().resolve(CredentialsCommand.RESUME_SECRET_FILE));
        }
        if (tokenOptions.secretFile != null) {
            return SecretFiles.readSecret(tokenOptions.secretFile);
        }
        throw new IllegalArgumentException(
                "--jwks-url needs --credentials, which hold the secret that signs resume tokens");
    }
}
