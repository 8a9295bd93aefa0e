package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.netty.ClusterCredentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@link ClusterCredentials} to ZooKeeper. ZooKeeper instantiates this class by name and without arguments, so
 * the credentials are static, and a process can use only one set.
 */
public final class ZooKeeperTls implements Supplier<SSLContext> {
    static final String PROTOCOL = "TLSv1.3";

    private static final String CLIENT_PREFIX = "zookeeper.ssl.";
    private static final String QUORUM_PREFIX = "zookeeper.ssl.quorum.";
    private static final String SUPPLIER_PROPERTY = "context.supplier.class";

    private static volatile @Nullable LoadedCredentials loadedCredentials;

    private record LoadedCredentials(ClusterCredentials credentials, SSLContext context) {}

    @Override
    public SSLContext get() {
        return Objects.requireNonNull(loadedCredentials).context();
    }

    /** Returns a context for both sides of a connection. It trusts only the cluster's authority. */
    static SSLContext createContext(ClusterCredentials credentials) {
        try {
            var context = (JdkSslContext) SslContextBuilder.forServer(
                            credentials.getCertificateFile().toFile(),
                            credentials.getKeyFile().toFile())
                    .trustManager(credentials.getAuthorityFile().toFile())
                    .sslProvider(SslProvider.JDK)
                    .build();
            return context.context();
        } catch (SSLException exception) {
            throw new IllegalArgumentException(
                    "Cannot load cluster credentials from directory=" + credentials.directory(), exception);
        }
    }

    /** Requires a certificate of the cluster on the client, quorum and election ports of this process. */
    static void configureServer(ClusterCredentials credentials) {
        loadCredentials(credentials);
        configureProtocol(QUORUM_PREFIX, System::setProperty);
        System.setProperty(QUORUM_PREFIX + SUPPLIER_PROPERTY, ZooKeeperTls.class.getName());

        // Every sequencer connects at once after an election. See journal/coordinator-client.md.
        configureProtocol(CLIENT_PREFIX, System::setProperty);
        SslProvider provider = OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
        System.setProperty(CLIENT_PREFIX + "sslProvider", provider.name());
        System.setProperty(CLIENT_PREFIX + "authProvider", "x509");
        System.setProperty("zookeeper.authProvider.x509", ClusterAuthenticationProvider.class.getName());
        ProviderRegistry.addOrUpdateProvider("zookeeper.authProvider.x509");
        // A member in an election would otherwise complete each handshake before it closes the connection.
        System.setProperty(NettyServerCnxnFactory.EARLY_DROP_SECURE_CONNECTION_HANDSHAKES, "true");
    }

    static void configureClient(ClusterCredentials credentials, ZKClientConfig config) {
        loadCredentials(credentials);
        configureProtocol(CLIENT_PREFIX, config::setProperty);
        config.setProperty(CLIENT_PREFIX + SUPPLIER_PROPERTY, ZooKeeperTls.class.getName());
        config.setProperty(CLIENT_PREFIX + "sslProvider", SslProvider.JDK.name());
        config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
        config.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    }

    static ClusterCredentials getCredentials() {
        return Objects.requireNonNull(loadedCredentials).credentials();
    }

    /** Throws for unreadable files, which ZooKeeper would only log on every connection attempt. */
    private static void loadCredentials(ClusterCredentials credentials) {
        loadedCredentials = new LoadedCredentials(credentials, createContext(credentials));
    }

    private static void configureProtocol(String prefix, BiConsumer<String, String> properties) {
        properties.accept(prefix + "enabledProtocols", PROTOCOL);
        // BoringSSL enables all three suites of TLS 1.3, and Netty logs each connection that asks for fewer.
        properties.accept(
                prefix + "ciphersuites", "TLS_AES_128_GCM_SHA256,TLS_AES_256_GCM_SHA384,TLS_CHACHA20_POLY1305_SHA256");
        properties.accept(prefix + "clientAuth", "need");
        properties.accept(prefix + "hostnameVerification", "false");
    }
}
