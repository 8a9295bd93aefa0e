package dev.lattice.cli.security;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The claims that gateways require of every token, and the optional shared secret. */
public final class TokenOptions {
    public static final String DEFAULT_ISSUER = "lattice";
    public static final String DEFAULT_AUDIENCE = "lattice";

    @Option(
            names = "--jwt-secret-file",
            paramLabel = "FILE",
            description = "The shared HS256 secret, of at least 32 bytes.")
    public @Nullable Path secretFile;

    @Option(names = "--jwt-issuer", defaultValue = DEFAULT_ISSUER, description = "The `iss` claim.")
    public String issuer;

    @Option(names = "--jwt-audience", defaultValue = DEFAULT_AUDIENCE, description = "The `aud` claim.")
    public String audience;
}
