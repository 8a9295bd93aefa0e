package dev.lattice.simulation.workload;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.cluster.GatewayHost;
import dev.lattice.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends requests through random gateways, and repeats each until it has a definite answer, as an HTTP client would. */
final class RequestSender {
    /** Shorter than the gateway's own timeout, so that two transmissions of one request overlap. */
    static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);

    private final SimulatedCluster cluster;
    private final ScheduleContext context;
    private final Set<Call> calls = new LinkedHashSet<>();
    private boolean closed;

    RequestSender(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.context = cluster.getContext();
    }

    /** Calls {@code callback} with the first definite answer. Later answers are checked too. */
    void sendRequest(DocumentHistory history, DocumentRequest request, Consumer<DocumentResponse> callback) {
        if (!closed) {
            startCall(history, request, callback);
        }
    }

    /** Like {@link #sendRequest}, also after {@link #close}. */
    void startCall(DocumentHistory history, DocumentRequest request, Consumer<DocumentResponse> callback) {
        var call = new Call(history, request, callback);
        calls.add(call);
        call.transmit();
    }

    /** Ignores further requests. Those that have begun are still repeated until they are answered. */
    void close() {
        closed = true;
    }

    /** Returns when the oldest unanswered request began, or {@code Long.MAX_VALUE}. */
    long getOutstandingSinceNanos() {
        return calls.isEmpty() ? Long.MAX_VALUE : calls.iterator().next().startNanos;
    }

    String describeState() {
        return "unansweredRequests=" + calls.stream().map(call -> call.request).toList();
    }

    private final class Call {
        final DocumentHistory history;
        final DocumentRequest request;
        final Consumer<DocumentResponse> callback;
        final long startNanos = context.getNanoTime();

        @Nullable
        GatewayHost gateway;

        Call(DocumentHistory history, DocumentRequest request, Consumer<DocumentResponse> callback) {
            this.history = history;
            this.request = request;
            this.callback = callback;
        }

        void transmit() {
            if (!calls.contains(this)) {
                return;
            }
            var check = new RequestCheck(history, request);
            selectGateway().sendRequest(history.getDocumentId(), request, response -> handleResponse(check, response));
            context.getSimulation().schedule(RETRY_TIMEOUT.toNanos(), this::transmit);
        }

        /** Avoids the previous gateway, its zone and its cell: each transmission to a dead one adds a whole {@code RETRY_TIMEOUT}. */
        GatewayHost selectGateway() {
            GatewayHost previous = gateway;
            List<GatewayHost> others = cluster.getGateways().stream()
                    .filter(host -> previous == null || !host.getZone().equals(previous.getZone()))
                    .toList();
            List<GatewayHost> foreign = others.stream()
                    .filter(host -> previous != null && !host.getCell().equals(previous.getCell()))
                    .toList();
            gateway = context.pickElement(
                    !foreign.isEmpty() ? foreign : others.isEmpty() ? cluster.getGateways() : others);
            return gateway;
        }

        void handleResponse(RequestCheck check, DocumentResponse response) {
            if (response instanceof DocumentResponse.Failure failure
                    && failure.code().isRetryable()
                    && !RequestCheck.isExpiredUpload(history, response)) {
                context.countPath("request.failure." + failure.code().getWireName());
                return;
            }
            // These users name no generation, so they end at their first write after a forced recovery.
            if (RequestCheck.hasCode(response, ErrorCode.GENERATION_REQUIRED)
                    && cluster.wasRecovered(history.getDocumentId())) {
                calls.remove(this);
                return;
            }
            check.checkResponse(response);
            context.countPath("request." + request.getClass().getSimpleName());
            if (calls.remove(this)) {
                callback.accept(response);
            }
        }
    }
}
