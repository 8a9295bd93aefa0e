package dev.lattice.gateway.http;

import dev.lattice.gateway.GatewayCore;
import dev.lattice.gateway.auth.AuditLog;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.runtime.budget.Job;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Routes, authenticates and limits the HTTP requests of one event loop. */
public final class HttpApi {
    /** Every route. A test compares them with docs/openapi.yaml. */
    public static final List<ApiRoute> ROUTES = Stream.of(
                    CatalogRoutes.ROUTES,
                    DocumentRoutes.ROUTES,
                    DocxRoutes.ROUTES,
                    HistoryRoutes.ROUTES,
                    LifecycleRoutes.ROUTES,
                    HoldRoutes.ROUTES,
                    ConflictRoutes.ROUTES,
                    CommentRoutes.ROUTES,
                    NameRoutes.ROUTES,
                    SuggestionRoutes.ROUTES,
                    ReturnedDraftRoutes.ROUTES,
                    RevocationRoutes.ROUTES)
            .flatMap(List::stream)
            .toList();

    private static final String BEARER_PREFIX = "Bearer ";
    private static final Set<String> UNAUDITED_PARAMETERS = Set.of("id", "cursor");

    private final GatewayCore core;
    private final ConversionQueues conversions;
    private int callCount;
    private @Nullable Runnable onIdle;

    private final class Admission implements AdmittedRequest {
        private final ApiRoute route;
        private final Map<String, String> pathParameters;
        private final ApiRequest request;
        private final Grant grant;
        private final Map<String, String> auditParameters = new TreeMap<>();

        private Admission(ApiRoute route, Map<String, String> pathParameters, ApiRequest request, Grant grant) {
            this.route = route;
            this.pathParameters = pathParameters;
            this.request = request;
            this.grant = grant;
        }

        @Override
        public String getUser() {
            return grant.user();
        }

        @Override
        public int getMaxBodyBytes() {
            return route.maxBodyBytes();
        }

        @Override
        public boolean hasValidToken() {
            return core.getWallClockMillis() < grant.expiresAtMillis();
        }

        @Override
        public void execute(
                ByteChunks body,
                Supplier<Job> getJob,
                Consumer<ApiResponse> onResponse,
                Consumer<RefusalException> onRefused) {
            callCount++;
            CompletableFuture.completedFuture(body)
                    .thenCompose(completeBody -> startCall(completeBody, getJob))
                    .whenComplete((response, failure) -> {
                        callCount--;
                        if (failure == null) {
                            writeAuditRecord(null);
                            onResponse.accept(response);
                        } else {
                            RefusalException refusal = toRefusal(failure);
                            writeAuditRecord(refusal);
                            onRefused.accept(refusal);
                        }
                        if (onIdle != null) {
                            runWhenIdle(onIdle);
                        }
                    });
        }

        private void requireAccess() {
            String documentId = ApiCall.getDocumentId(pathParameters);
            try {
                grant.requireRole(route.isPrefixQuery() ? grant.scope() : documentId, route.requiredRole());
                core.getRevocations().requireNotRevoked(grant, documentId);
            } catch (RefusalException refusal) {
                writeAuditRecord(refusal);
                throw refusal;
            }
        }

        /** The document's log is the record of a saved edit. A rate limit refuses too many requests to record them. */
        private void writeAuditRecord(@Nullable RefusalException refusal) {
            if (refusal == null
                    ? route.method().equals("POST") && route.path().endsWith("/edits")
                    : refusal.getCode() == ErrorCode.RATE_LIMITED) {
                return;
            }
            auditParameters.putAll(pathParameters);
            request.query().forEach((name, values) -> auditParameters.put(name, String.join(",", values)));
            auditParameters.keySet().removeAll(UNAUDITED_PARAMETERS);
            AuditLog.writeRecord(
                    core.getWallClockMillis(),
                    route.method() + " " + route.path(),
                    grant,
                    ApiCall.getDocumentId(pathParameters),
                    refusal == null ? "ok" : refusal.getCode().getWireName(),
                    auditParameters);
        }

        private CompletableFuture<ApiResponse> startCall(ByteChunks body, Supplier<Job> getJob) {
            // The token may have been revoked while the body was arriving.
            core.getRevocations().requireNotRevoked(grant, ApiCall.getDocumentId(pathParameters));
            int retryAfterMillis = core.getQuotas().getQuota(grant.user()).chargeEdit(body.size());
            if (retryAfterMillis > 0) {
                throw new RefusalException(ErrorCode.RATE_LIMITED, "The user exceeds the rate limit", retryAfterMillis);
            }
            Job job = getJob.get();
            job.setTokenIssuedAtMillis(grant.issuedAtMillis());
            return route.handler()
                    .handleCall(
                            new ApiCall(core, conversions, grant, pathParameters, request, body, job, auditParameters));
        }
    }

    public HttpApi(GatewayCore core, ConversionQueues conversions) {
        this.core = core;
        this.conversions = conversions;
    }

    /** Returns the methods of the routes for {@code path}. */
    public static List<String> findMethods(String path) {
        return ROUTES.stream()
                .filter(route -> route.matchPath(path).isPresent())
                .map(ApiRoute::method)
                .toList();
    }

    public static void requireValidDocumentId(String documentId) {
        if (!Limits.isValidDocumentId(documentId)) {
            throw Json.createMalformed(
                    "A document ID is 1 to 128 characters of A-Z a-z 0-9 _ . : - and starts with a letter or digit");
        }
    }

    /** Calls one of the callbacks, possibly before returning, or throws a {@link RefusalException}. */
    public void admitRequest(
            ApiRequest request, Consumer<AdmittedRequest> onAdmitted, Consumer<RefusalException> onRefused) {
        ApiRoute route = findRoute(request);
        Map<String, String> parameters = route.matchPath(request.path()).orElseThrow();
        String documentId = ApiCall.getDocumentId(parameters);
        if (parameters.containsKey("id")) {
            requireValidDocumentId(documentId);
        }
        route.requireKnownParameters(request.query().keySet());
        if (request.ifMatch() != null && !route.acceptsIfMatch()) {
            throw Json.createMalformed("This request does not support the header If-Match");
        }
        core.getAuthenticator()
                .authenticate(
                        readBearerToken(request.authorization()),
                        grant -> {
                            var admission = new Admission(route, parameters, request, grant);
                            admission.requireAccess();
                            onAdmitted.accept(admission);
                        },
                        onRefused);
    }

    /** Runs {@code task} once, as soon as no call is executing. */
    public void runWhenIdle(Runnable task) {
        onIdle = callCount == 0 ? null : task;
        if (callCount == 0) {
            task.run();
        }
    }

    static RefusalException toRefusal(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? Objects.requireNonNull(failure.getCause()) : failure;
        return RefusalException.fromException(cause);
    }

    private static ApiRoute findRoute(ApiRequest request) {
        for (ApiRoute route : ROUTES) {
            if (route.method().equals(request.method())
                    && route.matchPath(request.path()).isPresent()) {
                return route;
            }
        }
        List<String> methods = findMethods(request.path());
        throw methods.isEmpty()
                ? new RefusalException(ErrorCode.NOT_FOUND, "No resource has this path")
                : new RefusalException(
                        ErrorCode.METHOD_NOT_ALLOWED, "This resource supports " + String.join(", ", methods));
    }

    public static String readBearerToken(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            throw new RefusalException(
                    ErrorCode.INVALID_TOKEN, "The request needs the header Authorization: Bearer JWT");
        }
        return authorization.substring(BEARER_PREFIX.length()).strip();
    }
}
