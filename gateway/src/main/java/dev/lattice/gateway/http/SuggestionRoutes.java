package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.Schema;
import dev.lattice.ot.Suggestion;
import dev.lattice.ot.SuggestionMark;
import dev.lattice.ot.SuggestionResolver;
import dev.lattice.ot.SuggestionResolver.Decision;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lists, accepts and rejects suggestions. See docs/lawyers/negotiation.md. */
final class SuggestionRoutes {
    private static final String PATH = "/v1/documents/{id}/suggestions";
    private static final int MAX_BODY_BYTES = 4 << 20;

    /** Of the hash in an ID, which has 4 characters for each 3 bytes. */
    private static final int SUGGESTION_ID_BYTES = 6;

    private static final int CLIENT_ID_BYTES = 18;

    /** Their values are from a fixed list. Any other string value may be confidential. */
    private static final Set<String> ENUM_KEYS =
            Set.of("script", "block", "align", "refForm", "merged", "removed", "break");

    static final List<ApiRoute> ROUTES = List.of(
            new ApiRoute("GET", PATH, Role.VIEWER, 0, SuggestionRoutes::listSuggestions),
            new ApiRoute(
                    "POST",
                    PATH + "/accept",
                    Role.EDITOR,
                    MAX_BODY_BYTES,
                    call -> resolveSuggestions(call, Decision.ACCEPT)),
            new ApiRoute(
                    "POST",
                    PATH + "/reject",
                    Role.SUGGESTER,
                    MAX_BODY_BYTES,
                    call -> resolveSuggestions(call, call.isSuggester() ? Decision.WITHDRAW : Decision.REJECT)));

    /** The suggestions {@code ids}, or all, as version {@code seq} has them. */
    private static final class Selection {
        final NavigableSet<String> ids = new TreeSet<>();
        long seq;
        boolean selectsAll;
    }

    private SuggestionRoutes() {}

    /** Returns an ID for the suggestion of a request, which is the same when that request is repeated. */
    static String deriveSuggestionId(byte[] request) {
        return hashBytes(request, SUGGESTION_ID_BYTES);
    }

    /** Returns the display name of each user who has a suggestion in {@code content}, and has one. */
    static CompletableFuture<Map<String, String>> readAuthorNames(ApiCall call, ByteChunks content) {
        return call.convertInPieces(content.size(), () -> listAuthors(new ChunkedDelta(content)))
                .thenCompose(users -> NameRoutes.readNames(call, users));
    }

    static Set<String> listAuthors(Iterable<Component> content) {
        Set<String> users = new HashSet<>();
        content.forEach(run -> SuggestionMark.listMarks(run.attributes()).forEach(mark -> users.add(mark.author())));
        return users;
    }

    /** Returns {@code content} after all of its suggestions are accepted or rejected. */
    static ByteChunks resolveAll(ByteChunks content, Decision decision) {
        Document document = decodeDocument(content);
        document.applyAccepted(new SuggestionResolver(decision, id -> true).createEdit(new ChunkedDelta(content)));
        return ByteChunks.wrap(DeltaCodec.encode(document.toDelta()));
    }

    static Document decodeDocument(ByteChunks content) {
        return Document.fromContent(DeltaCodec.decode(content.joinChunks()));
    }

    /** Submits an edit that the gateway has derived from {@code request}, unless it is empty. The owner deduplicates a repetition like any other resend. */
    static CompletableFuture<DocumentResponse.Committed> submitDerivedEdit(
            ApiCall call, byte[] request, long baseSeq, Delta edit) {
        if (edit.isEmpty()) {
            return CompletableFuture.completedFuture(new DocumentResponse.Committed(baseSeq));
        }
        String clientId = "suggestions:" + hashBytes(request, CLIENT_ID_BYTES);
        return call.convert(edit.getFormatBytes() + edit.getInsertedLength(), () -> {
                    Schema.validateEdit(edit);
                    return List.of(DeltaCodec.encode(edit), Originals.encodeEdit(1, baseSeq, edit));
                })
                .thenCompose(encoded -> call.requestWrite(
                        new DocumentRequest.SubmitEdit(
                                call.getGrant().user(),
                                clientId,
                                1,
                                baseSeq,
                                encoded.get(0),
                                call.createOriginals(encoded.get(1), new byte[0]),
                                call.getAuthorName(),
                                0,
                                call.isSuggester()),
                        DocumentResponse.Committed.class));
    }

    /** An edit that is derived from an earlier version may repeat an attribute value, such as a link or an image, that only the history has. */
    static CompletableFuture<Delta> requireReadableValues(ApiCall call, long baseSeq, Delta edit) {
        boolean repeatsText = edit.getComponents().stream()
                .filter(Component::isRetain)
                .map(Component::attributes)
                .anyMatch(SuggestionRoutes::containsTextValue);
        if (!repeatsText || call.getGrant().getHistoryVersions().contains(baseSeq)) {
            return CompletableFuture.completedFuture(edit);
        }
        return HistoryRoutes.readVersion(call, 0).thenApply(current -> {
            if (current.seq() != baseSeq) {
                call.getGrant().requireVersion(baseSeq);
            }
            return edit;
        });
    }

