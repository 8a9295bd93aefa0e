package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.export.ExportFormat;
import dev.lattice.gateway.export.RedlineContent;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.history.Version;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Past versions: selecting, listing, naming, comparing and restoring them. See docs/lawyers/history.md. */
final class HistoryRoutes {
    static final int MAX_BODY_BYTES = 4 << 10;
    private static final int MAX_NAME_LENGTH = 200;
    private static final int DEFAULT_VERSION_COUNT = 50;
    private static final int MAX_VERSION_COUNT = 500;

    static final List<ApiRoute> ROUTES = List.of(
            createRoute("GET", "/versions", Role.VIEWER, 0, HistoryRoutes::listVersions)
                    .withQueryParameters("before", "limit", "named"),
            createRoute(
                    "PUT",
                    "/versions/{seq}/name",
                    Role.EDITOR,
                    MAX_BODY_BYTES,
                    call -> call.parseBody(HistoryRoutes::parseName).thenCompose(name -> setName(call, name))),
            createRoute("DELETE", "/versions/{seq}/name", Role.EDITOR, 0, call -> setName(call, "")),
            createRoute("GET", "/authors", Role.VIEWER, 0, HistoryRoutes::listAuthors)
                    .withQueryParameters("after"),
            createRoute("GET", "/redline", Role.VIEWER, 0, HistoryRoutes::readRedline)
                    .withQueryParameters("from", "to", "format"),
            createRoute("POST", "/restore", Role.EDITOR, MAX_BODY_BYTES, HistoryRoutes::restoreVersion)
                    .withIfMatch());

    private HistoryRoutes() {}

    /** Reads the version that the parameter {@code seq} or {@code time} selects, or else the current one. */
    static CompletableFuture<DocumentResponse.Content> readSelectedVersion(ApiCall call) {
        return readQueriedVersion(call).thenApply(content -> requireMatch(call, content));
    }

    /** Returns {@code content}, unless the header If-Match names another version. */
    static DocumentResponse.Content requireMatch(ApiCall call, DocumentResponse.Content content) {
        if (call.findRequiredVersion()
                .filter(required -> required.seq() != content.seq())
                .isPresent()) {
            throw EntityTag.createMismatch();
        }
        return content;
    }

    private static CompletableFuture<DocumentResponse.Content> readQueriedVersion(ApiCall call) {
        OptionalLong seq = call.findQueryNumber("seq", 1);
        Optional<String> time = call.findQueryParameter("time");
        if (time.isEmpty()) {
            return readVersion(call, seq.orElse(0));
        }
        if (seq.isPresent()) {
            throw Json.createMalformed("Parameters seq and time exclude each other");
        }
        return call.requestOwner(
                        new DocumentRequest.FindVersion(parseTimeMillis(time.get())), DocumentResponse.Committed.class)
                .exceptionally(failure -> {
                    RefusalException refusal = HttpApi.toRefusal(failure);
                    if (refusal.getCode() == ErrorCode.DOCUMENT_NOT_FOUND) {
                        // Another answer than that for a hidden version would show when the document was created.
                        call.getGrant().requireVersion(1);
                    }
                    throw refusal;
                })
                .thenCompose(found -> readVersion(call, found.seq()));
    }

    /** {@code seq} 0 is the current version. */
    static CompletableFuture<DocumentResponse.Content> readVersion(ApiCall call, long seq) {
        return call.requestOwner(new DocumentRequest.ReadContent(seq), DocumentResponse.Content.class);
    }

    private static ApiRoute createRoute(
            String method, String subpath, Role role, int maxBodyBytes, ApiRoute.Handler handler) {
        return new ApiRoute(method, "/v1/documents/{id}" + subpath, role, maxBodyBytes, call -> {
            call.getGrant().requireFirstHistorySeq();
            return handler.handleCall(call);
        });
    }

    private static long parseTimeMillis(String text) {
        try {
            return text.matches("[0-9]{1,18}")
                    ? Long.parseLong(text)
                    : Math.max(0, OffsetDateTime.parse(text).toInstant().toEpochMilli());
        } catch (DateTimeException | ArithmeticException exception) {
            throw Json.createMalformed(
                    "Parameter time must be Unix milliseconds or a time such as 2027-01-31T17:00:00Z");
        }
    }

    private static CompletableFuture<ApiResponse> listVersions(ApiCall call) {
        var request = new DocumentRequest.ListVersions(
                call.findQueryNumber("before", 1).orElse(Long.MAX_VALUE),
                (int) Math.min(call.findQueryNumber("limit", 1).orElse(DEFAULT_VERSION_COUNT), MAX_VERSION_COUNT),
                call.getQueryFlag("named"));
        return call.requestOwner(request, DocumentResponse.Versions.class)
                .thenApply(page -> ApiResponse.createJson(200, json -> writeVersions(json, page.versions())));
    }

