package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.http.AdmittedRequest;
import dev.lattice.gateway.http.ApiRequest;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.gateway.http.Json;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.runtime.budget.Job;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One HTTP request, from its head to its response. The body is read only after the token has been accepted. */
final class HttpExchange {
    private static final List<String> PROXY_HEADERS = List.of("Forwarded", "X-Forwarded-For", "Via");

    private static final String API_PREFIX = "/v1/";

    private final Worker worker;
    private final HttpConnection connection;
    private final HttpRequest head;
    private final Reservation reservation;
    private String user = Job.NO_USER;
    private String path = "";
    private @Nullable String allowedOrigin;
    private @Nullable AdmittedRequest admission;
    private ByteChunks.@Nullable Builder body;
    private long announcedBytes;
    private boolean executing;
    private boolean responded;

    HttpExchange(Worker worker, HttpConnection connection, HttpRequest head) {
        this.worker = worker;
        this.connection = connection;
        this.head = head;
        this.reservation = new Reservation(worker.budget(), () -> user);
    }

    void start() {
        try {
            dispatch();
        } catch (RefusalException refusal) {
            refuse(refusal);
        }
    }

    /** Releases the memory. A call that still holds its body or an owner's answer is cancelled, and releases it as it ends. */
    void release() {
        if (executing) {
            reservation.cancel();
        } else {
            recordRefusal(ErrorCode.REQUEST_TIMEOUT);
            reservation.release();
        }
    }

    boolean hasValidToken() {
        return admission != null && admission.hasValidToken();
    }

    /** Collects the body, or discards it if the response has already been sent. */
    void handleContent(ByteBuf content, boolean isLast) {
        if (admission == null || body == null) {
            return;
        }
        try {
            long byteCount = (long) body.size() + content.readableBytes();
            requireBodyLimit(byteCount, admission);
            reserveBody(Math.max(byteCount, announcedBytes));
        } catch (RefusalException refusal) {
            refuse(refusal);
            return;
        }
        body.appendBytes(ByteBufUtil.getBytes(content));
        if (isLast) {
            ByteChunks completeBody = body.build();
            body = null;
            connection.suspendInput();
            executing = true;
            admission.execute(completeBody, reservation::getJob, this::respond, this::refuse);
        }
    }

    void refuse(RefusalException refusal) {
        recordRefusal(refusal.getCode());
        worker.metrics().countRefusal(refusal.getCode());
        ApiResponse problem = ApiResponse.createProblem(refusal);
        respond(
                refusal.getCode() == ErrorCode.METHOD_NOT_ALLOWED
                        ? problem.withHeader("Allow", String.join(", ", HttpApi.findMethods(path)))
                        : problem);
    }

    private void recordRefusal(ErrorCode code) {
        if (admission != null) {
            admission.recordRefusal(code);
        }
    }

    private void dispatch() {
        Map<String, List<String>> query = parseTarget();
        String origin = head.headers().get(HttpHeaderNames.ORIGIN);
        // Behind a proxy that rewrites Host, the editor's own scripts would otherwise look foreign.
        if (origin != null && path.startsWith(API_PREFIX)) {
            try {
                worker.origins().requireAllowedOrigin(origin, head.headers().get(HttpHeaderNames.HOST));
            } catch (RefusalException refusal) {
                connection.suspendInput();
                worker.api().refuseRequest(createRequest(query), refusal, this::refuse);
                return;
            }
            allowedOrigin = origin;
        }
        Optional<String> streamDocumentId = WebSocketHandshake.findDocumentId(path);
        if (allowedOrigin != null && head.method().equals(HttpMethod.OPTIONS)) {
            respond(ApiResponse.createText(204, "")
                    .withHeader("Access-Control-Allow-Methods", String.join(", ", HttpApi.findMethods(path)))
                    .withHeader(
                            "Access-Control-Allow-Headers",
                            "Authorization, Content-Type, Idempotency-Key, If-Match, If-None-Match")
                    .withHeader("Access-Control-Max-Age", "600"));
        } else if (streamDocumentId.isPresent()) {
            openStream(streamDocumentId.get());
        } else if (path.equals(HttpStreams.MESSAGES_PATH) && head.method().equals(HttpMethod.POST)) {
            admitStreamMessages(query.getOrDefault("route", List.of()));
        } else if (!path.startsWith(API_PREFIX)
                && (head.method().equals(HttpMethod.GET) || head.method().equals(HttpMethod.HEAD))) {
            servePublicResource();
        } else {
            connection.suspendInput();
            worker.api().admitRequest(createRequest(query), this::acceptBody, this::refuse);
        }
    }

    private ApiRequest createRequest(Map<String, List<String>> query) {
        return new ApiRequest(
                head.method().name(),
                path,
                query,
                head.headers().get(HttpHeaderNames.AUTHORIZATION),
                head.headers().get("Idempotency-Key"),
                head.headers().get(HttpHeaderNames.CONTENT_TYPE),
                joinHeaders(HttpHeaderNames.IF_MATCH),
                joinHeaders(HttpHeaderNames.IF_NONE_MATCH));
    }

    private @Nullable String joinHeaders(CharSequence name) {
        return head.headers().contains(name) ? String.join(",", head.headers().getAll(name)) : null;
    }

