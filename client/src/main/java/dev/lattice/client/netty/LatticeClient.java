package dev.lattice.client.netty;

import dev.lattice.client.ClientEnvironment;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.TokenProvider;
import dev.lattice.runtime.netty.NettyEventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread-safe client for applications. It owns one I/O thread, on which all listeners, edit functions and future
 * callbacks run, so none of them may block.
 *
 * <pre>{@code
 * try (var client = new LatticeClient(ClientSettings.forGateways(urls), () -> token)) {
 *     SharedDocument document = client.openDocument("deal-42").get();
 *     long seq = document.edit(content -> Delta.insertAt(content.getLength() - 1, "Signed.")).get();
 * }
 * }</pre>
 */
public final class LatticeClient implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LatticeClient.class);

    private final NettyEventLoop loop = new NettyEventLoop("lattice-client");
    private final Set<SharedDocument> documents = ConcurrentHashMap.newKeySet();
    private final ClientEnvironment environment;
    private final TokenProvider tokenProvider;
    private boolean closed;

    /** {@code tokenSupplier} runs on a thread of its own, and may block or throw. It is called again if it blocks for 10 s. */
    public LatticeClient(ClientSettings settings, Supplier<String> tokenSupplier) {
        this(settings, tokenSupplier, null);
    }

    /** A null {@code sslContext} verifies TLS gateways against the JDK's trust store. */
    public LatticeClient(ClientSettings settings, Supplier<String> tokenSupplier, @Nullable SslContext sslContext) {
        environment = new ClientEnvironment(loop, new WebSocketTransport(loop, sslContext), settings);
        var threadFactory = new DefaultThreadFactory("lattice-client-token", true);
        tokenProvider = new SharedTokenProvider(
                loop,
                callback -> threadFactory
                        .newThread(() -> callSupplier(tokenSupplier, callback))
                        .start());
    }

    public CompletableFuture<SharedDocument> openDocument(String documentId) {
        return openDocument(documentId, new DocumentListener() {});
    }

    /**
     * Opens an existing document. The future fails with a {@link ClientException} on a permanent error, or if the
     * content has made no progress for {@link SharedDocument#OPEN_TIMEOUT}.
     */
    public synchronized CompletableFuture<SharedDocument> openDocument(String documentId, DocumentListener listener) {
        if (closed) {
            throw new IllegalStateException("Cannot open documentId=" + documentId + ": the client is closed");
        }
        var document = new SharedDocument(environment, documentId, tokenProvider, listener, documents::remove);
        documents.add(document);
        return document.open();
    }

    /** Closes all documents without waiting for their edits to be saved. Do not call it from a listener. */
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        documents.forEach(SharedDocument::close);
        loop.close();
    }

    private void callSupplier(Supplier<String> tokenSupplier, Consumer<@Nullable String> callback) {
        try {
            String token = tokenSupplier.get();
            loop.execute(() -> callback.accept(token));
        } catch (Exception exception) {
            LOGGER.warn("The token supplier failed", exception);
            loop.execute(() -> callback.accept(null));
        }
    }
}
