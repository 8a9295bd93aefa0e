package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonToken;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.export.ContentDigest;
import dev.lattice.gateway.export.ExportFormat;
import dev.lattice.ot.SuggestionResolver.Decision;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What ends the drafting of a document: export, freeze and deletion. See docs/lawyers/history.md. */
final class LifecycleRoutes {
    /** The page is made of users' text, so it gets no script and no origin even if it is opened from here. */
    private static final String EXPORT_SECURITY_POLICY =
            "sandbox; default-src 'none'; style-src 'unsafe-inline'; img-src data:";

    private static final int DIGEST_RETRY_MILLIS = 1_000;
    /** Holds the IDs of all open conflicts of a document. */
    private static final int MAX_FREEZE_BODY_BYTES = 64 << 10;

    static final List<ApiRoute> ROUTES = List.of(
            new ApiRoute("GET", "/v1/documents/{id}/export", Role.VIEWER, 0, LifecycleRoutes::exportDocument)
                    .withQueryParameters("format", "seq", "time", "suggestions", DocxComments.PARAMETER)
                    .withIfMatch(),
            new ApiRoute(
                            "POST",
                            "/v1/documents/{id}/freeze",
                            Role.ADMIN,
                            MAX_FREEZE_BODY_BYTES,
                            LifecycleRoutes::freezeDocument)
                    .withIfMatch(),
            new ApiRoute(
                    "GET",
                    "/v1/documents/{id}/freeze",
                    Role.VIEWER,
                    0,
                    call -> call.requestOwner(new DocumentRequest.ReadFreeze(), DocumentResponse.Frozen.class)
                            .thenCompose(freeze -> describeFreeze(call, freeze))),
            new ApiRoute("DELETE", "/v1/documents/{id}", Role.ADMIN, 0, LifecycleRoutes::deleteDocument)
                    .withQueryParameters("frozenSeq")
                    .withIfMatch());

    private LifecycleRoutes() {}

    private static CompletableFuture<ApiResponse> exportDocument(ApiCall call) {
        ExportFormat format = ExportFormat.findFormat(
                        call.findQueryParameter("format").orElse("text"))
                .orElseThrow(() -> Json.createMalformed("Parameter format must be text, html, json or docx"));
        Optional<Decision> decision = call.findQueryParameter("suggestions").map(value -> switch (value) {
            case "accepted" -> Decision.ACCEPT;
            case "rejected" -> Decision.REJECT;
            default -> throw Json.createMalformed("Parameter suggestions must be accepted or rejected");
        });
        if (format == ExportFormat.DOCX && decision.isEmpty()) {
            return DocxComments.readVersion(call)
                    .thenCompose(source -> exportContent(
                            call,
                            source.version().chunks(),
                            source.threads(),
                            format,
                            "v" + source.version().seq()));
        }
        return HistoryRoutes.readSelectedVersion(call).thenCompose(version -> {
            ByteChunks content = version.chunks();
            String suffix = "v" + version.seq();
            return decision.isEmpty()
                    ? exportContent(call, content, List.of(), format, suffix)
                    : call.convert(content.size(), () -> SuggestionRoutes.resolveAll(call, content, decision.get()))
                            .thenCompose(resolved -> exportContent(
                                    call,
                                    resolved,
                                    List.of(),
                                    format,
                                    suffix + (decision.get() == Decision.ACCEPT ? "-accepted" : "-rejected")));
        });
    }

    /** @param nameSuffix follows the document's ID in the name of the file */
    static CompletableFuture<ApiResponse> exportContent(
            ApiCall call, ByteChunks content, List<CommentThread> threads, ExportFormat format, String nameSuffix) {
        CompletableFuture<Map<String, String>> authorNames = format == ExportFormat.DOCX || format == ExportFormat.HTML
                ? SuggestionRoutes.readAuthorNames(call, content)
                : CompletableFuture.completedFuture(Map.of());
        return authorNames.thenCompose(names -> {
            Supplier<ApiResponse> render = () -> call.renderResponse(
                            content.size(),
                            format.getContentType(),
                            output -> format.writeFile(
                                    call.getDocumentId(),
                                    new ChunkedDelta(content),
                                    threads,
                                    names,
                                    output,
                                    output::reserveBytes))
                    .withHeader("Content-Security-Policy", EXPORT_SECURITY_POLICY)
                    .withHeader(
                            "Content-Disposition",
                            "attachment; filename=\"%s-%s.%s\""
                                    .formatted(call.getDocumentId(), nameSuffix, format.getExtension()));
            // Tables, clause numbers and references can make a small content thousands of times larger.
            return format == ExportFormat.JSON
                    ? call.convertInPieces(content.size(), render)
                    : call.convertOffLoop(content.size(), render);
        });
    }

