package dev.lattice.gateway.netty;

import dev.lattice.protocol.codec.Sha256;
import dev.lattice.runtime.netty.Certificates;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.OpenSslSessionTicketKey;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.HexFormat;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The certificate and the TLS settings for clients. */
final class ClientTls {

    private static final Logger LOGGER = LoggerFactory.getLogger(ClientTls.class);

    /** @param fileDigest identifies the contents of both files */
    private record Identity(SslContext context, Instant expiry, String fileDigest) {}

    private final GatewayConfig.TlsFiles files;
    private volatile Identity identity;
    private String lastWarning = "";

    ClientTls(GatewayConfig.TlsFiles files) {
        this.files = files;
        identity = loadIdentity(files, null);
    }

    /**
     * Uses changed files for new connections. Unusable ones change nothing, since a renewal replaces them one at a time.
     * Blocks, and must not be called concurrently.
     */
    void reloadFiles() {
        String warning;
        try {
            Identity loaded = loadIdentity(files, identity);
            if (!loaded.equals(identity)) {
                identity = loaded;
                LOGGER.info("Loaded a TLS certificate that expires at {}", loaded.expiry());
            }
            warning = isExpired() ? "The TLS certificate expired at " + getExpiry() + ": " + files : "";
        } catch (IllegalArgumentException exception) {
            warning = exception.getMessage() + ". The previous certificate stays in use";
        }
        if (!warning.isEmpty() && !warning.equals(lastWarning)) {
            LOGGER.warn("{}", warning);
        }
        lastWarning = warning;
    }

    Instant getExpiry() {
        return identity.expiry();
    }

    boolean isExpired() {
        return Instant.now().isAfter(getExpiry());
    }

    /** Returns {@code current} if the files are unchanged. */
    private static Identity loadIdentity(GatewayConfig.TlsFiles files, @Nullable Identity current) {
        try {
            byte[] chain = Files.readAllBytes(files.certificateChain());
            byte[] key = Files.readAllBytes(files.privateKey());
            MessageDigest digest = Sha256.createDigest();
            digest.update(chain);
            String fileDigest = HexFormat.of().formatHex(digest.digest(key));
            if (current != null && current.fileDigest().equals(fileDigest)) {
                return current;
            }
            SslContext context = SslContextBuilder.forServer(
                            new ByteArrayInputStream(chain), new ByteArrayInputStream(key))
                    .protocols("TLSv1.3", "TLSv1.2")
                    .build();
            if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
                // Enables session tickets, with random keys that BoringSSL rotates.
                sessions.setTicketKeys(new OpenSslSessionTicketKey[0]);
            }
            verifyHandshake(context);
            // Only the leaf counts: clients may reach a root without the chain's other certificates.
            return new Identity(context, Certificates.readExpiries(chain).get(0), fileDigest);
        } catch (IOException | CertificateException | DecoderException | IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    "The TLS certificate and key are unreadable, do not match, or exceed 32 KiB: " + files, exception);
        }
    }

    /** Loading does not compare the key with the certificate. A client does, so one connects in memory. */
    private static void verifyHandshake(SslContext serverContext) throws SSLException {
        SslContext clientContext = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK) // BoringSSL's client offers neither P-521 nor Ed25519.
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build();
        var server = new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
        var client = new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!client.outboundMessages().isEmpty()
                    || !server.outboundMessages().isEmpty()) {
                forwardMessages(client, server);
                forwardMessages(server, client);
            }
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void forwardMessages(EmbeddedChannel source, EmbeddedChannel target) {
        while (!source.outboundMessages().isEmpty()) {
            target.writeInbound(source.<Object>readOutbound());
        }
    }

    SslHandler createHandler(Channel channel) {
        return identity.context().newHandler(channel.alloc());
    }
}
