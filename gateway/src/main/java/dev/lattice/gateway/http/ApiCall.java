package dev.lattice.gateway.http;

import dev.lattice.gateway.GatewayCore;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.ResumeClaims;
import dev.lattice.gateway.auth.ResumeTokens;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.routing.RequestClient;
import dev.lattice.ot.Meter;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.TaskQueue;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An authorized request, with what its handler needs. Its futures complete on the event loop. */
public final class ApiCall {
    /** Converting this much takes about as long as a handoff to another thread. */
    private static final int MAX_INLINE_BYTES = 4 << 10;

    /** Decoding this much takes some tens of megabytes at worst. */
    private static final int MAX_GENERAL_BYTES = 1 << 20;

    private static final long BUSY_TIMEOUT_MILLIS = 5_000;

    private final GatewayCore core;
    private final RequestClient requests;
    private final ClusterLevel clusterLevel;
    private final ResumeTokens resumeTokens;
    private final RandomGenerator random;
    private final LongSupplier clock;
    private final long startMillis;
    private final ConversionQueues conversions;
    private final Grant grant;
    private final Map<String, String> pathParameters;
    private final ApiRequest head;
    private final Map<String, List<String>> query;
    /** Empty if the caller sent none. */
    private final String idempotencyKey;

    private final ByteChunks body;
    private final Job job;
    private final Optional<EntityTag> requiredVersion;
    private final AuditRecord auditRecord;
    private final VersionAccess versions;

    @SuppressWarnings("NullAway") // VersionAccess reads only the grant of this call.
    ApiCall(
            GatewayCore core,
            ConversionQueues conversions,
            Grant grant,
            Map<String, String> pathParameters,
            ApiRequest request,
            ByteChunks body,
            Job job,
            AuditRecord auditRecord) {
        this.auditRecord = auditRecord;
        this.core = core;
        this.requests = core.getRequests();
        this.clusterLevel = core.getClusterLevel();
        this.resumeTokens = core.getResumeTokens();
        this.random = core.getRandom();
        this.clock = core::getWallClockMillis;
        this.startMillis = core.getWallClockMillis();
        this.conversions = conversions;
        this.grant = grant;
        this.pathParameters = pathParameters;
        this.head = request;
        this.query = request.query();
        this.idempotencyKey = Objects.requireNonNullElse(request.idempotencyKey(), "");
        this.body = body;
        this.job = job;
        this.versions = new VersionAccess(this, this::sendUnchecked);
        this.requiredVersion = EntityTag.parseIfMatch(request.ifMatch());
        if (requiredVersion.isPresent() && !List.of("GET", "HEAD").contains(request.method())) {
            requireFeature(Feature.CONDITIONAL_WRITES);
        }
    }

    boolean isEnabled(Feature feature) {
        return clusterLevel.isEnabled(feature);
    }

    GatewayCore getCore() {
        return core;
    }

    /** Adds a value of the body to the call's audit record. */
    void addAuditParameter(String name, String value) {
        auditRecord.addParameter(name, value);
    }

    /** Writes the audit record of a call whose write is saved, although its answer may yet fail. */
    void recordSuccess() {
        auditRecord.recordSuccess();
    }

    VersionAccess getVersions() {
        return versions;
    }

    Job getJob() {
        return job;
    }

    /** Returns a meter that ends a conversion once the client has left. It suits work that the limits of a document bound. */
    Meter getCancellationMeter() {
        return cost -> job.requireActive();
    }

    /** Throws {@code FEATURE_DISABLED} while the cluster's level is too low for {@code feature}. */
    void requireFeature(Feature feature) {
        if (!isEnabled(feature)) {
            throw createFeatureRefusal();
        }
    }

    RefusalException createFeatureRefusal() {
        return new RefusalException(
                ErrorCode.FEATURE_DISABLED,
                "This request needs a higher feature level than the cluster's level=%d; see lattice admin raise-level"
                        .formatted(clusterLevel.getLevel()));
    }

    boolean hasIdempotencyKey() {
        return !idempotencyKey.isEmpty();
    }

    /**
     * Returns a key that only a repetition of this call shares: one with the same user, Idempotency-Key, method, target, If-Match and body.
     *
     * @param step distinguishes the requests that one call sends to the owner
     * @param parsedBody an encoding of the body's values, which does not depend on the JSON's spacing, order or escapes
     */
    RequestKey createRequestKey(int step, byte[] parsedBody) {
        if (!hasIdempotencyKey()) {
            return new RequestKey(random.nextLong(), random.nextLong());
        }
        MessageDigest digest = Sha256.createDigest();
        digest.update(new ByteWriter()
                .writeString(grant.user())
                .writeString(idempotencyKey)
                .writeString(head.method())
                .writeString(head.path())
                .writeString(new TreeMap<>(query)
                        + requiredVersion.map(EntityTag::toHeader).orElse(""))
                .writeVarint(step)
                .toByteArray());
        digest.update(parsedBody);
        return RequestKey.readFrom(new ByteReader(digest.digest()));
    }

