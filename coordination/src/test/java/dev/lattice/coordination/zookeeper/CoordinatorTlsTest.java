package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.coordination.placement.PlacementSettings;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.netty.ClusterCredentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.client.ZKClientConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorTlsTest {
    @TempDir
    Path directory;

    @Test
    void servesOnlyCertificatesOfTheClusterOnEveryPort() throws Exception {
        ClusterCredentials credentials = generateCredentials("cluster");
        // It trusts the cluster, and its authority has the same name, so only the server can refuse the connection.
        ClusterCredentials foreignCredentials = generateCredentials("foreign");
        Files.copy(
                credentials.getAuthorityFile(),
                foreignCredentials.getAuthorityFile(),
                StandardCopyOption.REPLACE_EXISTING);
        var anonymousContext = (JdkSslContext) SslContextBuilder.forClient()
                .trustManager(credentials.getAuthorityFile().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        try (var ensemble = new TestEnsemble(directory, 3, credentials).createQuorum()) {
            // Only the leader listens on its quorum port.
            MemberAddress leader = ensemble.getEnsemble().members().get(ensemble.findLeader());
            for (int port = leader.clientPort(); port <= leader.getControlPort(); port++) {
                assertRefused(anonymousContext.context(), leader.host(), port);
                assertRefused(ZooKeeperTls.createContext(foreignCredentials), leader.host(), port);
            }
            var plainEnsemble = new Ensemble(ensemble.getEnsemble().members(), null);
            assertThat(ensemble.openStore(plainEnsemble).readTable(MetadataTable.NODES))
                    .isEmpty();
            try (var admin = new EnsembleAdmin(plainEnsemble)) {
                assertThat(admin.fetchReports()).isEmpty();
            }

            ensemble.writeNode("saved");
            ensemble.stopMembers(0, 1, 2);
            ensemble.startAllMembers();
            ensemble.waitUntilReady();
            assertThat(ensemble.readNodeIds(2)).containsExactly("saved");
        }
    }

    @Test
    void completesAHandshakeOnTheClientPortOnlyWhileServing() throws Exception {
        ClusterCredentials credentials = generateCredentials("cluster");
        SSLContext context = ZooKeeperTls.createContext(credentials);
        try (var ensemble = new TestEnsemble(directory, 3, credentials).createQuorum()) {
            MemberAddress member = ensemble.getEnsemble().members().get(0);
            assertThat(completesHandshake(context, member)).isTrue();
            ensemble.stopMembers(1, 2);
            TestEnsemble.waitUntil(() -> !completesHandshake(context, member), "the member refuses handshakes");
        }
    }

    @Test
    void closesConnectionToMemberThatNeverAnswersHandshake() throws Exception {
        try (var silentMember = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Ensemble ensemble =
                    Ensemble.parse("127.0.0.1:" + (silentMember.getLocalPort() - 3), generateCredentials("cluster"));
            try (var client = new ControlClient(ensemble)) {
                assertThat(client.fetchReports(ensemble.members())).isEmpty();
            }

            try (Socket socket = silentMember.accept()) {
                socket.setSoTimeout(10_000);
                assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
            }
        }
    }

    @Test
    void sharesOneContextBetweenConnections() throws Exception {
        ZooKeeperTls.configureClient(generateCredentials("cluster"), new ZKClientConfig());
        assertThat(new ZooKeeperTls().get()).isSameAs(new ZooKeeperTls().get());
    }

    @Test
    void requiresCredentialsBeyondLoopback() {
        assertThatThrownBy(() -> new CoordinatorSettings(
                        Ensemble.parse("0.0.0.0:2181", null), "0.0.0.0:2181", directory, PlacementSettings.DEFAULTS))
                .hasMessageContaining("needs cluster credentials");
    }

    private static boolean completesHandshake(SSLContext context, MemberAddress member) {
        try (var socket = (SSLSocket) context.getSocketFactory().createSocket(member.host(), member.clientPort())) {
            socket.startHandshake();
            return true;
        } catch (IOException refusal) {
            return false;
        }
    }

    /** Under TLS 1.3 a client learns of the refusal at its first read. An accepted connection would time out there. */
    private static void assertRefused(SSLContext context, String host, int port) throws IOException {
        try (var socket = (SSLSocket) context.getSocketFactory().createSocket(host, port)) {
            socket.setSoTimeout(3_000);
            try {
                socket.startHandshake();
                assertThat(socket.getInputStream().read())
                        .as("first read on port=%d", port)
                        .isEqualTo(-1);
            } catch (SSLException | SocketException refusal) {
                assertThat(refusal).as("failure on port=%d", port).hasMessageNotContaining("timed out");
            }
        }
    }

    private ClusterCredentials generateCredentials(String name) throws Exception {
        X509Bundle authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        X509Bundle node = new CertificateBuilder().subject("CN=node").buildIssuedBy(authority);
        var credentials = new ClusterCredentials(Files.createDirectory(directory.resolve(name)));
        Files.writeString(credentials.getAuthorityFile(), authority.getRootCertificatePEM());
        Files.writeString(credentials.getCertificateFile(), node.getCertificatePathPEM());
        Files.writeString(credentials.getKeyFile(), node.getPrivateKeyPEM());
        return credentials;
    }
}
