package dev.lattice.runtime.netty;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * The PEM files for mutual TLS between nodes. The authority is private to one cluster, so any certificate that it signed
 * proves membership, and host names are not checked.
 */
public record ClusterCredentials(Path directory) {
    public Path getAuthorityFile() {
        return directory.resolve("ca.pem");
    }

    public Path getCertificateFile() {
        return directory.resolve("node.pem");
    }

    /** Returns the file of the unencrypted PKCS #8 key. */
    public Path getKeyFile() {
        return directory.resolve("node-key.pem");
    }

    /** Returns when the node certificate expires, or the last trusted authority if that is earlier. */
    public Instant readExpiry() {
        try {
            return Collections.min(List.of(
                    Certificates.readExpiries(Files.readAllBytes(getCertificateFile()))
                            .get(0),
                    Collections.max(Certificates.readExpiries(Files.readAllBytes(getAuthorityFile())))));
        } catch (IOException | CertificateException exception) {
            throw new IllegalArgumentException(
                    "Cannot load cluster credentials from directory=" + directory, exception);
        }
    }

    public SslContext createServerContext() {
        return buildContext(SslContextBuilder.forServer(
                        getCertificateFile().toFile(), getKeyFile().toFile())
                .clientAuth(ClientAuth.REQUIRE));
    }

    public SslContext createClientContext() {
        return buildContext(SslContextBuilder.forClient()
                .keyManager(getCertificateFile().toFile(), getKeyFile().toFile())
                .endpointIdentificationAlgorithm(null));
    }

    private SslContext buildContext(SslContextBuilder builder) {
        try {
            return builder.trustManager(getAuthorityFile().toFile())
                    .protocols("TLSv1.3")
                    .build();
        } catch (SSLException exception) {
            throw new IllegalArgumentException(
                    "Cannot load cluster credentials from directory=" + directory, exception);
        }
    }
}
