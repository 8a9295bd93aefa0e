package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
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