    /** Returns a number that a repetition of this call shares. It may become public, so it depends on neither the user nor the body. */
    long createNonce() {
        if (!hasIdempotencyKey()) {
            return random.nextLong();
        }
        byte[] request = new ByteWriter()
                .writeString(idempotencyKey)
                .writeString(head.path())
                .writeString(new TreeMap<>(query).toString())
                .toByteArray();
        return new ByteReader(Sha256.createDigest().digest(request)).readInt64();
    }

    String issueResumeToken(long generation, long seq) {
        return Base64.getUrlEncoder()
                .encodeToString(resumeTokens.issueToken(
                        grant.user(), getDocumentId(), generation, ResumeClaims.create(seq, grant)));
    }

    /** Returns what an edit of this call carries to the owner for its conflict check. */
    Originals createOriginals(byte[] encoded, byte[] resumeToken) {
        long generation = findGeneration().orElse(0);
        ResumeClaims claims = resumeTokens.verifyToken(resumeToken, grant.user(), getDocumentId(), generation);
        return new Originals(encoded, resumeTokens.findReadableVersions(claims, grant, getDocumentId()));
    }

    String getAuthorName() {
        return grant.getAuthorName();
    }

    /** Returns whether the owner must limit this call's edit to suggestions. Refuses the call if an owner may be too old for that. */
    boolean isSuggester() {
        boolean isSuggester = grant.role() == Role.SUGGESTER;
        if (isSuggester && !clusterLevel.isEnabled(Feature.SCHEMA_2)) {
            throw new RefusalException(
                    ErrorCode.FORBIDDEN, "The role suggester needs a higher feature level than the cluster has");
        }
        return isSuggester;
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

    /** Returns false if the parameter is absent. */
    boolean getQueryFlag(String name) {
        String value = findQueryParameter(name).orElse("false");
        if (!value.matches("true|false")) {
            throw Json.createMalformed("Parameter " + name + " must be true or false");
        }
        return Boolean.parseBoolean(value);
    }

    static long parseNumber(String name, String text, long minValue) {
        if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < minValue) {
            throw Json.createMalformed("Parameter " + name + " must be an integer of at least " + minValue);
        }
        return Long.parseLong(text);
    }

    public <T> CompletableFuture<T> parseBody(Function<ByteChunks, T> parser) {
        return convert(body.size(), () -> parser.apply(body));
    }

    boolean hasMediaType(String mediaType) {
        return Objects.toString(head.contentType(), "").split(";", 2)[0].strip().equalsIgnoreCase(mediaType);
    }

    /** Like {@link #parseBody}, for a compressed body, whose size does not bound its cost. */
    <T> CompletableFuture<T> parseBodyMetered(BiFunction<ByteChunks, CostMeter, T> parser) {
        return convertOffLoop(body.size(), () -> parser.apply(body, new CostMeter(job)));
    }

    /** Like {@link #convertInPieces}, for a conversion that is too slow for the event loop at any size. */
    <T> CompletableFuture<T> convertOffLoop(long byteCount, Supplier<T> conversion) {
        return queueTask(conversions.general(), byteCount, conversion);
    }

    /** Runs {@code conversion}, which decodes about {@code byteCount} bytes whole, off the event loop unless that is little. */
    public <T> CompletableFuture<T> convert(long byteCount, Supplier<T> conversion) {
        return runTask(
                byteCount > MAX_GENERAL_BYTES ? conversions.large() : conversions.general(), byteCount, conversion);
    }

    /** Like {@link #convert}, for a conversion that decodes piece by piece. */
    <T> CompletableFuture<T> convertInPieces(long byteCount, Supplier<T> conversion) {
        return runTask(conversions.general(), byteCount, conversion);
    }

    /** Renders a response within a conversion of {@code inputBytes}. It reserves what it writes, and stops if the client leaves. */
    ApiResponse renderResponse(long inputBytes, String contentType, Consumer<ResponseBuffer> writeBody) {
        var buffer = new ResponseBuffer(job, inputBytes);
        writeBody.accept(buffer);
        return new ApiResponse(200, contentType, buffer.buildBody(), Map.of());
    }

    /** Like {@link #renderResponse}, for a JSON object. */
    ApiResponse renderJson(long inputBytes, Json.FieldWriter fields) {
        return renderResponse(inputBytes, "application/json", output -> Json.writeObject(fields, output));
    }

    private <T> CompletableFuture<T> runTask(TaskQueue queue, long byteCount, Supplier<T> conversion) {
        return byteCount <= MAX_INLINE_BYTES
                ? new CompletableFuture<T>().completeAsync(conversion, Runnable::run)
                : queueTask(queue, byteCount, conversion);
    }

