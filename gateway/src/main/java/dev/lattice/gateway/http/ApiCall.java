package dev.lattice.gateway.http;

import dev.lattice.gateway.GatewayCore;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.routing.RequestClient;
import dev.lattice.gateway.routing.SharedContentReads;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.ClusterLevel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** An authorized request, with what its handler needs. Its futures complete on the event loop. */
public final class ApiCall {
    /** Converting this much takes about as long as a handoff to another thread. */
    private static final int MAX_INLINE_BYTES = 4 << 10;

    private static final int MAX_REFUSAL_COUNT = 50;

    private final RequestClient requests;
    private final ClusterLevel clusterLevel;
    private final RandomGenerator random;
    private final SharedContentReads contentReads;
    private final long startMillis;
    private final BackgroundExecutor executor;
    private final Grant grant;
    private final Map<String, String> pathParameters;
    private final Map<String, List<String>> query;
    private final ByteChunks body;
    private final LongConsumer reserveMemory;

    ApiCall(
            GatewayCore core,
            SharedContentReads contentReads,
            BackgroundExecutor executor,
            Grant grant,
            Map<String, String> pathParameters,
            Map<String, List<String>> query,
            ByteChunks body,
            LongConsumer reserveMemory) {
        this.requests = core.getRequests();
        this.clusterLevel = core.getClusterLevel();
        this.random = core.getRandom();
        this.contentReads = contentReads;
        this.startMillis = core.getWallClockMillis();
        this.executor = executor;
        this.grant = grant;
        this.pathParameters = pathParameters;
        this.query = query;
        this.body = body;
        this.reserveMemory = reserveMemory;
    }

    RandomGenerator getRandom() {
        return random;
    }

    boolean isEnabled(Feature feature) {
        return clusterLevel.isEnabled(feature);
    }

    public Grant getGrant() {
        return grant;
    }

    /** Returns the wall clock time at which the body had arrived. */
    public long getStartMillis() {
        return startMillis;
    }

    public String getDocumentId() {
        return getDocumentId(pathParameters);
    }

    /** A route without a document applies to all of them. */
    static String getDocumentId(Map<String, String> pathParameters) {
        return pathParameters.getOrDefault("id", Grant.ALL_DOCUMENTS);
    }

    public String getPathParameter(String name) {
        return Objects.requireNonNull(pathParameters.get(name), name);
    }

    public Optional<String> findQueryParameter(String name) {
        List<String> values = query.getOrDefault(name, List.of());
        if (values.size() > 1) {
            throw Json.createMalformed("Parameter " + name + " is repeated");
        }
        return values.stream().findFirst();
    }

    public OptionalLong findQueryNumber(String name, long minValue) {
        Optional<String> text = findQueryParameter(name);
        return text.isEmpty() ? OptionalLong.empty() : OptionalLong.of(parseNumber(name, text.get(), minValue));
    }

    static long parseNumber(String name, String text, long minValue) {
        if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < minValue) {
            throw Json.createMalformed("Parameter " + name + " must be an integer of at least " + minValue);
        }
        return Long.parseLong(text);
    }

    public <T> CompletableFuture<T> parseBody(Function<byte[], T> parser) {
        return convert(body.size(), () -> parser.apply(body.joinChunks()));
    }

    /** Runs {@code conversion} of about {@code byteCount} bytes, off the event loop unless that is little. */
    public <T> CompletableFuture<T> convert(long byteCount, Supplier<T> conversion) {
        var result = new CompletableFuture<T>();
        if (byteCount <= MAX_INLINE_BYTES) {
            return result.completeAsync(conversion, Runnable::run);
        }
        // Owners answer faster than large documents are converted, so the answers that wait must be bounded.
        reserveMemory.accept(Math.max(body.size(), byteCount));
        executor.submit(conversion, result::complete, result::completeExceptionally);
        return result;
    }

    /** Sends {@code request} to the document's owner. A failure response fails the future with a {@link RefusalException}. */
    public <T extends DocumentResponse> CompletableFuture<T> requestOwner(
            DocumentRequest request, Class<T> responseType) {
        var result = new CompletableFuture<DocumentResponse>();
        OptionalLong generation = findQueryNumber("generation", 1);
        if (generation.isPresent()) {
            var conditionalRequest = new DocumentRequest.IfGeneration(generation.getAsLong(), request.toBytes());
            requests.send(getDocumentId(), conditionalRequest, result::complete);
        } else if (request instanceof DocumentRequest.ReadContent read && read.seq() == 0) {
            contentReads.readContent(getDocumentId(), result::complete);
        } else {
            requests.send(getDocumentId(), request, result::complete);
        }
        return requireSuccess(result, responseType);
    }

    /** Like {@link #requestOwner}, but repeats an unconditional request for several seconds while the owner is overloaded. */
    <T extends DocumentResponse> CompletableFuture<T> requestBusyOwner(DocumentRequest request, Class<T> responseType) {
        if (findQueryNumber("generation", 1).isPresent()) {
            return requestOwner(request, responseType);
        }
        var result = new CompletableFuture<DocumentResponse>();
        int[] refusalCount = {0};
        requests.sendWhileNeeded(
                getDocumentId(), request, () -> ++refusalCount[0] < MAX_REFUSAL_COUNT, result::complete);
        return requireSuccess(result, responseType);
    }

    private static <T> CompletableFuture<T> requireSuccess(
            CompletableFuture<DocumentResponse> result, Class<T> responseType) {
        return result.thenApply(response -> {
            if (response instanceof DocumentResponse.Failure failure) {
                throw new RefusalException(failure);
            }
            return responseType.cast(response);
        });
    }
}
