package dev.lattice.cli.bench;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.cli.security.SecretFiles;
import dev.lattice.cli.security.TokenOptions;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.TokenIssuer;
import dev.lattice.loadgen.http.Target;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects a running cluster, and the secret with which to sign its tokens. */
public final class TargetOptions {
    private static final Duration TOKEN_LIFETIME = Duration.ofHours(12);

    @Option(names = "--data-dir", paramLabel = "DIR", description = "A running local cluster.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--urls",
            split = ",",
            paramLabel = "URL",
            description = "The gateways of any cluster. Needs --jwt-secret-file or --data-dir.")
    private List<URI> gatewayUrls = new ArrayList<>();

    @Option(names = "--ca-file", paramLabel = "FILE", description = "PEM certificates to trust for https and wss URLs.")
    private @Nullable Path caFile;

    @Mixin
    private TokenOptions tokenOptions;

    boolean selectsCluster() {
        return dataDirectory != null || !gatewayUrls.isEmpty();
    }

    @Nullable
    LocalCluster openLocalCluster() {
        return dataDirectory == null ? null : LocalCluster.open(dataDirectory);
    }

    /** @param cluster supplies the URLs and the secret where no option does */
    Target createTarget(@Nullable LocalCluster cluster) {
        if (cluster == null && (gatewayUrls.isEmpty() || tokenOptions.secretFile == null)) {
            throw new IllegalArgumentException("Give either --data-dir, or --urls and --jwt-secret-file");
        }
        byte[] secret = tokenOptions.secretFile != null
                ? SecretFiles.readSecret(tokenOptions.secretFile)
                : Objects.requireNonNull(cluster).getTokenSecret();
        var issuer = new TokenIssuer(secret, tokenOptions.issuer, tokenOptions.audience);
        Target.TokenSource tokens = createTokenSource(issuer);
        return new Target(
                gatewayUrls.isEmpty() ? Objects.requireNonNull(cluster).getGatewayUrls() : gatewayUrls,
                tokens,
                caFile == null && cluster != null ? cluster.findCaFile() : caFile);
    }

    public static Target.TokenSource createTokenSource(TokenIssuer issuer) {
        return new Target.TokenSource() {
            @Override
            public String issueEditorToken(String user, String documentId) {
                return issuer.issueToken(user, user, documentId, Role.EDITOR, false, TOKEN_LIFETIME);
            }

            @Override
            public String issueSuggesterToken(String user, String documentId) {
                return issuer.issueToken(user, user, documentId, Role.SUGGESTER, false, TOKEN_LIFETIME);
            }

            @Override
            public String issueAdminToken(String user) {
                return issuer.issueToken(user, user, "*", Role.ADMIN, true, TOKEN_LIFETIME);
            }
        };
    }

    /** Returns the options with which a child process reaches the same target. */
    List<String> listArguments(@Nullable LocalCluster cluster) {
        var arguments = new ArrayList<>(
                List.of("--jwt-issuer=" + tokenOptions.issuer, "--jwt-audience=" + tokenOptions.audience));
        gatewayUrls.forEach(url -> arguments.add("--urls=" + url));
        if (cluster != null) {
            arguments.add("--data-dir=" + cluster.getDataDirectory());
        }
        if (tokenOptions.secretFile != null) {
            arguments.add("--jwt-secret-file=" + tokenOptions.secretFile);
        }
        if (caFile != null) {
            arguments.add("--ca-file=" + caFile);
        }
        return arguments;
    }
}
