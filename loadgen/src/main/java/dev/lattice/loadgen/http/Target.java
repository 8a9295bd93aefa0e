package dev.lattice.loadgen.http;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * How to reach the cluster under test.
 *
 * @param gatewayUrls with the scheme {@code http} or {@code https}
 * @param caFile PEM certificates to trust instead of the JDK's
 */
public record Target(
        List<URI> gatewayUrls, TokenSource tokens, @Nullable Path caFile) {
    /** Signs tokens that outlast the run. Called from several threads. */
    public interface TokenSource {
        String issueEditorToken(String user, String documentId);

        String issueSuggesterToken(String user, String documentId);

        /** Returns a token for every document and its history. */
        String issueAdminToken(String user);
    }

    public Target {
        gatewayUrls = gatewayUrls.stream().map(Target::normalizeUrl).toList();
    }

    public List<InetSocketAddress> listAddresses() {
        return gatewayUrls.stream()
                .map(url -> new InetSocketAddress(
                        url.getHost(),
                        url.getPort() >= 0 ? url.getPort() : url.getScheme().equals("https") ? 443 : 80))
                .toList();
    }

    public TrustManagerFactory createTrustManagers() {
        return createTrustManagers(caFile);
    }

    private static TrustManagerFactory createTrustManagers(@Nullable Path caFile) {
        try {
            return loadTrustManagers(caFile);
        } catch (IOException | GeneralSecurityException exception) {
            throw new IllegalArgumentException("Cannot use caFile=" + caFile + ": " + exception, exception);
        }
    }

    public HttpClient createHttpClient() throws IOException {
        return createHttpClient(caFile);
    }

    /** For requests with buffered bodies and no callbacks. The default hands each step of a request to another thread. */
    HttpClient createSingleThreadHttpClient() throws IOException {
        return configureHttpClient(caFile).executor(Runnable::run).build();
    }

    public static HttpClient createHttpClient(@Nullable Path caFile) throws IOException {
        return configureHttpClient(caFile).build();
    }

    private static HttpClient.Builder configureHttpClient(@Nullable Path caFile) throws IOException {
        try {
            SSLContext sslContext = SSLContext.getInstance("TLS");
            sslContext.init(null, createTrustManagers(caFile).getTrustManagers(), null);
            return HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .connectTimeout(Duration.ofSeconds(5))
                    .sslContext(sslContext);
        } catch (GeneralSecurityException exception) {
            throw new IOException("Cannot create a TLS context: " + exception.getMessage(), exception);
        }
    }

    public SslContext createSslContext() throws IOException {
        return SslContextBuilder.forClient()
                .trustManager(createTrustManagers())
                .endpointIdentificationAlgorithm("HTTPS")
                .build();
    }

    private static TrustManagerFactory loadTrustManagers(@Nullable Path caFile)
            throws IOException, GeneralSecurityException {
        KeyStore trustStore = null;
        if (caFile != null) {
            trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            try (InputStream input = Files.newInputStream(caFile)) {
                for (Certificate certificate :
                        CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                    trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
                }
            }
        }
        var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(trustStore);
        return trustManagers;
    }

    private static URI normalizeUrl(URI url) {
        if (url.getHost() == null || url.getScheme() == null || !url.getScheme().matches("(http|ws)s?")) {
            throw new IllegalArgumentException("Gateway url='" + url + "' must be an http, https, ws or wss URL");
        }
        return URI.create(url.toString().replaceFirst("^ws", "http"));
    }
}
