package dev.lattice.cli;

import dev.lattice.client.ClientException;
import dev.lattice.client.ClientSettings;
import dev.lattice.client.DocumentListener;
import dev.lattice.client.netty.LatticeClient;
import dev.lattice.client.netty.SharedDocument;
import dev.lattice.ot.Delta;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A WebSocket client with one open document. */
public final class TestEditor implements AutoCloseable {
    private static final int TIMEOUT_SECONDS = 90;

    private final LatticeClient client;
    private final SharedDocument document;
    private final CompletableFuture<String> errorCode = new CompletableFuture<>();

    public TestEditor(List<URI> gatewayUrls, String token, String documentId) throws Exception {
        client = new LatticeClient(ClientSettings.forGateways(gatewayUrls), () -> token);
        document = client.openDocument(documentId, new DocumentListener() {
                    @Override
                    public void onError(ClientException failure) {
                        errorCode.complete(failure.getCode());
                    }
                })
                .get();
    }

    /** Inserts {@code text} at the start, and returns the edit's number once it is saved. */
    public long prependText(String text) throws Exception {
        return document.edit(content -> Delta.insertAt(0, text)).get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    public String getText() {
        return document.getText();
    }

    public String waitForErrorCode() throws Exception {
        return errorCode.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        client.close();
    }
}