    private static CompletableFuture<ApiResponse> freezeDocument(ApiCall call) {
        String user = call.getGrant().user();
        String authorName = call.getAuthorName();
        return call.parseBody(body -> parseFreeze(user, authorName, body))
                .thenCompose(request -> requestFreeze(call, request))
                .thenApply(freeze -> {
                    call.recordSuccess();
                    return freeze;
                })
                .thenCompose(freeze -> describeFreeze(call, freeze).exceptionally(failure -> {
                    // A 4xx would promise that nothing changed.
                    throw new RefusalException(
                            ErrorCode.UNAVAILABLE,
                            "The document is frozen at seq=%d, but its digest could not be computed (%s). Repeat the request"
                                    .formatted(
                                            freeze.seq(),
                                            HttpApi.toRefusal(failure).getMessage()),
                            DIGEST_RETRY_MILLIS);
                }));
    }

    /** A freeze already names its version, so If-Match becomes that one. */
    private static CompletableFuture<DocumentResponse.Frozen> requestFreeze(
            ApiCall call, DocumentRequest.Freeze request) {
        EntityTag required = call.findRequiredVersion().orElse(null);
        if (required == null) {
            return call.requestWrite(request, DocumentResponse.Frozen.class);
        }
        if (request.seq() != 0 && request.seq() != required.seq()) {
            throw EntityTag.createMismatch();
        }
        return call.requestWrite(request.withSeq(required.seq()), DocumentResponse.Frozen.class)
                .exceptionally(failure -> {
                    RefusalException refusal = HttpApi.toRefusal(failure);
                    throw refusal.getCode() == ErrorCode.SEQ_MISMATCH ? EntityTag.createMismatch() : refusal;
                });
    }

    private static DocumentRequest.Freeze parseFreeze(String user, String authorName, ByteChunks body) {
        List<Long> seqs = new ArrayList<>();
        boolean[] ignoresConflicts = {false};
        boolean[] ignoresSuggestions = {false};
        List<Long> acceptedConflictIds = new ArrayList<>();
        Json.readObject(body, (name, parser) -> {
            switch (name) {
                case "seq" -> seqs.add(Json.readPositiveLong(name, parser));
                case "latest" -> {
                    if (!parser.hasToken(JsonToken.VALUE_TRUE)) {
                        throw Json.createMalformed("Field latest must be true");
                    }
                    seqs.add(0L);
                }
                case "ignoreSuggestions" -> ignoresSuggestions[0] = Json.readBoolean(name, parser);
                case "ignoreConflicts" -> {
                    if (parser.currentToken().isBoolean()) {
                        ignoresConflicts[0] = parser.getBooleanValue();
                    } else if (parser.isExpectedStartArrayToken()) {
                        while (parser.nextToken() != JsonToken.END_ARRAY) {
                            String element = "ignoreConflicts[" + acceptedConflictIds.size() + "]";
                            acceptedConflictIds.add(ApiCall.parseNumber(element, Json.readString(element, parser), 1));
                        }
                    } else {
                        throw Json.createMalformed("Field ignoreConflicts must be a boolean or an array of IDs");
                    }
                }
                default -> throw Json.createMalformed("Unknown field " + name);
            }
        });
        if (seqs.size() != 1) {
            throw Json.createMalformed("The body needs exactly one of the fields seq and latest");
        }
        return new DocumentRequest.Freeze(
                user, seqs.get(0), !ignoresConflicts[0], authorName, acceptedConflictIds, ignoresSuggestions[0]);
    }

    private static CompletableFuture<ApiResponse> describeFreeze(ApiCall call, DocumentResponse.Frozen freeze) {
        // A frozen document never changes, so its current content is the frozen one.
        return HistoryRoutes.readVersion(call, 0)
                .thenCompose(version ->
                        call.convertInPieces(version.chunks().size(), () -> createFreezeResponse(freeze, version)));
    }

    private static ApiResponse createFreezeResponse(DocumentResponse.Frozen freeze, DocumentResponse.Content version) {
        if (version.seq() != freeze.seq()) {
            throw new IllegalStateException(
                    "The document is frozen at seq=" + freeze.seq() + " but has seq=" + version.seq());
        }
        return ApiResponse.createJson(200, json -> {
            json.writeNumberField("seq", freeze.seq());
            json.writeStringField("sha256", ContentDigest.computeSha256(new ChunkedDelta(version.chunks())));
            json.writeStringField("user", freeze.user());
            json.writeNumberField("time", freeze.timeMillis());
        });
    }

    private static CompletableFuture<ApiResponse> deleteDocument(ApiCall call) {
        var request = new DocumentRequest.Delete(
                call.getGrant().user(), call.findQueryNumber("frozenSeq", 1).orElse(0));
        return call.requestWrite(request, DocumentResponse.Committed.class)
                .thenApply(deleted ->
                        ApiResponse.createJson(200, json -> json.writeStringField("id", call.getDocumentId())));
    }
}
