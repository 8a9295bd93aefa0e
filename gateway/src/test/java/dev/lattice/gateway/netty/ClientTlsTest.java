package dev.lattice.gateway.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientTlsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"ecp256, ecp256", "rsa2048, rsa2048", "rsa2048, ecp256", "ecp384, rsa2048", "ed25519, ed25519"})
    void acceptsOnlyKeyOfCertificate(Algorithm algorithm, Algorithm otherAlgorithm) throws Exception {
        X509Bundle bundle = createBundle(algorithm);
        Path chain = Files.writeString(directory.resolve("chain.pem"), bundle.getCertificatePathPEM());
        Path key = Files.writeString(directory.resolve("own.key"), bundle.getPrivateKeyPEM());
        Path otherKey = Files.writeString(
                directory.resolve("other.key"), createBundle(otherAlgorithm).getPrivateKeyPEM());

        assertThatCode(() -> new ClientTls(new GatewayConfig.TlsFiles(chain, key)))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> new ClientTls(new GatewayConfig.TlsFiles(chain, otherKey)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("other.key");
    }

    @Test
    void replacesExpiredCertificateOnceBothFilesAreRenewed() throws Exception {
        X509Bundle expired = createBundle(Instant.parse("2020-01-01T00:00:00Z"));
        Instant renewedExpiry = Instant.parse("2200-01-01T00:00:00Z");
        X509Bundle renewed = createBundle(renewedExpiry);
        Path chain = Files.writeString(directory.resolve("chain.pem"), expired.getCertificatePathPEM());
        Path key = Files.writeString(directory.resolve("own.key"), expired.getPrivateKeyPEM());
        var tls = new ClientTls(new GatewayConfig.TlsFiles(chain, key));
        Files.writeString(chain, renewed.getCertificatePathPEM());
        tls.reloadFiles();
        Files.delete(key);
        tls.reloadFiles();
        assertThat(tls.isExpired()).isTrue();

        // One file may hold both.
        Files.writeString(key, renewed.getPrivateKeyPEM());
        Files.writeString(chain, renewed.getPrivateKeyPEM() + renewed.getCertificatePathPEM());
        tls.reloadFiles();

        assertThat(tls.isExpired()).isFalse();
        assertThat(tls.getExpiry()).isEqualTo(renewedExpiry);
    }

    /** With TLS 1.3, the request can arrive in the same read as the end of the handshake. */
    @ParameterizedTest
    @CsvSource({"TLSv1.2", "TLSv1.3"})
    void answersFirstRequestOfEveryConnectionAndResumesSessions(String protocol) throws Exception {
        X509Bundle bundle = createBundle(Instant.parse("2200-01-01T00:00:00Z"));
        Path chain = Files.writeString(directory.resolve("chain.pem"), bundle.getCertificatePathPEM());
        Path key = Files.writeString(directory.resolve("own.key"), bundle.getPrivateKeyPEM());
        var context = SSLContext.getInstance(protocol);
        context.init(null, new TrustManager[] {bundle.toTrustManager()}, null);
        Set<Long> sessionCreationTimes = new HashSet<>();

        try (var fixture = new ServerFixture(config -> config.tls(chain, key))) {
            for (int count = 0; count < 50; count++) {
                try (var socket = (SSLSocket) context.getSocketFactory()
                        .createSocket(fixture.connectSocket(), "gateway", fixture.server.getPort(), true)) {
                    socket.getOutputStream().write("GET /readyz HTTP/1.1\r\nHost: gateway\r\n\r\n".getBytes(US_ASCII));

                    assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII))
                            .isEqualTo("HTTP/1.1 200");
                    sessionCreationTimes.add(socket.getSession().getCreationTime());
                }
            }
        }

        assertThat(sessionCreationTimes).hasSize(1);
    }

    private static X509Bundle createBundle(Instant expiry) throws Exception {
        return new CertificateBuilder()
                .subject("CN=gateway")
                .setIsCertificateAuthority(true)
                .notBefore(Instant.EPOCH)
                .notAfter(expiry)
                .buildSelfSigned();
    }

    private static X509Bundle createBundle(Algorithm algorithm) throws Exception {
        X509Bundle authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        return new CertificateBuilder()
                .subject("CN=gateway")
                .algorithm(algorithm)
                .buildIssuedBy(authority);
    }
}