    private static boolean containsTextValue(Attributes change) {
        return change.toMap().entrySet().stream().anyMatch(entry -> isTextValue(entry.getKey(), entry.getValue()))
                || SuggestionMark.listMarks(change).stream()
                        .flatMap(mark -> mark.changes().entrySet().stream())
                        .anyMatch(entry -> isTextValue(
                                        entry.getKey(), entry.getValue().oldValue())
                                || isTextValue(entry.getKey(), entry.getValue().newValue()));
    }

    private static boolean isTextValue(String key, @Nullable Object value) {
        return value instanceof String && !ENUM_KEYS.contains(key) && !SuggestionMark.isMarkKey(key);
    }

    private static String hashBytes(byte[] bytes, int hashBytes) {
        return Base64.getUrlEncoder()
                .encodeToString(Arrays.copyOf(Sha256.createDigest().digest(bytes), hashBytes));
    }

    private static CompletableFuture<ApiResponse> listSuggestions(ApiCall call) {
        return HistoryRoutes.readVersion(call, 0).thenCompose(version -> {
            int byteCount = version.chunks().size();
            return call.convert(byteCount, () -> Suggestion.listSuggestions(new ChunkedDelta(version.chunks())))
                    .thenCompose(suggestions -> NameRoutes.readNames(
                                    call,
                                    suggestions.stream().map(Suggestion::author).collect(Collectors.toSet()))
                            .thenCompose(names -> call.convertInPieces(
                                    byteCount,
                                    () -> call.renderJson(byteCount, json -> {
                                                json.writeNumberField("seq", version.seq());
                                                writeSuggestions(json, suggestions, names);
                                            })
                                            .withHeader("Lattice-Generation", Long.toString(version.generation())))));
        });
    }

    private static void writeSuggestions(JsonGenerator json, List<Suggestion> suggestions, Map<String, String> names)
            throws IOException {
        json.writeArrayFieldStart("suggestions");
        for (Suggestion suggestion : suggestions) {
            json.writeStartObject();
            json.writeStringField("id", suggestion.id());
            json.writeStringField("author", suggestion.author());
            json.writeStringField("name", SuggestionMark.getAuthorName(suggestion.author(), names));
            json.writeNumberField("start", suggestion.start());
            json.writeNumberField("end", suggestion.end());
            json.writeStringField("insertedText", suggestion.insertedText());
            json.writeStringField("deletedText", suggestion.deletedText());
            json.writePOJOField("formats", suggestion.formats());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static CompletableFuture<ApiResponse> resolveSuggestions(ApiCall call, Decision decision) {
        return call.parseBody(SuggestionRoutes::parseSelection).thenCompose(selection -> {
            byte[] request = new ByteWriter()
                    .writeString(decision.name())
                    .writeVarint(selection.seq)
                    .writeList(List.copyOf(selection.ids), ByteWriter::writeString)
                    .toByteArray();
            return HistoryRoutes.readBaseVersion(call, selection.seq)
                    .thenCompose(version -> call.convert(
                            version.chunks().size(),
                            () -> createEdit(call, decision, selection, new ChunkedDelta(version.chunks()))))
                    .thenCompose(edit -> requireReadableValues(call, selection.seq, edit))
                    .thenCompose(edit -> submitDerivedEdit(call, request, selection.seq, edit))
                    .thenApply(HistoryRoutes::createSeqResponse);
        });
    }

    /** For a suggester, all suggestions are its own. */
    private static Delta createEdit(ApiCall call, Decision decision, Selection selection, ChunkedDelta content) {
        Set<String> missingIds = new HashSet<>(selection.ids);
        content.forEach(run ->
                SuggestionMark.listMarks(run.attributes()).forEach(mark -> missingIds.remove(mark.getSuggestionId())));
        if (!missingIds.isEmpty()) {
            throw new RefusalException(
                    ErrorCode.NOT_FOUND,
                    "Version seq=%d lacks suggestionCount=%d of ids".formatted(selection.seq, missingIds.size()));
        }
        String user = call.getGrant().user();
        Predicate<String> isResolvable = id -> decision != Decision.WITHDRAW
                || id.substring(id.indexOf(':') + 1).equals(user);
        return new SuggestionResolver(decision, selection.selectsAll ? isResolvable : selection.ids::contains)
                .createEdit(content);
    }

    private static Selection parseSelection(ByteChunks body) {
        var selection = new Selection();
        Json.readObject(body, (name, parser) -> {
            switch (name) {
                case "seq" -> selection.seq = Json.readPositiveLong(name, parser);
                case "all" -> selection.selectsAll = Json.readBoolean(name, parser);
                case "ids" -> {
                    if (!parser.isExpectedStartArrayToken()) {
                        throw Json.createMalformed("Field ids must be an array of IDs");
                    }
                    while (parser.nextToken() != JsonToken.END_ARRAY) {
                        selection.ids.add(Json.readString("ids[" + selection.ids.size() + "]", parser));
                    }
                }
                default -> throw Json.createMalformed("Unknown field " + name);
            }
        });
        if (selection.seq == 0 || selection.selectsAll != selection.ids.isEmpty()) {
            throw Json.createMalformed("The body needs the field seq, and either all=true or at least one of ids");
        }
        return selection;
    }
}
