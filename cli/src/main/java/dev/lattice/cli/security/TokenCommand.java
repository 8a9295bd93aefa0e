package dev.lattice.cli.security;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.TokenIssuer;
import dev.lattice.protocol.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "token", description = "Prints a signed JWT.")
public final class TokenCommand implements Callable<Integer> {
    @Mixin
    private TokenOptions tokenOptions;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            defaultValue = LocalCluster.DEFAULT_DIRECTORY,
            description = "The local cluster whose secret to use, unless --jwt-secret-file is given.")
    private Path dataDirectory;

    @Option(names = "--user", required = true, description = "The user's ID.")
    private String user;

    @Option(names = "--name", description = "The name that other editors see. Default: --user.")
    private @Nullable String displayName;

    @Option(
            names = "--document",
            required = true,
            paramLabel = "ID_OR_*",
            description = "The document, PREFIX* for the IDs with a prefix, or * for all.")
    private String documentId;

    @Option(names = "--role", required = true, description = "viewer, commenter, suggester, editor or admin.")
    private Role role;

    @Option(names = "--history", description = "Permits reading past versions and the log.")
    private boolean history;

    @Option(
            names = "--history-from",
            paramLabel = "SEQ",
            description = "Permits and limits that to the versions from SEQ.")
    private @Nullable Long historyFrom;

    @Option(names = "--side", description = "The party whose private comments the user reads and writes.")
    private @Nullable String side;

    @Option(
            names = "--expires-in",
            defaultValue = "12h",
            paramLabel = "DURATION",
            description = "The token's lifetime.")
    private Duration lifetime;

    @Override
    public Integer call() {
        if (!documentId.equals("*") && !Limits.isValidDocumentId(documentId.replaceFirst("\\*$", ""))) {
            throw new IllegalArgumentException(
                    "--document must be *, or 1 to 128 characters of A-Z a-z 0-9 _ . : - that start with a letter or digit and may be followed by *");
        }
        if (historyFrom != null && historyFrom < 1) {
            throw new IllegalArgumentException("--history-from=" + historyFrom + " must be positive");
        }
        byte[] secret = tokenOptions.secretFile == null
                ? LocalCluster.open(dataDirectory).getTokenSecret()
                : SecretFiles.readSecret(tokenOptions.secretFile);
        System.out.println(new TokenIssuer(secret, tokenOptions.issuer, tokenOptions.audience)
                .issueToken(
                        user,
                        Objects.requireNonNullElse(displayName, user),
                        documentId,
                        role,
                        history,
                        lifetime,
                        side,
                        historyFrom));
        return 0;
    }
}