    private <T> CompletableFuture<T> queueTask(TaskQueue queue, long byteCount, Supplier<T> conversion) {
        var result = new CompletableFuture<T>();
        // The output is about as large as the input.
        job.growTo(2 * byteCount);
        queue.addTask(job, conversion, result::complete, result::completeExceptionally);
        return result;
    }

    /** Sends {@code request} to the document's owner. A failure response fails the future with a {@link RefusalException}. */
    public <T extends DocumentResponse> CompletableFuture<T> requestOwner(
            DocumentRequest request, Class<T> responseType) {
        return sendAuthorized(request, this::addGeneration, () -> false, responseType);
    }

    /** Like {@link #requestOwner}, for a step of a write. All of its attempts have one outcome. */
    <T extends DocumentResponse> CompletableFuture<T> requestWrite(DocumentRequest request, Class<T> responseType) {
        // An edit has an ID of its own, so a random key would only add a lookup to its latency.
        if (request instanceof DocumentRequest.SubmitEdit && !hasIdempotencyKey()) {
            return requestOwner(request, responseType);
        }
        RequestKey key = createRequestKey(request.getType(), encodeBodyValues(request));
        return sendAuthorized(
                request,
                authorized ->
                        new DocumentRequest.Keyed(key, addGeneration(authorized).toBytes()),
                () -> false,
                responseType);
    }

    /** Omits the author's name, which comes from the token, and all of an edit but its ID and base. */
    private static byte[] encodeBodyValues(DocumentRequest request) {
        if (request instanceof DocumentRequest.SubmitEdit edit) {
            return new ByteWriter()
                    .writeString(edit.clientId())
                    .writeVarint(edit.clientSeq())
                    .writeVarint(edit.baseSeq())
                    .toByteArray();
        }
        if (request instanceof DocumentRequest.Freeze freeze) {
            return new DocumentRequest.Freeze(
                            "",
                            freeze.seq(),
                            freeze.refusesConflicts(),
                            "",
                            freeze.acceptedConflictIds().stream().sorted().toList(),
                            freeze.ignoresSuggestions())
                    .toBytes();
        }
        return request.toBytes();
    }

    Optional<EntityTag> findRequiredVersion() {
        return requiredVersion;
    }

    /** Returns the versions that the caller has, by the header If-None-Match. */
    List<EntityTag> listCachedVersions() {
        return EntityTag.parseList(Objects.toString(head.ifNoneMatch(), ""));
    }

    /** Returns the generation that the query or the header If-Match names. */
    OptionalLong findGeneration() {
        OptionalLong named = findQueryNumber("generation", 1);
        if (requiredVersion.isEmpty()) {
            return named;
        }
        long generation = requiredVersion.get().generation();
        if (named.orElse(generation) != generation) {
            throw EntityTag.createMismatch();
        }
        return OptionalLong.of(generation);
    }

    private DocumentRequest addGeneration(DocumentRequest request) {
        OptionalLong generation = findGeneration();
        return generation.isPresent()
                ? new DocumentRequest.IfGeneration(
                        generation.getAsLong(),
                        request.toBytes(),
                        requiredVersion.map(EntityTag::seq).orElse(0L))
                : request;
    }

    /** Like {@link #requestOwner}, but repeats the request for several seconds while the owner is overloaded. */
    <T extends DocumentResponse> CompletableFuture<T> requestBusyOwner(DocumentRequest request, Class<T> responseType) {
        long deadlineMillis = clock.getAsLong() + BUSY_TIMEOUT_MILLIS;
        return sendAuthorized(request, this::addGeneration, () -> clock.getAsLong() < deadlineMillis, responseType);
    }

    private CompletableFuture<DocumentResponse> sendUnchecked(DocumentRequest request, @Nullable RequestKey key) {
        DocumentRequest wrapped = addGeneration(request);
        return sendRequest(key == null ? wrapped : new DocumentRequest.Keyed(key, wrapped.toBytes()), () -> false);
    }

    private <T> CompletableFuture<T> sendAuthorized(
            DocumentRequest request,
            UnaryOperator<DocumentRequest> wrapRequest,
            BooleanSupplier repeatsIfBusy,
            Class<T> responseType) {
        return sendRequest(wrapRequest.apply(versions.authorizeRequest(request)), repeatsIfBusy)
                .thenApply(response -> {
                    versions.recordAnswer(request, response);
                    return responseType.cast(response);
                });
    }

    private CompletableFuture<DocumentResponse> sendRequest(DocumentRequest request, BooleanSupplier repeatsIfBusy) {
        var result = new CompletableFuture<DocumentResponse>();
        requests.send(job, getDocumentId(), request, repeatsIfBusy, result::complete);
        return result.thenApply(response -> {
            if (response instanceof DocumentResponse.Failure failure) {
                throw failure.code() == ErrorCode.GENERATION_MISMATCH && requiredVersion.isPresent()
                        ? EntityTag.createMismatch()
                        : new RefusalException(failure);
            }
            return response;
        });
    }
}
