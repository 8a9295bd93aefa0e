package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonToken;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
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

/** Lists, accepts and rejects suggestions. See docs/lawyers/negotiation.md. */
final class SuggestionRoutes {
    private static final String PATH = "/v1/documents/{id}/suggestions";
    private static final int MAX_BODY_BYTES = 4 << 20;

    /** Of the hash in an ID, which has 4 characters for each 3 bytes. */
    private static final int SUGGESTION_ID_BYTES = 6;

    private static final int CLIENT_ID_BYTES = 18;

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

        /** The encoding of this selection and its decision. */
        byte[] request = {};
    }

    private SuggestionRoutes() {}

    /**
     * Returns an ID for the suggestion of a request, which is the same when its user repeats that request. The key of a mark has no
     * author, so two users' equal requests need different IDs.
     */
    static String deriveSuggestionId(String user, byte[] request) {
        return hashBytes(new ByteWriter().writeString(user).writeRaw(request).toByteArray(), SUGGESTION_ID_BYTES);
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
    static ByteChunks resolveAll(ApiCall call, ByteChunks content, Decision decision) {
        Document document = decodeDocument(content);
        document.applyAccepted(new SuggestionResolver(decision, id -> true)
                .createEdit(new ChunkedDelta(content), call.getCancellationMeter()));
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
        record Encoded(String clientId, byte[] delta, byte[] originals) {}
        return call.convert(request.length + edit.getFormatBytes() + edit.getInsertedLength(), () -> {
                    Schema.validateEdit(edit);
                    return new Encoded(
                            "suggestions:" + hashBytes(request, CLIENT_ID_BYTES),
                            DeltaCodec.encode(edit),
                            Originals.encodeEdit(1, baseSeq, edit));
                })
                .thenCompose(encoded -> call.requestWrite(
                        new DocumentRequest.SubmitEdit(
                                call.getGrant().user(),
                                encoded.clientId(),
                                1,
                                baseSeq,
                                encoded.delta(),
                                call.createOriginals(encoded.originals(), new byte[0]),
                                call.getAuthorName(),
                                0,
                                call.isSuggester()),
                        DocumentResponse.Committed.class));
    }

    private static String hashBytes(byte[] bytes, int hashBytes) {
        return Base64.getUrlEncoder()
                .encodeToString(Arrays.copyOf(Sha256.createDigest().digest(bytes), hashBytes));
    }

    private static CompletableFuture<ApiResponse> listSuggestions(ApiCall call) {
        return HistoryRoutes.readVersion(call, 0).thenCompose(version -> {
            record Listing(List<Suggestion> suggestions, Set<String> authors) {}
            int contentBytes = version.chunks().size();
            // The suggestions hold the decoded text.
            long heldBytes = 2L * contentBytes;
            return call.convert(contentBytes, () -> {
                        List<Suggestion> suggestions = Suggestion.listSuggestions(new ChunkedDelta(version.chunks()));
                        call.getJob()
                                .growTo(heldBytes + (long) SuggestionListBody.SUGGESTION_BYTES * suggestions.size());
                        return new Listing(
                                suggestions,
                                suggestions.stream().map(Suggestion::author).collect(Collectors.toSet()));
                    })
                    .thenCompose(listing -> NameRoutes.readNames(call, listing.authors())
                            .thenCompose(names -> call.convertInPieces(
                                    contentBytes,
                                    () -> call.renderResponse(
                                                    heldBytes,
                                                    "application/json",
                                                    output -> SuggestionListBody.writeList(
                                                            output, version.seq(), listing.suggestions(), names))
                                            .withHeader("Lattice-Generation", Long.toString(version.generation())))));
        });
    }

    private static CompletableFuture<ApiResponse> resolveSuggestions(ApiCall call, Decision decision) {
        return call.parseBody(body -> parseSelection(body, decision))
                .thenCompose(selection -> call.getVersions()
                        .deriveEdit(
                                selection.seq,
                                Delta.EMPTY,
                                base -> call.convert(
                                        base.size(),
                                        () -> createEdit(call, decision, selection, new ChunkedDelta(base))))
                        .thenCompose(edit -> call.convertInPieces(
                                edit.getFormatBytes(), () -> ResolutionParts.splitEdit(selection.request, edit)))
                        .thenCompose(parts -> parts.submitParts(call, selection.seq)))
                .thenApply(HistoryRoutes::createSeqResponse);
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
                .createEdit(content, call.getCancellationMeter());
    }

    private static Selection parseSelection(ByteChunks body, Decision decision) {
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
        selection.request = new ByteWriter()
                .writeString(decision.name())
                .writeVarint(selection.seq)
                .writeList(List.copyOf(selection.ids), ByteWriter::writeString)
                .toByteArray();
        return selection;
    }
}
