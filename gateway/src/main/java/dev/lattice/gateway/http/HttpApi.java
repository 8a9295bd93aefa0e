package dev.lattice.gateway.http;

import dev.lattice.gateway.GatewayCore;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.runtime.budget.Job;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    private final GatewayCore core;
    private final ConversionQueues conversions;
    private int callCount;
    private @Nullable Runnable onIdle;

    private final class Admission implements AdmittedRequest {
        private final ApiRoute route;
        private final Map<String, String> pathParameters;
        private final ApiRequest request;
        private final Grant grant;
        private final AuditRecord auditRecord;
        private boolean hasStarted;

        private Admission(ApiRoute route, Map<String, String> pathParameters, ApiRequest request, Grant grant) {
            this.route = route;
            this.pathParameters = pathParameters;
            this.request = request;
            this.grant = grant;
            this.auditRecord = new AuditRecord(core, grant, request, route);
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
                            auditRecord.recordSuccess();
                            onResponse.accept(response);
                        } else {
                            RefusalException refusal = toRefusal(failure);
                            recordRefusal(refusal.getCode());
                            onRefused.accept(refusal);
                        }
                        if (onIdle != null) {
                            runWhenIdle(onIdle);
                        }
                    });
        }

        @Override
        public void recordRefusal(ErrorCode code) {
            if (hasStarted && route.isWrite() && code.isServerError()) {
                auditRecord.recordUnknownOutcome(code);
            } else {
                auditRecord.recordRefusal(code);
            }
        }

        private void requireAccess() {
            String documentId = ApiCall.getDocumentId(pathParameters);
            grant.requireRole(route.isPrefixQuery() ? grant.scope() : documentId, route.requiredRole());
            core.getRevocations().requireNotRevoked(grant, documentId);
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
            var call = new ApiCall(core, conversions, grant, pathParameters, request, body, job, auditRecord);
            hasStarted = true;
            return request.ifNoneMatch() == null
                    ? route.handler().handleCall(call)
                    : IfNoneMatch.handleCall(call, route, request.ifNoneMatch());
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
                .flatMap(ApiRoute::listMethods)
                .toList();
    }

    public static void requireValidDocumentId(String documentId) {
        if (!Limits.isValidDocumentId(documentId)) {
            throw Json.createMalformed(
                    "A document ID is 1 to 128 characters of A-Z a-z 0-9 _ . : - and starts with a letter or digit");
        }
    }

    /** Calls one of the callbacks, possibly before returning. A {@link RefusalException} from {@code onAdmitted} refuses the request. */
    public void admitRequest(
            ApiRequest request, Consumer<AdmittedRequest> onAdmitted, Consumer<RefusalException> onRefused) {
        ApiRoute route;
        String token;
        try {
            route = findRoute(request);
            validateHead(request, route);
            token = readBearerToken(request.authorization());
        } catch (RefusalException refusal) {
            refuseRequest(request, refusal, onRefused);
            return;
        }
        core.getAuthenticator()
                .authenticate(
                        token,
                        grant -> {
                            var admission = new Admission(
                                    route, route.matchPath(request.path()).orElseThrow(), request, grant);
                            try {
                                admission.requireAccess();
                                onAdmitted.accept(admission);
                            } catch (RefusalException refusal) {
                                admission.recordRefusal(refusal.getCode());
                                throw refusal;
                            }
                        },
                        onRefused);
    }

    /** Passes {@code refusal} of the request's head to {@code onRefused}, after its audit record if the token is valid. */
    public void refuseRequest(ApiRequest request, RefusalException refusal, Consumer<RefusalException> onRefused) {
        if (!hasBearerToken(request.authorization())) {
            onRefused.accept(refusal);
            return;
        }
        ApiRoute route = ROUTES.stream()
                .filter(candidate -> candidate.matchPath(request.path()).isPresent())
                .min(Comparator.comparing(candidate -> !candidate.acceptsMethod(request.method())))
                .orElse(null);
        core.getAuthenticator()
                .authenticate(
                        readBearerToken(request.authorization()),
                        grant -> {
                            new AuditRecord(core, grant, request, route).recordRefusal(refusal.getCode());
                            onRefused.accept(refusal);
                        },
                        invalidToken -> onRefused.accept(refusal));
    }

    private static void validateHead(ApiRequest request, ApiRoute route) {
        Map<String, String> parameters = route.matchPath(request.path()).orElseThrow();
        if (parameters.containsKey("id")) {
            requireValidDocumentId(ApiCall.getDocumentId(parameters));
        }
        route.requireKnownParameters(request.query().keySet());
        if (request.ifMatch() != null && !route.acceptsIfMatch()) {
            throw Json.createMalformed("This request does not support the header If-Match");
        }
        if (request.ifNoneMatch() != null && !route.acceptsIfNoneMatch()) {
            throw Json.createMalformed("This request does not support the header If-None-Match");
        }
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
            if (route.acceptsMethod(request.method())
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

    private static boolean hasBearerToken(@Nullable String authorization) {
        return authorization != null && authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
    }

    public static String readBearerToken(@Nullable String authorization) {
        if (authorization == null || !hasBearerToken(authorization)) {
            throw new RefusalException(
                    ErrorCode.INVALID_TOKEN, "The request needs the header Authorization: Bearer JWT");
        }
        return authorization.substring(BEARER_PREFIX.length()).strip();
    }
}
