package dev.lattice.gateway.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** TLS for clients. Handshake signatures take about a millisecond each, so they run off the event loops. */
final class ClientTls implements AutoCloseable {
    private static final int THREADS_PER_EVENT_LOOP = 2;
    private static final int MAX_QUEUED_TASKS_PER_THREAD = 64;

    private final SslContext context;
    private final ThreadPoolExecutor handshakeExecutor;

    ClientTls(GatewayConfig.TlsFiles files, int eventLoopCount) {
        try {
            context = SslContextBuilder.forServer(
                            files.certificateChain().toFile(),
                            files.privateKey().toFile())
                    .protocols("TLSv1.3", "TLSv1.2")
                    .build();
            verifyHandshake(context);
        } catch (SSLException | DecoderException exception) {
            throw new IllegalArgumentException(
                    "The TLS certificate and key are unreadable, do not match, or exceed 32 KiB: " + files, exception);
        }
        int threadCount = THREADS_PER_EVENT_LOOP * eventLoopCount;
        handshakeExecutor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("gateway-tls", true));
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
        return context.newHandler(channel.alloc(), handshakeExecutor);
    }

    /** Returns whether new connections should wait, so that those that give up meanwhile cost no signature. */
    boolean isBacklogged() {
        return handshakeExecutor.getQueue().size() > MAX_QUEUED_TASKS_PER_THREAD * handshakeExecutor.getCorePoolSize();
    }

    @Override
    public void close() {
        handshakeExecutor.shutdown();
    }
}