    private static void writeVersions(JsonGenerator json, List<Version> versions) throws IOException {
        json.writeArrayFieldStart("versions");
        for (Version version : versions) {
            json.writeStartObject();
            json.writeNumberField("seq", version.seq());
            json.writeNumberField("time", version.timeMillis());
            json.writePOJOField("users", version.users());
            if (!version.name().isEmpty()) {
                json.writeStringField("name", version.name());
            }
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static CompletableFuture<ApiResponse> listAuthors(ApiCall call) {
        String afterUser = call.findQueryParameter("after").orElse("");
        if (!afterUser.isEmpty() && !Limits.isValidName(afterUser, Limits.MAX_USER_LENGTH)) {
            throw Json.createMalformed("Parameter after must be a user from the previous page");
        }
        return call.requestOwner(new DocumentRequest.ListAuthors(afterUser), DocumentResponse.Authors.class)
                .thenApply(DocumentResponse.Authors::authors)
                .thenApply(authors -> ApiResponse.createJson(200, json -> {
                    json.writePOJOField("authors", authors);
                    json.writeBooleanField("hasMore", authors.size() == Author.PAGE_SIZE);
                }));
    }

    private static String parseName(ByteChunks body) {
        var name = new StringBuilder();
        Json.readObject(body, (field, parser) -> {
            if (!field.equals("name")) {
                throw Json.createMalformed("Unknown field " + field);
            }
            name.append(Json.readString(field, parser));
        });
        if (name.toString().isBlank() || !Limits.isValidName(name.toString(), MAX_NAME_LENGTH)) {
            throw Json.createMalformed(
                    "Field name must be 1 to " + MAX_NAME_LENGTH + " characters of text without control characters");
        }
        return name.toString();
    }

    private static CompletableFuture<ApiResponse> setName(ApiCall call, String name) {
        long seq = ApiCall.parseNumber("seq", call.getPathParameter("seq"), 1);
        return call.requestWrite(new DocumentRequest.NameVersion(seq, name), DocumentResponse.Committed.class)
                .thenApply(HistoryRoutes::createSeqResponse);
    }

    private static CompletableFuture<ApiResponse> readRedline(ApiCall call) {
        long fromSeq =
                call.findQueryNumber("from", 1).orElseThrow(() -> Json.createMalformed("Parameter from is missing"));
        long toSeq = call.findQueryNumber("to", 1).orElse(0);
        String format = call.findQueryParameter("format").orElse("json");
        if (!format.matches("json|docx")) {
            throw Json.createMalformed("Parameter format must be json or docx");
        }
        return call.requestOwner(new DocumentRequest.ReadRedline(fromSeq, toSeq), DocumentResponse.Redline.class)
                .thenCompose(redline -> format.equals("docx")
                        ? exportRedline(call, fromSeq, redline)
                        : call.convertInPieces(
                                        redline.estimateBytes(),
                                        () -> RedlineBody.needsEarlierVersion(redline.chunks()))
                                .thenCompose(needsEarlier -> needsEarlier
                                        ? readVersion(call, fromSeq)
                                                .thenCompose(earlier -> renderRedline(
                                                        call, fromSeq, redline, new ChunkedDelta(earlier.chunks())))
                                        : renderRedline(call, fromSeq, redline, null)));
    }

    private static CompletableFuture<ApiResponse> exportRedline(
            ApiCall call, long fromSeq, DocumentResponse.Redline redline) {
        return readVersion(call, fromSeq)
                .thenCompose(earlier -> call.convert(
                        redline.estimateBytes() + earlier.chunks().size(),
                        () -> ByteChunks.wrap(DeltaCodec.encode(RedlineContent.createContent(
                                redline.chunks(), SuggestionRoutes.decodeDocument(earlier.chunks()))))))
                .thenCompose(content -> LifecycleRoutes.exportContent(
                        call, content, List.of(), ExportFormat.DOCX, "v" + fromSeq + "-v" + redline.toSeq()));
    }

    private static CompletableFuture<ApiResponse> renderRedline(
            ApiCall call, long fromSeq, DocumentResponse.Redline redline, @Nullable ChunkedDelta earlier) {
        long inputBytes =
                redline.estimateBytes() + (earlier == null ? 0 : earlier.bytes().size());
        return call.convertInPieces(
                inputBytes,
                () -> call.renderJson(inputBytes, json -> {
                    json.writeNumberField("from", fromSeq);
                    json.writeNumberField("to", redline.toSeq());
                    new RedlineBody(earlier).writePassages(json, redline.chunks());
                }));
    }

    private static CompletableFuture<ApiResponse> restoreVersion(ApiCall call) {
        return call.parseBody(body -> Json.readPositiveLongs(body, List.of("seq", "baseSeq")))
                .thenCompose(fields -> submitRestoringEdit(call, fields.get(0), fields.get(1)))
                .thenApply(committed -> DocumentRoutes.createEditResponse(call, committed));
    }

    private static CompletableFuture<DocumentResponse.Committed> submitRestoringEdit(
            ApiCall call, long seq, long baseSeq) {
        // The edit's ID follows from the request, so the owner deduplicates a repeated restore like any other resend.
        String clientId = RestoreClientId.createClientId(seq, baseSeq);
        return call.requestWrite(new DocumentRequest.ReadRestoringEdit(seq, baseSeq), DocumentResponse.Edit.class)
                .thenCompose(edit -> call.convert(
                                edit.delta().length,
                                () -> Originals.encodeEdit(1, baseSeq, DeltaCodec.decode(edit.delta())))
                        .thenCompose(originals -> call.requestWrite(
                                new DocumentRequest.SubmitEdit(
                                        call.getGrant().user(),
                                        clientId,
                                        1,
                                        baseSeq,
                                        edit.delta(),
                                        call.createOriginals(originals, new byte[0]),
                                        call.getAuthorName()),
                                DocumentResponse.Committed.class)));
    }

    static ApiResponse createSeqResponse(DocumentResponse.Committed committed) {
        return ApiResponse.createJson(200, json -> json.writeNumberField("seq", committed.seq()));
    }
}
