package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.netty.ClusterCredentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/**
 * Gives {@link ClusterCredentials} to ZooKeeper. ZooKeeper instantiates this class by name and without arguments, so
 * the credentials directory is a system property, and a process can use only one.
 */
public final class ZooKeeperTls implements Supplier<SSLContext> {
    static final String PROTOCOL = "TLSv1.3";

    private static final String DIRECTORY_PROPERTY = "lattice.coordination.credentialsDirectory";

    @Override
    public SSLContext get() {
        return createContext(new ClusterCredentials(Path.of(System.getProperty(DIRECTORY_PROPERTY))));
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
        configureContext(credentials, "zookeeper.ssl.", System::setProperty);
        configureContext(credentials, "zookeeper.ssl.quorum.", System::setProperty);
        // X509AuthenticationProvider checks each client certificate again, against its own trust store.
        System.setProperty(
                "zookeeper.ssl.trustStore.location",
                credentials.getAuthorityFile().toString());
        System.setProperty("zookeeper.ssl.trustStore.type", "PEM");
        System.setProperty("zookeeper.authProvider.x509", X509AuthenticationProvider.class.getName());
        ProviderRegistry.addOrUpdateProvider("zookeeper.authProvider.x509");
    }

    static void configureClient(ClusterCredentials credentials, ZKClientConfig config) {
        // ZooKeeper would only log unreadable files on every connection attempt; this reports them to the caller.
        createContext(credentials);
        configureContext(credentials, "zookeeper.ssl.", config::setProperty);
        config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
        config.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    }

    private static void configureContext(
            ClusterCredentials credentials, String prefix, BiConsumer<String, String> properties) {
        System.setProperty(DIRECTORY_PROPERTY, credentials.directory().toString());
        properties.accept(prefix + "context.supplier.class", ZooKeeperTls.class.getName());
        properties.accept(prefix + "enabledProtocols", PROTOCOL);
        properties.accept(prefix + "ciphersuites", "TLS_AES_128_GCM_SHA256,TLS_AES_256_GCM_SHA384");
        properties.accept(prefix + "clientAuth", "need");
        properties.accept(prefix + "hostnameVerification", "false");
    }
}
