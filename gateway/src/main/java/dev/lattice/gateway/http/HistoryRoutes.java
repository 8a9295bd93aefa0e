package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lattice.gateway.auth.Role;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.DeltaJson;
import dev.lattice.protocol.history.Passage;
import dev.lattice.protocol.history.Version;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Past versions: selecting, listing, naming, comparing and restoring them. See docs/history.md. */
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
            createRoute("GET", "/redline", Role.VIEWER, 0, HistoryRoutes::readRedline)
                    .withQueryParameters("from", "to"),
            createRoute("POST", "/restore", Role.EDITOR, MAX_BODY_BYTES, HistoryRoutes::restoreVersion));

    private HistoryRoutes() {}

    /** Reads the version that the parameter {@code seq} or {@code time} selects, or else the current one. */
    static CompletableFuture<DocumentResponse.Content> readSelectedVersion(ApiCall call) {
        OptionalLong seq = call.findQueryNumber("seq", 1);
        Optional<String> time = call.findQueryParameter("time");
        if (seq.isPresent() || time.isPresent()) {
            call.getGrant().requireHistory();
        }
        if (time.isEmpty()) {
            return readVersion(call, seq.orElse(0));
        }
        if (seq.isPresent()) {
            throw Json.createMalformed("Parameters seq and time exclude each other");
        }
        return call.requestOwner(
                        new DocumentRequest.FindVersion(parseTimeMillis(time.get())), DocumentResponse.Committed.class)
                .thenCompose(found -> readVersion(call, found.seq()));
    }

    /** {@code seq} 0 is the current version. */
    static CompletableFuture<DocumentResponse.Content> readVersion(ApiCall call, long seq) {
        return call.requestOwner(new DocumentRequest.ReadContent(seq), DocumentResponse.Content.class);
    }

    private static ApiRoute createRoute(
            String method, String subpath, Role role, int maxBodyBytes, ApiRoute.Handler handler) {
        return new ApiRoute(method, "/v1/documents/{id}" + subpath, role, maxBodyBytes, call -> {
            call.getGrant().requireHistory();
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
        String named = call.findQueryParameter("named").orElse("false");
        if (!named.matches("true|false")) {
            throw Json.createMalformed("Parameter named must be true or false");
        }
        var request = new DocumentRequest.ListVersions(
                call.findQueryNumber("before", 1).orElse(Long.MAX_VALUE),
                (int) Math.min(call.findQueryNumber("limit", 1).orElse(DEFAULT_VERSION_COUNT), MAX_VERSION_COUNT),
                Boolean.parseBoolean(named));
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

    private static String parseName(byte[] body) {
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
        return call.requestOwner(new DocumentRequest.NameVersion(seq, name), DocumentResponse.Committed.class)
                .thenApply(HistoryRoutes::createSeqResponse);
    }

    private static CompletableFuture<ApiResponse> readRedline(ApiCall call) {
        long fromSeq =
                call.findQueryNumber("from", 1).orElseThrow(() -> Json.createMalformed("Parameter from is missing"));
        long toSeq = call.findQueryNumber("to", 1).orElse(0);
        return call.requestOwner(new DocumentRequest.ReadRedline(fromSeq, toSeq), DocumentResponse.Redline.class)
                .thenCompose(redline -> call.convert(
                                redline.passages().length, () -> Passage.decodeAll(redline.passages()))
                        .thenCompose(passages -> readEarlierFormats(call, fromSeq, passages)
                                .thenCompose(earlier -> call.convert(
                                        redline.passages().length,
                                        () -> ApiResponse.createJson(200, json -> {
                                            json.writeNumberField("from", fromSeq);
                                            json.writeNumberField("to", redline.toSeq());
                                            writePassages(json, passages, earlier);
                                        })))));
    }

    /** A passage has one set of formats, so version {@code fromSeq} supplies the others, if any passage needs them. */
    private static CompletableFuture<Optional<Document>> readEarlierFormats(
            ApiCall call, long fromSeq, List<Passage> passages) {
        if (passages.stream().noneMatch(passage -> passage.type() == Passage.Type.FORMATTED)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return readVersion(call, fromSeq)
                .thenCompose(version -> call.convert(
                        version.chunks().size(),
                        () -> Optional.of(Document.fromContent(DeltaCodec.decode(version.content())))));
    }

    private static void writePassages(JsonGenerator json, List<Passage> passages, Optional<Document> earlier)
            throws IOException {
        int earlierIndex = 0;
        json.writeArrayFieldStart("passages");
        for (Passage passage : passages) {
            json.writeStartObject();
            json.writeStringField("type", passage.type().name().toLowerCase(Locale.ROOT));
            if (passage.type() != Passage.Type.UNCHANGED) {
                json.writeStringField("user", passage.user());
            }
            json.writeFieldName("content");
            DeltaJson.writeDelta(json, passage.content());
            int earlierLength = passage.type() == Passage.Type.INSERTED
                    ? 0
                    : passage.content().getInsertedLength();
            if (passage.type() == Passage.Type.FORMATTED) {
                json.writeFieldName("previousContent");
                DeltaJson.writeDelta(json, earlier.orElseThrow().getSlice(earlierIndex, earlierIndex + earlierLength));
            }
            earlierIndex += earlierLength;
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static CompletableFuture<ApiResponse> restoreVersion(ApiCall call) {
        return call.parseBody(body -> Json.readPositiveLongs(body, List.of("seq", "baseSeq")))
                .thenCompose(fields -> submitRestoringEdit(call, fields.get(0), fields.get(1)))
                .thenApply(HistoryRoutes::createSeqResponse);
    }

    private static CompletableFuture<DocumentResponse.Committed> submitRestoringEdit(
            ApiCall call, long seq, long baseSeq) {
        // The edit's ID follows from the request, so the owner deduplicates a repeated restore like any other resend.
        String clientId = RestoreClientId.createClientId(seq, baseSeq);
        return call.requestOwner(new DocumentRequest.ReadRestoringEdit(seq, baseSeq), DocumentResponse.Edit.class)
                .thenCompose(edit -> call.requestOwner(
                        new DocumentRequest.SubmitEdit(call.getGrant().user(), clientId, 1, baseSeq, edit.delta()),
                        DocumentResponse.Committed.class));
    }

    private static ApiResponse createSeqResponse(DocumentResponse.Committed committed) {
        return ApiResponse.createJson(200, json -> json.writeNumberField("seq", committed.seq()));
    }
}
