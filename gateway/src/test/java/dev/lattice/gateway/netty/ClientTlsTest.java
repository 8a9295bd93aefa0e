package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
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

        assertThatCode(() -> new ClientTls(new GatewayConfig.TlsFiles(chain, key), 1).close())
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> new ClientTls(new GatewayConfig.TlsFiles(chain, otherKey), 1).close())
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
        try (var tls = new ClientTls(new GatewayConfig.TlsFiles(chain, key), 1)) {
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
