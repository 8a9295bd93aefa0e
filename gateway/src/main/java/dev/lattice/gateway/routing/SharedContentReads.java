package dev.lattice.gateway.routing;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reads the current content of each document with one request at a time, so that many readers of a large document cost
 * its owner as much as one. A caller never joins the request in flight, which may miss an edit acknowledged before its call.
 */
public final class SharedContentReads {
    private final RequestClient requests;

    /** Has a key for each document with a request in flight. The callers bound the lists. */
    private final Map<String, List<Consumer<DocumentResponse>>> nextCallbacks = new HashMap<>();

    public SharedContentReads(RequestClient requests) {
        this.requests = requests;
    }

    /** Calls {@code callback} as {@link RequestClient#send} does. */
    public void readContent(String documentId, Consumer<DocumentResponse> callback) {
        List<Consumer<DocumentResponse>> callbacks = nextCallbacks.get(documentId);
        if (callbacks == null) {
            sendRequest(documentId, List.of(callback));
        } else {
            callbacks.add(callback);
        }
    }

    private void sendRequest(String documentId, List<Consumer<DocumentResponse>> callbacks) {
        List<Consumer<DocumentResponse>> laterCallbacks = new ArrayList<>(0);
        nextCallbacks.put(documentId, laterCallbacks);
        requests.send(documentId, new DocumentRequest.ReadContent(0), response -> {
            nextCallbacks.remove(documentId);
            if (response instanceof DocumentResponse.Failure failure && failure.code() == ErrorCode.UNAVAILABLE) {
                // A request of their own would make the later callers wait for a second failover timeout.
                laterCallbacks.forEach(callback -> callback.accept(response));
            } else if (!laterCallbacks.isEmpty()) {
                sendRequest(documentId, laterCallbacks);
            }
            callbacks.forEach(callback -> callback.accept(response));
        });
    }
}
