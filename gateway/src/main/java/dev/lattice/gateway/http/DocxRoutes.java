package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lattice.docx.DocxImport;
import dev.lattice.docx.MemoryMeter;
import dev.lattice.docx.Omission;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.DeltaJson;
import dev.lattice.runtime.budget.CostMeter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Imports DOCX files. See docs/lawyers/word-files.md. */
final class DocxRoutes {
    static final List<ApiRoute> ROUTES = List.of(new ApiRoute(
            "POST",
            "/v1/documents/{id}/convert",
            Role.EDITOR,
            DocumentRoutes.MAX_CREATE_BODY_BYTES,
            DocxRoutes::convertFile));

    /** The budget is shared by all threads, so an import reserves in steps of this size. */
    private static final int RESERVATION_BYTES = 64 << 10;

    private DocxRoutes() {}

    static CompletableFuture<ApiResponse> importDocument(ApiCall call) {
        return parseFile(call).thenCompose(file -> {
            DocxComments.Selection selection = DocxComments.selectThreads(call, file);
            return ContentUpload.createDocument(call, file.content())
                    .thenCompose(committed -> DocxComments.storeThreads(call, committed.seq(), selection.threads())
                            .thenApply(areStored -> ApiResponse.createJson(201, json -> {
                                json.writeStringField("id", call.getDocumentId());
                                json.writeNumberField("seq", committed.seq());
                                writeOmissions(
                                        json,
                                        areStored
                                                ? selection.omissions()
                                                : DocxComments.addOmissions(
                                                        selection.omissions(), selection.threads()));
                            })));
        });
    }

    private static CompletableFuture<ApiResponse> convertFile(ApiCall call) {
        return parseFile(call)
                .thenCompose(file -> call.convertInPieces(
                        file.content().size(),
                        () -> call.renderJson(file.content().size(), json -> {
                            json.writeFieldName("content");
                            DeltaJson.writePieces(json, new ChunkedDelta(file.content())::forEach);
                            writeOmissions(json, file.listOmissionsWithout(file.threads()));
                        })));
    }

    private static CompletableFuture<DocxImport> parseFile(ApiCall call) {
        boolean encryptsTemplate = call.isEnabled(Feature.ENCRYPTED_TEMPLATE_ENTRIES);
        return call.parseBodyMetered((body, meter) -> parseFile(body, encryptsTemplate, meter));
    }

    private static DocxImport parseFile(ByteChunks body, boolean encryptsTemplate, CostMeter meter) {
        DocxImport file =
                runMetered(body, meter, memory -> DocxImport.convertFile(body.joinChunks(), encryptsTemplate, memory));
        meter.releaseBytes(Math.max(0, meter.getByteCount() - file.content().size()));
        return file;
    }

    /** Runs a conversion of {@code body}, and charges its memory to {@code meter}. */
    static <T> T runMetered(ByteChunks body, CostMeter meter, Function<MemoryMeter, T> conversion) {
        long[] usedBytes = {body.size()};
        try {
            meter.addBytes(body.size());
            return conversion.apply(byteCount -> {
                // Throws once the client has left.
                meter.addCost(byteCount == 0 ? 0 : 1);
                usedBytes[0] += byteCount;
                if (usedBytes[0] > meter.getByteCount()) {
                    meter.addBytes(usedBytes[0] - meter.getByteCount() + RESERVATION_BYTES);
                }
            });
        } catch (InvalidDeltaException exception) {
            throw RefusalException.fromInvalidDelta(exception);
        } catch (CostMeter.TooCostlyException exception) {
            throw new RefusalException(
                    ErrorCode.DOCUMENT_TOO_LARGE,
                    "The DOCX file needs more of the gateway than one request may have: " + exception.getMessage());
        }
    }

    static void writeOmissions(JsonGenerator json, Map<Omission, Integer> omissions) throws IOException {
        json.writeArrayFieldStart("omissions");
        for (Map.Entry<Omission, Integer> omission : omissions.entrySet()) {
            json.writeStartObject();
            json.writeStringField("code", omission.getKey().getCode());
            json.writeNumberField("count", omission.getValue());
            json.writeStringField("message", omission.getKey().getMessage());
            json.writeEndObject();
        }
        json.writeEndArray();
    }
}
