package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.netty.ClusterCredentials;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.apache.zookeeper.util.PemReader;

/**
 * The key and the authority of ZooKeeper's client port, loaded once. Unlike a supplied {@code SSLContext}, they work with
 * the native TLS provider. ZooKeeper instantiates this class by name.
 */
public final class ClusterAuthenticationProvider extends X509AuthenticationProvider {
    public ClusterAuthenticationProvider() throws IOException, GeneralSecurityException {
        super(loadTrustManager(ZooKeeperTls.getCredentials()), loadKeyManager(ZooKeeperTls.getCredentials()));
    }

    private static X509TrustManager loadTrustManager(ClusterCredentials credentials)
            throws IOException, GeneralSecurityException {
        var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(PemReader.loadTrustStore(credentials.getAuthorityFile().toFile()));
        return (X509TrustManager) factory.getTrustManagers()[0];
    }

    private static X509KeyManager loadKeyManager(ClusterCredentials credentials)
            throws IOException, GeneralSecurityException {
        KeyStore keyStore = PemReader.loadKeyStore(
                credentials.getCertificateFile().toFile(),
                credentials.getKeyFile().toFile(),
                Optional.empty());
        var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        factory.init(keyStore, new char[0]);
        return (X509KeyManager) factory.getKeyManagers()[0];
    }
}
