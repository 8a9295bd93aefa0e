package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.http.AdmittedRequest;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteWriter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the {@link HttpStream} of a request for {@link #MESSAGES_PATH}, which may arrive on any event loop. Thread-safe. */
final class HttpStreams {
    static final String MESSAGES_PATH = "/v1/stream-messages";

    private final String gatewayId;
    private final Map<String, HttpStream> streamsByKey = new ConcurrentHashMap<>();
    private @Nullable Runnable onEmpty;

    HttpStreams(String gatewayId, MeterRegistry registry) {
        this.gatewayId = gatewayId;
        Gauge.builder("lattice.gateway.http.streams", streamsByKey, Map::size)
                .description("Connections that use an HTTP stream instead of a WebSocket")
                .register(registry);
    }

    /** Returns the secret key with which the client sends messages to {@code stream}. */
    String addStream(HttpStream stream) {
        String key = UUID.randomUUID().toString();
        streamsByKey.put(key, stream);
        return key;
    }

    synchronized void removeStream(String key) {
        streamsByKey.remove(key);
        if (onEmpty != null) {
            runWhenEmpty(onEmpty);
        }
    }

    /** Runs {@code task} once, as soon as no stream is open. It must not block. */
    synchronized void runWhenEmpty(Runnable task) {
        onEmpty = streamsByKey.isEmpty() ? null : task;
        if (onEmpty == null) {
            task.run();
        }
    }

    /** Returns the payload of a stream's first frame. */
    byte[] encodeGreeting(String key) {
        return new ByteWriter().writeString(key).writeString(gatewayId).toByteArray();
    }

    /** Returns whether {@code routes}, the values of a request's route hint, name only other gateways. */
    boolean isMisdirected(List<String> routes) {
        return !routes.isEmpty() && !routes.contains(gatewayId);
    }

    ApiResponse createMisdirectedResponse() {
        return ApiResponse.createText(
                421,
                "The request reached gateway id=" + gatewayId
                        + ". The load balancer must send it to the gateway that its route parameter names\n");
    }

    /** Runs {@code onAdmitted} on {@code requestLoop}, or throws a {@link RefusalException}. */
    void admitRequest(String key, Executor requestLoop, Consumer<AdmittedRequest> onAdmitted) {
        HttpStream stream = streamsByKey.get(key);
        if (stream == null) {
            throw new RefusalException(ErrorCode.NOT_FOUND, "No open stream has this key");
        }
        stream.admitRequest(requestLoop, onAdmitted);
    }
}