    private void openStream(String documentId) {
        HttpApi.requireValidDocumentId(documentId);
        boolean isProxied = PROXY_HEADERS.stream().anyMatch(head.headers()::contains);
        if (head.method().equals(HttpMethod.POST)) {
            connection.upgradeAfterRequest(
                    channel -> HttpStream.install(worker, channel, isProxied, documentId, allowedOrigin));
        } else {
            byte[] response = WebSocketHandshake.createResponse(head);
            connection.upgradeAfterRequest(
                    channel -> WebSocketHandler.install(worker, channel, isProxied, documentId, response));
        }
    }

    private void admitStreamMessages(List<String> routes) {
        if (worker.httpStreams().isMisdirected(routes)) {
            // A load balancer that assigns whole connections would send the repetition here again.
            HttpUtil.setKeepAlive(head, false);
            respond(worker.httpStreams().createMisdirectedResponse());
            return;
        }
        connection.suspendInput();
        String key = HttpApi.readBearerToken(head.headers().get(HttpHeaderNames.AUTHORIZATION));
        worker.httpStreams().admitRequest(key, worker.loop()::execute, request -> {
            try {
                acceptBody(request);
            } catch (RefusalException refusal) {
                refuse(refusal);
            }
        });
    }

    /** Sets {@link #path} and returns the query parameters. */
    private Map<String, List<String>> parseTarget() {
        if (head.decoderResult().isFailure()) {
            throw Json.createMalformed(
                    "Invalid HTTP request: " + head.decoderResult().cause().getMessage());
        }
        try {
            var target = new QueryStringDecoder(head.uri());
            path = target.path();
            return target.parameters();
        } catch (IllegalArgumentException exception) {
            throw Json.createMalformed("The request target has invalid percent-encoding");
        }
    }

    private void servePublicResource() {
        connection.suspendInput();
        worker.resources()
                .findHealthResponse(path)
                .or(() -> worker.origins().findEditorSettings(path))
                .ifPresentOrElse(
                        this::respond,
                        () -> worker.conversions()
                                .general()
                                .addTask(
                                        Job.createUnmetered(Job.NO_USER),
                                        () -> omitCachedBody(worker.resources().loadResource(path)),
                                        this::respond,
                                        exception -> refuse(RefusalException.fromException(exception))));
    }

    /** A proxy that compresses a response makes its entity tag weak, so the tag may have a prefix. */
    private ApiResponse omitCachedBody(ApiResponse response) {
        String entityTag = response.headers().get("ETag");
        return entityTag != null
                        && head.headers().get(HttpHeaderNames.IF_NONE_MATCH, "").contains(entityTag)
                ? new ApiResponse(304, response.contentType(), ByteChunks.wrap(new byte[0]), response.headers())
                : response;
    }

    private void acceptBody(AdmittedRequest newAdmission) {
        announcedBytes = HttpUtil.getContentLength(head, 0L);
        requireBodyLimit(announcedBytes, newAdmission);
        user = newAdmission.getUser();
        if (!connection.isOpen()) {
            newAdmission.recordRefusal(ErrorCode.REQUEST_TIMEOUT);
            return;
        }
        reserveBody(announcedBytes);
        admission = newAdmission;
        body = new ByteChunks.Builder();
        connection.resumeInput(HttpUtil.is100ContinueExpected(head));
    }

    /** Includes the parsed form, or new uploads could keep taking the room that a complete one needs to finish. */
    private void reserveBody(long byteCount) {
        reservation.resize(2 * byteCount);
    }

    private static void requireBodyLimit(long byteCount, AdmittedRequest admission) {
        if (byteCount > admission.getMaxBodyBytes()) {
            throw new RefusalException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "The body exceeds this request's limit of " + admission.getMaxBodyBytes() + " bytes");
        }
    }

    private void respond(ApiResponse response) {
        executing = false;
        if (!connection.isOpen()) {
            reservation.release();
            return;
        }
        if (responded) {
            return;
        }
        body = null;
        try {
            reservation.resize(response.body().size());
        } catch (RefusalException refusal) {
            refuse(refusal);
            return;
        }
        responded = true;
        // A client that was refused instead of being told to continue may or may not send its body.
        boolean keepAlive = HttpUtil.isKeepAlive(head)
                && head.decoderResult().isSuccess()
                && (admission != null || !HttpUtil.is100ContinueExpected(head))
                && (!worker.core().isDraining() || path.equals(HttpStreams.MESSAGES_PATH));
        connection.sendResponse(createResponseHead(response, keepAlive), response.body(), keepAlive);
    }

    private HttpResponse createResponseHead(ApiResponse response, boolean keepAlive) {
        var httpResponse = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
        HttpHeaders headers = httpResponse
                .headers()
                .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().size())
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set("X-Content-Type-Options", "nosniff");
        response.headers().forEach(headers::set);
        if (response.status() == HttpResponseStatus.NOT_MODIFIED.code()) {
            headers.remove(HttpHeaderNames.CONTENT_LENGTH);
        }
        if (allowedOrigin != null) {
            headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, allowedOrigin)
                    .set(
                            HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS,
                            "Retry-After, ETag, Lattice-Generation, Lattice-Resume-Token")
                    .set(HttpHeaderNames.VARY, "Origin");
        }
        headers.set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
        return httpResponse;
    }
}
