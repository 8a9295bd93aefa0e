package dev.lattice.loadgen.noisy;

import dev.lattice.loadgen.http.Target;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One user who spreads requests over all gateways, and ignores {@code Retry-After}. */
final class HeavyUser implements AutoCloseable {
    /** The outcome of a request that got no response. */
    static final String NO_RESPONSE = "no response";

    private static final Executor AFTER_PAUSE = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    /** {@code path} follows {@code /v1/documents/}. */
    record Request(String method, String path, HttpRequest.BodyPublisher body) {
        static Request createGet(String path) {
            return new Request("GET", path, HttpRequest.BodyPublishers.noBody());
        }
    }

    /** @param outcomeCounts by HTTP status, or by the error code of a stream */
    record Result(SortedMap<String, Integer> outcomeCounts, long maxRefusalMillis) {}

    private final List<URI> gatewayUrls;
    private final String user;
    private final Target target;
    private final List<String> tokens = new CopyOnWriteArrayList<>();
    private final HttpClient client;
    private final AtomicInteger requestCount = new AtomicInteger();
    private final Map<Integer, CompletableFuture<?>> pendingRequests = new ConcurrentHashMap<>();
    private final Set<WebSocket> streams = ConcurrentHashMap.newKeySet();
    private final SortedMap<String, Integer> outcomeCounts = new TreeMap<>();
    private long maxRefusalMillis;
    private boolean closed;

    HeavyUser(Target target, String user) throws IOException {
        this.user = user;
        gatewayUrls = target.gatewayUrls();
        this.target = target;
        tokens.add(target.tokens().issueAdminToken(user));
        client = target.createHttpClient();
    }

    String getName() {
        return user;
    }

    /** Spreads further requests over {@code count} more users, each of whom has a share. */
    void addUsers(int count) {
        for (int index = 0; index < count; index++) {
            tokens.add(target.tokens().issueAdminToken(user + "-" + index));
        }
    }

    /** Keeps {@code concurrency} requests in flight, with 200 ms between an answer and the next request. */
    void repeatRequests(int concurrency, IntFunction<Request> createRequest) {
        for (int count = 0; count < concurrency; count++) {
            sendNextRequest(createRequest);
        }
    }

    /** Opens a stream. After OPENED it sends {@code message} and nothing more or, if that is null, stops reading. */
    void openStalledStream(String documentId, @Nullable ClientMessage message) {
        int index = requestCount.getAndIncrement();
        URI url = resolveUrl(index, documentId + "/stream");
        // At feature level 2 a snapshot is not compressed, so a stalled one holds the most memory.
        var open = new ClientMessage.Open(
                1,
                getToken(index),
                "client-" + index,
                0,
                0,
                new byte[0],
                true,
                2,
                Schema.VERSION,
                PartialDownload.NONE,
                0,
                GatewayChoice.UNSTATED);
        var unused = client.newWebSocketBuilder()
                .subprotocols(ClientMessage.SUBPROTOCOL)
                .buildAsync(URI.create(url.toString().replaceFirst("^http", "ws")), new StalledReader(message))
                .thenCompose(stream -> {
                    streams.add(stream);
                    return stream.sendBinary(ByteBuffer.wrap(open.toBytes()), true);
                })
                .whenComplete((stream, failure) -> {
                    if (failure != null) {
                        recordOutcome(NO_RESPONSE, 0);
                    }
                });
    }

    synchronized Result getResult() {
        return new Result(new TreeMap<>(outcomeCounts), maxRefusalMillis);
    }

    /** Disconnects without waiting for answers. */
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        pendingRequests.values().forEach(request -> request.cancel(true));
        streams.forEach(WebSocket::abort);
    }

    private synchronized void sendNextRequest(IntFunction<Request> createRequest) {
        if (closed) {
            return;
        }
        int index = requestCount.getAndIncrement();
        Request request = createRequest.apply(index / gatewayUrls.size());
        long startNanos = System.nanoTime();
        CompletableFuture<HttpResponse<Void>> pending = client.sendAsync(
                HttpRequest.newBuilder(resolveUrl(index, request.path()))
                        .header("Authorization", "Bearer " + getToken(index))
                        .method(request.method(), request.body())
                        .build(),
                HttpResponse.BodyHandlers.discarding());
        pendingRequests.put(index, pending);
        var unused = pending.whenComplete((response, failure) -> {
            pendingRequests.remove(index);
            boolean isRefusal = failure == null && (response.statusCode() == 429 || response.statusCode() == 503);
            recordOutcome(
                    failure == null ? Integer.toString(response.statusCode()) : NO_RESPONSE,
                    isRefusal ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) : 0);
            AFTER_PAUSE.execute(() -> sendNextRequest(createRequest));
        });
    }

    private synchronized void recordOutcome(String outcome, long refusalMillis) {
        outcomeCounts.merge(outcome, 1, Integer::sum);
        maxRefusalMillis = Math.max(maxRefusalMillis, refusalMillis);
    }

    private String getToken(int index) {
        return tokens.get(index % tokens.size());
    }

    private URI resolveUrl(int index, String path) {
        return gatewayUrls.get(index % gatewayUrls.size()).resolve("/v1/documents/" + path);
    }

    private final class StalledReader implements WebSocket.Listener {
        private final @Nullable ClientMessage message;
        private boolean continuesMessage;

        StalledReader(@Nullable ClientMessage message) {
            this.message = message;
        }

        @Override
        public @Nullable CompletionStage<?> onBinary(WebSocket stream, ByteBuffer data, boolean isLast) {
            var bytes = new byte[data.remaining()];
            data.get(bytes);
            int type = continuesMessage ? 0 : bytes[0];
            continuesMessage = !isLast;
            if (type == ServerMessage.Failure.TYPE) {
                var reader = new ByteReader(bytes, 1, bytes.length - 1);
                recordOutcome(reader.readDelimited().readString(), 0);
            } else if (type == ServerMessage.Opened.TYPE) {
                recordOutcome("opened", 0);
                if (message == null) {
                    return null;
                }
                var unused = stream.sendBinary(ByteBuffer.wrap(message.toBytes()), true);
            }
            stream.request(1);
            return null;
        }
    }
}
