package dev.lattice.gateway.http;

import dev.lattice.docx.DocxFormat;
import dev.lattice.docx.DocxImport;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Omissions;
import dev.lattice.docx.compare.CommentRanges;
import dev.lattice.docx.compare.DraftComparison;
import dev.lattice.gateway.auth.Role;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Compares a Word file with the version that was sent, and submits the differences as suggestions. See docs/lawyers/negotiation.md. */
final class ReturnedDraftRoutes {
    static final List<ApiRoute> ROUTES = List.of(new ApiRoute(
                    "POST",
                    "/v1/documents/{id}/suggestions",
                    Role.SUGGESTER,
                    DocumentRoutes.MAX_CREATE_BODY_BYTES,
                    ReturnedDraftRoutes::importDraft)
            .withQueryParameters("seq", DocxComments.PARAMETER));

    /**
     * @param request identifies the comparison, so that a repetition applies once
     * @param threads with their ranges in {@code fileContent}
     */
    private record Comparison(
            byte[] request,
            DraftComparison.Result result,
            Omissions omissions,
            byte[] fileContent,
            List<CommentThread> threads) {}

    private ReturnedDraftRoutes() {}

    private static CompletableFuture<ApiResponse> importDraft(ApiCall call) {
        long sentSeq = call.findQueryNumber("seq", 1)
                .orElseThrow(() -> Json.createMalformed("Parameter seq, the version that was sent, is missing"));
        if (!call.hasMediaType(DocxFormat.MEDIA_TYPE)) {
            throw Json.createMalformed("The Content-Type must be " + DocxFormat.MEDIA_TYPE);
        }
        boolean isSuggester = call.isSuggester();
        // The suggestions would confirm a guess of an earlier version's text.
        return call.getVersions()
                .readPermittedBase(sentSeq)
                .thenCompose(sent -> SuggestionRoutes.readAuthorNames(call, sent.chunks())
                        .thenCompose(names -> call.parseBodyMetered((body, meter) -> DocxRoutes.runMetered(
                                body, meter, memory -> compareFile(call, isSuggester, sent, names, body, memory)))))
                .thenCompose(comparison -> SuggestionRoutes.submitDerivedEdit(
                                call, comparison.request, sentSeq, comparison.result.edit())
                        .thenCompose(committed -> importThreads(call, committed.seq(), comparison)
                                .thenApply(areStored -> ApiResponse.createJson(200, json -> {
                                    json.writeNumberField("seq", committed.seq());
                                    json.writeNumberField("trackedCount", comparison.result.trackedCount());
                                    json.writeNumberField("untrackedCount", comparison.result.untrackedCount());
                                    DocxRoutes.writeOmissions(
                                            json,
                                            areStored
                                                    ? comparison.omissions.getCounts()
                                                    : DocxComments.addOmissions(
                                                            comparison.omissions.getCounts(), comparison.threads));
                                }))));
    }

    private static CompletableFuture<Boolean> importThreads(ApiCall call, long seq, Comparison comparison) {
        if (comparison.threads.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        return DocxComments.storeThreads(
                call,
                seq,
                !comparison.result.edit().isEmpty(),
                HistoryRoutes.readVersion(call, seq)
                        .thenCompose(version -> call.parseBodyMetered((body, meter) -> DocxRoutes.runMetered(
                                body,
                                meter,
                                memory -> CommentRanges.mapThreads(
                                        comparison.threads,
                                        DeltaCodec.decode(comparison.fileContent),
                                        DeltaCodec.decode(version.chunks().joinChunks()),
                                        memory)))));
    }

    private static Comparison compareFile(
            ApiCall call,
            boolean isSuggester,
            DocumentResponse.Content sent,
            Map<String, String> names,
            ByteChunks body,
            MemoryMeter meter) {
        DocxImport file = DocxImport.convertFile(body.joinChunks(), meter);
        byte[] content = file.content().joinChunks();
        String user = call.getGrant().user();
        byte[] request = new ByteWriter()
                .writeVarint(sent.seq())
                .writeBytes(Sha256.createDigest().digest(content))
                .toByteArray();
        var omissions = new Omissions();
        DocxComments.Selection selection = DocxComments.selectThreads(call, file);
        selection
                .omissions()
                .forEach((omission, count) -> omissions.addOmissions(omission, omission.hidesChanges() ? count : 0));
        var options = new DraftComparison.Options(
                SuggestionRoutes.deriveSuggestionId(user, request), names, author -> isSuggester ? user : author);
        return new Comparison(
                request,
                DraftComparison.compareDrafts(
                        DeltaCodec.decode(sent.chunks().joinChunks()),
                        DeltaCodec.decode(content),
                        options,
                        meter,
                        omissions),
                omissions,
                content,
                selection.threads());
    }
}
